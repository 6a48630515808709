package vaulttest

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
)

// The keys that the tests' S3 servers are given.
const (
	KeyID     = "meridian-test"
	KeySecret = "meridian-test-secret"
)

// Keys stands in for os.Getenv, and has only those keys.
func Keys(name string) string {
	return map[string]string{"AWS_ACCESS_KEY_ID": KeyID, "AWS_SECRET_ACCESS_KEY": KeySecret}[name]
}

// FakeS3 is an S3 server in memory, with one bucket, which is named vaults.
func FakeS3(t testing.TB) http.Handler {
	t.Helper()
	backend := s3mem.New()
	if err := backend.CreateBucket("vaults"); err != nil {
		t.Fatal(err)
	}
	return gofakes3.New(backend).Server()
}

// Serve serves S3 on loopback until the test ends, and gives the parameters that point a location at it.
func Serve(t testing.TB, s3 http.Handler) string {
	server := httptest.NewServer(s3)
	t.Cleanup(server.Close)
	return "?region=test&endpoint=" + server.URL
}
