package vault_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/replica/vault"
	"meridian.example/meridian/internal/replica/vault/vaulttest"
)

func openBucket(t *testing.T, location string) vault.Store {
	t.Helper()
	s, err := vault.Bucket(location, vaulttest.Keys)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// checkServer runs what every S3 server must pass. The server has a bucket named vaults, and none named gone.
func checkServer(t *testing.T, server string) {
	// Prefixes that begin alike are separate stores.
	for _, prefix := range []string{"/mars", "/mars 2/a+b/", ""} {
		vaulttest.Contract(t, openBucket(t, "s3://vaults"+prefix+server))
	}

	vaulttest.CheckCreate(t, openBucket(t, "s3://vaults/mars"+server))

	s := openBucket(t, "s3://vaults/many"+server)
	var want []string
	for i := range 1100 { // a listing's page has 1,000
		want = append(want, fmt.Sprintf("o%%3A/log/%05d", i))
		if err := s.Put(want[i], []byte{1}); err != nil {
			t.Fatal(err)
		}
	}
	if err := s.Put("o%3A/log/deeper/1", nil); err != nil {
		t.Fatal(err)
	}
	progressed := false
	if got, err := s.List("o%3A/log/", want[9], func() { progressed = true }); err != nil || !progressed || !slices.Equal(got, want[10:]) {
		t.Errorf("listed %d names of %d: %v", len(got), len(want[10:]), err)
	}

	gone := openBucket(t, "s3://gone/mars"+server)
	_, getErr := gone.Get("a")
	_, listErr := gone.List("a/", "", func() {})
	for _, err := range []error{getErr, listErr} {
		if !errors.Is(err, vault.ErrMissing) {
			t.Errorf("a bucket that doesn't exist gave %v", err)
		}
	}
}

func TestABucketIsAStore(t *testing.T) {
	t.Parallel()
	checkServer(t, vaulttest.Serve(t, vaulttest.FakeS3(t)))
}

func TestABucketsTroubleIsNeverTakenForAnAnswer(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	for name, trouble := range map[string]http.HandlerFunc{
		"refuses the keys":                   func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) },
		"is behind a proxy that has lost it": http.NotFound,
		"is full":                            func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusInsufficientStorage) },
		"hangs up":                           func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"is stuck":                           func(http.ResponseWriter, *http.Request) { time.Sleep(1500 * time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var broken atomic.Bool
			sound := vaulttest.FakeS3(t)
			location := "s3://vaults/mars" + vaulttest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if broken.Load() {
					trouble(w, r)
					return
				}
				sound.ServeHTTP(w, r)
			}))
			s, hasty := openBucket(t, location), openBucket(t, location)
			vault.SetPatience(hasty, 300*time.Millisecond)
			if err := s.Put("o/a", []byte("kept")); err != nil {
				t.Fatal(err)
			}

			broken.Store(true)
			_, getErr := hasty.Get("o/a")
			_, listErr := hasty.List("o/", "", func() {})
			for _, err := range []error{getErr, listErr, hasty.Put("o/b", []byte("new")), hasty.Delete("o/a")} {
				if err == nil || errors.Is(err, os.ErrNotExist) || errors.Is(err, vault.ErrMissing) || !strings.Contains(err.Error(), "s3://vaults/mars") {
					t.Errorf("got %v, and want an error that names the store and doesn't call anything missing", err)
				}
			}

			broken.Store(false)
			if got, err := s.Get("o/a"); string(got) != "kept" {
				t.Errorf("afterwards the object is %q: %v", got, err)
			}
		})
	}
}

func TestAnAnswerInChunksOrCutOffOnceIsNoDamage(t *testing.T) {
	t.Parallel()
	want := strings.Repeat("meridian", 50_000)
	for _, cuts := range []int32{0, 1} {
		var asked atomic.Int32
		s := openBucket(t, "s3://vaults/mars"+vaulttest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			w.Header().Set("ETag", `"1"`)
			if asked.Add(1) <= cuts {
				w.Header().Set("Content-Length", fmt.Sprint(len(want)))
				fmt.Fprint(w, want[:len(want)/2])
				return
			}
			fmt.Fprint(w, want) // with no length, so in chunks
		})))
		if got, err := s.Get("o/a"); string(got) != want {
			t.Errorf("after %d cuts, got %d bytes of %d: %v", cuts, len(got), len(want), err)
		}
	}
}

func TestABucketNeedsItsServerAndKeysNamed(t *testing.T) {
	t.Parallel()
	const server = "?endpoint=http://127.0.0.1:1"
	none := func(string) string { return "" }
	for _, c := range []struct {
		location string
		getenv   func(string) string
		want     string
	}{
		{"s3://vaults/mars", vaulttest.Keys, "name its server"},
		{"s3://vaults/mars?endpoint=127.0.0.1:1", vaulttest.Keys, "name its server"},
		{"s3://vaults/mars" + server, none, "AWS_ACCESS_KEY_ID"},
		{"s3://vaults/mars" + server + "&secret=hunter2", vaulttest.Keys, "only parameters"},
		{"s3://me:hunter2@vaults/mars" + server, vaulttest.Keys, "write a bucket as"},
		{"s3://127.0.0.1:9000/vaults", vaulttest.Keys, "write a bucket as"},
		{"s3:///mars" + server, vaulttest.Keys, "write a bucket as"},
	} {
		if _, err := vault.Bucket(c.location, c.getenv); err == nil || !strings.Contains(err.Error(), c.want) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%s gave %v, and want %q with no secret", c.location, err, c.want)
		}
	}
}

func TestOnlyAPathIsTakenForAFolder(t *testing.T) {
	t.Parallel()
	for location, folder := range map[string]bool{
		"mars-vault": true, "/mnt/share/12:00": true, "./12:00": true, "backups/2027-03-01T12:00": true, "mars-2027-03-01T12:00:00": true,
		"": false, "sftp://backup.example/mars": false, "gs:/bucket": false, "me@backup.example:mars": false, "remote:bucket/mars": false, "s3:bucket": false,
	} {
		if s, err := vault.At(location); folder != (err == nil) || folder && s.String() != location {
			t.Errorf("%q gave %v, %v", location, s, err)
		}
	}
}

func TestAServerWithNoConditionalWritesIsAStore(t *testing.T) {
	t.Parallel()
	sound := vaulttest.FakeS3(t)
	vaulttest.Contract(t, openBucket(t, "s3://vaults/mars"+vaulttest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("If-None-Match") != "" {
			http.Error(w, "<Error><Code>NotImplemented</Code></Error>", http.StatusNotImplemented)
			return
		}
		sound.ServeHTTP(w, r)
	}))))
}

func TestABucketTakesUpARenewedSessionToken(t *testing.T) {
	t.Parallel()
	var good atomic.Value
	s3, file := vaulttest.FakeS3(t), filepath.Join(t.TempDir(), "keys")
	server := vaulttest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("X-Amz-Security-Token") != good.Load() {
			http.Error(w, "<Error><Code>ExpiredToken</Code></Error>", http.StatusBadRequest)
			return
		}
		s3.ServeHTTP(w, r)
	}))
	s, err := vault.Bucket("s3://vaults"+server, func(name string) string { return map[string]string{"AWS_SHARED_CREDENTIALS_FILE": file}[name] })
	if err != nil {
		t.Fatal(err)
	}
	for _, token := range []string{"first", "second"} {
		if good.Store(token); s.Put(token, []byte{1}) == nil {
			t.Errorf("it wrote without the %s token", token)
		}
		text := "[default]\naws_access_key_id = id\naws_secret_access_key = secret\naws_session_token = " + token
		if err := errors.Join(os.WriteFile(file, []byte(text), 0o600), s.Put(token, []byte{1})); err != nil {
			t.Errorf("with the %s token: %v", token, err)
		}
	}
}
