package vault

import (
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/longtest"
)

// recorder answers every request itself, so nothing is dialled.
type recorder struct {
	hosts []string
	// statuses are those of the first answers. The rest are 200.
	statuses []int
}

func (r *recorder) RoundTrip(request *http.Request) (*http.Response, error) {
	status, body := http.StatusOK, ""
	if n := len(r.hosts); n < len(r.statuses) {
		status, body = r.statuses[n], "<Error><Code>ConditionalRequestConflict</Code></Error>"
	}
	r.hosts = append(r.hosts, request.URL.Host)
	return &http.Response{StatusCode: status, Header: http.Header{"Etag": {`"1"`}}, Body: io.NopCloser(strings.NewReader(body)), Request: request}, nil
}

var plainKeys = map[string]string{"AWS_ACCESS_KEY_ID": "id", "AWS_SECRET_ACCESS_KEY": "secret"}

const nowhere = "endpoint=https://store.invalid&region=test"

func (r *recorder) bucket(t *testing.T, parameters string, env map[string]string) *bucket {
	t.Helper()
	client, err := s3Client(parameters, func(name string) string { return env[name] }, func(bool) (http.RoundTripper, error) { return r, nil })
	if err != nil {
		t.Fatal(err)
	}
	return &bucket{client: client, name: "vaults", patience: s3Patience}
}

func TestRequestsGoToTheEndpointThatIsNamed(t *testing.T) {
	t.Parallel()
	for parameters, want := range map[string]string{
		"https://s3.eu-west-1.amazonaws.com":                  "vaults.s3.eu-west-1.amazonaws.com",
		"https://s3.eu-west-1.amazonaws.com&region=eu-west-1": "vaults.s3.eu-west-1.amazonaws.com",
		"https://s3.dualstack.eu-west-1.amazonaws.com":        "vaults.s3.dualstack.eu-west-1.amazonaws.com",
		"https://s3-fips.us-east-2.amazonaws.com":             "vaults.s3-fips.us-east-2.amazonaws.com",
		"https://s3.eu-west-1.amazonaws.com:443":              "vaults.s3.eu-west-1.amazonaws.com",
		"https://s3-eu-west-1.amazonaws.com":                  "vaults.s3.eu-west-1.amazonaws.com",
		"https://s3.us-east-1.amazonaws.com":                  "vaults.s3.us-east-1.amazonaws.com",
		"https://s3.cn-north-1.amazonaws.com.cn":              "vaults.s3.cn-north-1.amazonaws.com.cn",
		"https://s3.amazonaws.com&region=eu-west-1":           "vaults.s3.eu-west-1.amazonaws.com",
		"https://store.invalid:9000&region=eu-west-1":         "store.invalid:9000",
	} {
		var r recorder
		if err := r.bucket(t, "endpoint="+parameters, plainKeys).Put("a", []byte{1}); err != nil || !slices.Equal(r.hosts, []string{want}) {
			t.Errorf("%s: the requests went to %q: %v", parameters, r.hosts, err)
		}
	}
}

func TestNothingIsSentToAnotherRegionThanTheEndpoints(t *testing.T) {
	t.Parallel()
	for _, parameters := range []string{"https://s3.eu-west-1.amazonaws.com&region=us-east-2", "https://s3.moon-south-1.amazonaws.com"} {
		for _, name := range []string{"vaults", "vaults-eu-west-1-moon-south-1"} { // a bucket's name is part of the host's
			var r recorder
			b := r.bucket(t, "endpoint="+parameters, plainKeys)
			b.name = name
			if err := b.Put("a", []byte{1}); err == nil || !strings.Contains(err.Error(), "region") || r.hosts != nil {
				t.Errorf("%s: the requests went to %q: %v", parameters, r.hosts, err)
			}
		}
	}
}

func TestAWriteThatMeetsAConflictIsTriedAgain(t *testing.T) {
	t.Parallel()
	for conflicts := range s3Attempts + 1 {
		r := recorder{statuses: slices.Repeat([]int{http.StatusConflict}, conflicts)}
		err := r.bucket(t, nowhere, plainKeys).Put("a", []byte{1})
		if (err == nil) != (conflicts < s3Attempts) || len(r.hosts) != min(conflicts+1, s3Attempts) {
			t.Errorf("with %d conflicts, %d requests gave %v", conflicts, len(r.hosts), err)
		}
	}
}

func withProfile(t *testing.T, lines string) map[string]string {
	file := filepath.Join(t.TempDir(), "keys")
	if err := os.WriteFile(file, []byte("[default]\n"+lines+"\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	return map[string]string{"AWS_SHARED_CREDENTIALS_FILE": file}
}

func TestAProfileWithNoKeysSendsNothing(t *testing.T) {
	t.Parallel()
	for _, lines := range []string{"", "aws_acess_key = typo", "aws_access_key_id = half", "role_arn = arn:role", "credential_process = echo {}"} {
		var r recorder
		if err := r.bucket(t, nowhere, withProfile(t, lines)).Put("a", []byte{1}); err == nil || !strings.Contains(err.Error(), "aws_secret_access_key") || r.hosts != nil {
			t.Errorf("with %q, %d requests gave %v", lines, len(r.hosts), err)
		}
	}
}

func TestKeysThatNeverComeFailTheRequest(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	const hangs = 10 * time.Second
	b := new(recorder).bucket(t, nowhere, withProfile(t, "credential_process = sleep 10"))
	b.patience = 50 * time.Millisecond
	if began := time.Now(); b.Put("a", []byte{1}) == nil || b.Put("b", []byte{1}) == nil || time.Since(began) >= hangs {
		t.Errorf("two requests ended after %v", time.Since(began))
	}
}

// A replica that took it for one would call its vault missing, or its objects lost.
func TestAMissingFileOfKeysIsNoMissingObject(t *testing.T) {
	t.Parallel()
	b := new(recorder).bucket(t, nowhere, map[string]string{"AWS_SHARED_CREDENTIALS_FILE": filepath.Join(t.TempDir(), "gone")})
	_, _, opening := Identify(b)
	for _, err := range []error{opening, b.Probe("a"), b.Delete("a")} {
		if err == nil || errors.Is(err, os.ErrNotExist) || errors.Is(err, ErrMissing) {
			t.Errorf("it gives %v", err)
		}
	}
}
