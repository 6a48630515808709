package vault_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/replica/vault"
	"meridian.example/meridian/internal/replica/vault/vaulttest"
)

func TestAProxysPageIsNoAnswer(t *testing.T) {
	t.Parallel()
	// It has all the headers of a page that a web server reads from a file.
	s := openBucket(t, "s3://vaults/mars"+vaulttest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		w.Header().Set("ETag", `"5f3e-2a"`)
		fmt.Fprint(w, "<html><head><title>Maintenance</title></head><body><p>Back in a moment.</p></body></html>")
	})))
	for name, call := range map[string]func() error{
		"list":   func() error { _, err := s.List("o/", "", func() {}); return err },
		"get":    func() error { _, err := s.Get("o/a"); return err },
		"probe":  func() error { return s.Probe("o/a") },
		"put":    func() error { return s.Put("o/a", []byte{1}) },
		"create": func() error { return s.Create("o/a", []byte{1}) },
		"delete": func() error { return s.Delete("o/a") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if err := call(); !errors.Is(err, vault.ErrMayPass) {
				t.Errorf("it gave %v", err)
			}
		})
	}
}

func TestACommandWaitsForAStoreThatThrottlesIt(t *testing.T) {
	t.Parallel()
	var refusals atomic.Int32
	sound := vaulttest.FakeS3(t)
	bucket := openBucket(t, "s3://vaults/mars"+vaulttest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if refusals.Add(-1) >= 0 {
			http.Error(w, "<Error><Code>SlowDown</Code></Error>", http.StatusServiceUnavailable)
			return
		}
		sound.ServeHTTP(w, r)
	})))
	must(0, bucket.Put("o/a", []byte("kept")))
	s := vault.Patient(t.Context(), bucket)
	refusals.Store(7)
	if got, err := s.Get("o/a"); string(got) != "kept" {
		t.Errorf("it gave %q, %v", got, err)
	}
	if _, err := s.Get("o/b"); !errors.Is(err, os.ErrNotExist) || errors.Is(err, vault.ErrMayPass) {
		t.Errorf("a missing object gave %v", err)
	}
	refusals.Store(1 << 30)
	vault.SetWait(s, time.Millisecond)
	if err := s.Probe("o/a"); !errors.Is(err, vault.ErrMayPass) {
		t.Errorf("a store that stays busy gave %v", err)
	}
}

func TestAnObjectThatAloneCantBeReadIsDamaged(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		fail    http.HandlerFunc
		damaged bool
	}{
		"it is cut off": {damaged: true, fail: func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Length", "100")
		}},
		"the server fails":   {damaged: true, fail: func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusInternalServerError) }},
		"the server is busy": {fail: func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sound := vaulttest.FakeS3(t)
			var all atomic.Bool
			s := openBucket(t, "s3://vaults/mars"+vaulttest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if all.Load() || strings.HasSuffix(r.URL.Path, "/rotten") {
					c.fail(w, r)
					return
				}
				sound.ServeHTTP(w, r)
			})))
			must(vault.Create(s, mars, vault.KindVault))
			if _, err := s.Get("o/rotten"); errors.Is(err, disk.ErrCorrupt) != c.damaged || errors.Is(err, vault.ErrMayPass) == c.damaged {
				t.Errorf("alone it gave %v", err)
			}
			all.Store(true)
			if _, err := s.Get("o/rotten"); errors.Is(err, disk.ErrCorrupt) || !errors.Is(err, vault.ErrMayPass) {
				t.Errorf("with all the others it gave %v", err)
			}
		})
	}
}

func TestKnownIssueAPassingFailureOfOneObjectIsTakenForDamage(t *testing.T) {
	t.Parallel()
	var failures atomic.Int32
	sound := vaulttest.FakeS3(t)
	bucket := openBucket(t, "s3://vaults/mars"+vaulttest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/away") && failures.Add(-1) >= 0 {
			w.WriteHeader(http.StatusInternalServerError)
			return
		}
		sound.ServeHTTP(w, r)
	})))
	must(vault.Create(bucket, mars, vault.KindVault))
	must(0, bucket.Put("o/away", []byte("kept")))
	failures.Store(15)
	_, err := vault.Patient(t.Context(), bucket).Get("o/away")
	knowntest.ExpectFailure(t, err == nil, "it gave %v", err)
}

func TestABadSectorOfAShareIsDamage(t *testing.T) {
	s := vault.Folder(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileRead && strings.HasSuffix(op.Path, "/rotten") {
			return syscall.EIO
		}
		return nil
	})), "/vault")
	must(vault.Create(s, mars, vault.KindVault))
	must(0, s.Put("o/rotten", []byte{1}))
	if _, err := s.Get("o/rotten"); !errors.Is(err, disk.ErrCorrupt) {
		t.Errorf("it gave %v", err)
	}
}
