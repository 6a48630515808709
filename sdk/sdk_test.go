package sdk

import (
	"bytes"
	"encoding/pem"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/lab/rig"
)

// TestInstalledPackages runs each package's own tests against a network of its own.
func TestInstalledPackages(t *testing.T) {
	installed := os.Getenv("INSTALLED_SDKS")
	if installed == "" {
		t.Skip("scripts/check-sdks.sh installs the packages and runs this")
	}
	for language, command := range map[string][]string{
		"python":     {"venv/bin/python", "-W", "error", "test_client.py", "-v"},
		"typescript": {"node", "--test-reporter=spec", "client.test.js"},
	} {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			config := rig.Must(labtest.Start(t, lab.Options{Dir: dir, Outposts: 1, Replicas: 3}).ClientConfig(0))(t)
			proxy, ca := startProxy(t, config.Addresses[0])
			run := exec.CommandContext(t.Context(), command[0], command[1:]...)
			run.Dir = filepath.Join(installed, language)
			run.Env = append(os.Environ(), "MERIDIAN="+labtest.Binary(t), "MERIDIAN_DIR="+dir,
				"REPLICAS="+strings.Join(config.Addresses, ","), "TOKEN="+config.Token, "TEST_PROXY_URL="+proxy, "TEST_PROXY_CA="+ca)
			run.Env = append(run.Env, startStolenDisk(t)...)
			run.Stdout, run.Stderr = t.Output(), t.Output()
			if err := run.Run(); err != nil {
				t.Error(err)
			}
		})
	}
}

// startStolenDisk serves two replicas, of which only one has been given the keys of a rotation. It gives the variables that say where.
func startStolenDisk(t *testing.T) []string {
	n := rig.Start(t, rig.Options{Node: new(rig.Script).Node, TLS: true})
	n.EndKeys(0, 0)
	return []string{"TEST_SOUND=" + n.Address(0, 0), "TEST_STOLEN=" + n.Address(0, 1), "TEST_ROTATED_CA=" + n.CAPath()}
}

// startProxy serves TLS, with a fault under each path. It gives its URL and its certificate's file.
func startProxy(t *testing.T, replica string) (address, ca string) {
	quiet := log.New(io.Discard, "", 0)
	forward := &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(&url.URL{Scheme: "http", Host: replica}) }, ErrorLog: quiet}
	mux := http.NewServeMux()
	for path, handler := range map[string]http.HandlerFunc{
		"/loses-an-answer":    losingFirstAnswer(forward, forward.ServeHTTP),
		"/loses-then-forbids": losingFirstAnswer(forward, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) }),
		"/changes-history":    samePageAgain,
	} {
		mux.Handle(path+"/", http.StripPrefix(path, handler))
	}
	server := httptest.NewUnstartedServer(mux)
	server.Config.ErrorLog = quiet
	server.StartTLS()
	t.Cleanup(server.Close)
	ca = filepath.Join(t.TempDir(), "ca.crt")
	if err := os.WriteFile(ca, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	return server.URL, ca
}

// losingFirstAnswer cuts the connection of each request until the outpost has answered it. Only the very same bytes then reach afterwards.
func losingFirstAnswer(outpost http.Handler, afterwards http.HandlerFunc) http.HandlerFunc {
	var answered sync.Map
	return func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body) // the outpost refuses one that is cut short
		r.Body = io.NopCloser(bytes.NewReader(body))
		if _, ok := answered.Load(string(body)); ok {
			afterwards(w, r)
			return
		}
		lost := httptest.NewRecorder()
		if outpost.ServeHTTP(lost, r); lost.Code == http.StatusOK {
			answered.Store(string(body), true)
		}
		panic(http.ErrAbortHandler)
	}
}

// samePageAgain gives a page of history that doesn't go on from itself.
func samePageAgain(w http.ResponseWriter, r *http.Request) {
	marshal := proto.Marshal
	if r.Header.Get("Content-Type") == "application/json" {
		marshal = protojson.MarshalOptions{UseProtoNames: true}.Marshal
	}
	body, _ := marshal(&api.HistoryPage{Count: 1, LastPosition: 1, FinalPosition: 1, MarkBefore: 1 << 63, MarkAfter: 1<<63 + 1})
	w.Header().Set("Content-Type", r.Header.Get("Content-Type"))
	_, _ = w.Write(body)
}
