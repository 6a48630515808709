package console_test

import (
	"io"
	"log/slog"
	"net/http"
	"strings"
	"testing"

	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/console"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/service"
)

// startScripted serves the console on a network that lab does not run.
func startScripted(t *testing.T) *rig.Network {
	return rig.Start(t, rig.Options{Node: new(rig.Script).Node, Configure: func(c *service.Config) {
		c.Console = console.New(c.Replica, nil, slog.New(slog.DiscardHandler))
	}})
}

type response struct {
	status int
	header http.Header
	body   string
}

// request takes headers as names and values in turn.
func request(t *testing.T, method, url, body string, headers ...string) response {
	t.Helper()
	r := rig.Must(http.NewRequestWithContext(rig.Context(t), method, url, strings.NewReader(body)))(t)
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	answer, err := http.DefaultClient.Do(r)
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	return response{answer.StatusCode, answer.Header, string(rig.Must(io.ReadAll(answer.Body))(t))}
}

func TestFilesAreServedUnderAStrictPolicy(t *testing.T) {
	n := startScripted(t)
	for path, kind := range map[string]string{
		"/": "text/html", "/console": "text/html", "/console/main.js": "text/javascript", "/console/page.css": "text/css",
	} {
		got := request(t, http.MethodGet, "http://"+n.Address(0, 0)+path, "")
		if got.status != http.StatusOK || !strings.HasPrefix(got.header.Get("Content-Type"), kind) {
			t.Errorf("%s: %d, %s", path, got.status, got.header.Get("Content-Type"))
		}
		policy := got.header.Get("Content-Security-Policy")
		if !strings.HasPrefix(policy, "default-src 'none'") || strings.Contains(policy, "unsafe") || strings.Contains(policy, "*") {
			t.Errorf("%s has the policy %q", path, policy)
		}
	}
}

func TestWhoMayAsk(t *testing.T) {
	n := startScripted(t)
	auditor, operator := n.Mint(token.Claims{Role: token.Auditor}), n.Mint(token.Claims{Role: token.Operator})
	for _, c := range []struct {
		method, path string
		want         [3]int // with no token, an auditor's and an operator's
	}{
		{http.MethodGet, "/signed-in/chart", [3]int{401, 200, 200}},
		{http.MethodGet, "/operator/faults", [3]int{401, 403, 404}},
		{http.MethodPost, "/operator/faults", [3]int{401, 403, 404}},
	} {
		for i, text := range []string{"", auditor, operator} {
			got := request(t, c.method, "http://"+n.Address(0, 0)+c.path, "", "Authorization", "Bearer "+text)
			if got.status != c.want[i] {
				t.Errorf("%s %s with token %d: %d %s, want %d", c.method, c.path, i, got.status, got.body, c.want[i])
			}
		}
	}
}

func TestOnlyPagesOfTheSameOutpostMayCall(t *testing.T) {
	n := startScripted(t)
	peer := "http://" + n.Address(0, 1)
	for origin, allowed := range map[string]bool{
		peer: true, strings.Replace(peer, "127.0.0.1", "localhost", 1): true,
		peer + "0": false, "https://shop.example": false, "null": false,
	} {
		for _, method := range []string{http.MethodOptions, http.MethodPost} {
			got := request(t, method, "http://"+n.Address(0, 0)+"/meridian.v1.Ledger/Locate", "", "Origin", origin)
			if leave := got.header.Get("Access-Control-Allow-Origin"); (leave == origin) != allowed || (leave == "") == allowed {
				t.Errorf("%s from %s is allowed for %q", method, origin, leave)
			}
			if method == http.MethodPost && got.status != http.StatusUnauthorized {
				t.Errorf("a call from %s with no token: %d", origin, got.status)
			}
		}
	}
}
