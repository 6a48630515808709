package client_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/ledger"
)

// proxyTo passes calls to a follower, so that responses name another replica as the leader.
func proxyTo(n *rig.Network) http.Handler {
	return httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: n.Address(0, 1)})
}

// connect makes a client of one address. It trusts the certificate of server, if that has one.
func connect(t *testing.T, n *rig.Network, server *httptest.Server, address string, config client.Config) *client.Client {
	t.Helper()
	t.Cleanup(server.Close)
	if server.TLS != nil {
		config.TLS = &tls.Config{RootCAs: x509.NewCertPool()}
		config.TLS.RootCAs.AddCert(server.Certificate())
	}
	config.Addresses, config.Token = []string{address}, n.Mint(token.Claims{Role: token.Operator})
	c := rig.Must(client.New(config))(t)
	t.Cleanup(c.Close)
	return c
}

func TestAnHTTPSAddressIsNeverLeftForPlainText(t *testing.T) {
	n := rig.Start(t, rig.Options{Node: new(rig.Script).Node})
	for _, prefix := range []string{"", "/ledger"} {
		server, seen := httptest.NewTLSServer(http.StripPrefix(prefix, proxyTo(n))), &attempts{}
		c := connect(t, n, server, server.URL+prefix+"/", client.Config{OnAttempt: seen.add})
		for i := range 3 {
			rig.Must(c.Pay(rig.Context(t), payment(fmt.Sprint(i))))(t)
			if want := server.Listener.Addr().String() + " answered"; seen.last() != want {
				t.Fatalf("attempts %q, want only %q", seen.list, want)
			}
		}
	}
}

func TestTheWrongSchemeIsNamedAtOnce(t *testing.T) {
	n := rig.Start(t, rig.Options{Node: new(rig.Script).Node})
	plain, secure := httptest.NewServer(proxyTo(n)), httptest.NewTLSServer(proxyTo(n))
	_, err := connect(t, n, plain, "https://"+plain.Listener.Addr().String(), client.Config{}).Pay(rig.Context(t), payment("k"))
	wantError(t, err, api.OutcomeInvalid, "untrusted")
	_, err = connect(t, n, secure, secure.Listener.Addr().String(), client.Config{}).Pay(rig.Context(t), payment("k"))
	if wantError(t, err, api.OutcomeInvalid, api.ReasonMalformed); !strings.Contains(err.Error(), "https://") {
		t.Error(err)
	}
}

func TestACertificateForAnotherNameIsNotBlamedOnTheCA(t *testing.T) {
	n := rig.Start(t, rig.Options{Node: new(rig.Script).Node})
	server := httptest.NewTLSServer(proxyTo(n))
	_, err := connect(t, n, server, strings.Replace(server.URL, "127.0.0.1", "localhost", 1), client.Config{}).Pay(rig.Context(t), payment("k"))
	if wantError(t, err, api.OutcomeInvalid, "untrusted"); !strings.Contains(err.Error(), "its address in the network file") {
		t.Error(err)
	}
}

func TestAProxysRefusalIsNotInDoubt(t *testing.T) {
	longtest.Slow(t)
	n := rig.Start(t, rig.Options{Node: new(rig.Script).Node})
	// More than sockets buffer, so that the refusal comes while it is being sent.
	large := &api.PayBatchRequest{Key: strings.Repeat("x", 15<<20)}
	for _, c := range []struct {
		status          int
		outcome, reason string
		attempts        int
	}{
		{http.StatusRequestEntityTooLarge, api.OutcomeInvalid, api.ReasonTooLarge, 1},
		{http.StatusForbidden, api.OutcomeInvalid, api.ReasonForbidden, 1},
		{http.StatusNotFound, api.OutcomeInvalid, api.ReasonMalformed, 1},
		{http.StatusPermanentRedirect, api.OutcomeInvalid, api.ReasonMalformed, 1},
		{http.StatusTooManyRequests, api.OutcomeUnavailable, api.ReasonRateLimited, 2},
		{http.StatusRequestTimeout, api.OutcomeUnknown, api.ReasonUnknown, 2},
		{http.StatusBadGateway, api.OutcomeUnknown, api.ReasonUnknown, 2},
		{http.StatusGatewayTimeout, api.OutcomeUnknown, api.ReasonUnknown, 2},
	} {
		// Not in parallel: under the race detector, one case's large request can hold up another's dial until it runs out.
		t.Run(fmt.Sprint(c.status), func(t *testing.T) {
			for _, start := range []func(http.Handler) *httptest.Server{httptest.NewServer, httptest.NewTLSServer} {
				for _, request := range []*api.PayBatchRequest{{}, large} {
					server := start(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "<html>", c.status) }))
					seen := &attempts{}
					_, err := connect(t, n, server, server.URL, client.Config{MaxAttempts: 2, OnAttempt: seen.add}).PayBatch(rig.Context(t), request)
					if wantError(t, err, c.outcome, c.reason); len(seen.list) != c.attempts {
						t.Errorf("attempts %q, want %d", seen.list, c.attempts)
					}
				}
			}
		})
	}
}

func TestGatheredPaymentsFitAProxysLimit(t *testing.T) {
	const callers = 200
	var started, done sync.WaitGroup
	var refused atomic.Int64
	started.Add(callers)
	script := &rig.Script{}
	n := rig.Start(t, rig.Options{Node: script.Node})
	proxy := proxyTo(n)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if started.Wait(); r.ContentLength > 100 {
			refused.Add(1)
			w.WriteHeader(http.StatusRequestEntityTooLarge)
			return
		}
		proxy.ServeHTTP(w, r)
	}))
	c := connect(t, n, server, server.URL, client.Config{Pinned: true})
	for i := range callers {
		done.Go(func() {
			started.Done()
			if _, err := c.Pay(rig.Context(t), payment(fmt.Sprint(i))); err != nil {
				t.Error(err)
			}
		})
	}
	if done.Wait(); script.Accepted() != callers || refused.Load() == 0 {
		t.Errorf("%d payments arrived, and %d requests were too large", script.Accepted(), refused.Load())
	}
}

func TestTheCallersDeadlineIsNamed(t *testing.T) {
	script := &rig.Script{OnSubmit: func(network.Slot, *ledger.Batch) error {
		<-t.Context().Done()
		return nil
	}}
	n := rig.Start(t, rig.Options{Node: script.Node})
	for _, config := range []client.Config{{}, {NoBatching: true}} {
		for _, limit := range []time.Duration{-time.Second, 100 * time.Millisecond} {
			ctx, cancel := context.WithTimeout(t.Context(), limit)
			_, err := n.Client(0, 0, config).Pay(ctx, payment("k"))
			if cancel(); !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), "deadline") || strings.Contains(err.Error(), "leader") {
				t.Errorf("after %v: %v", limit, err)
			}
		}
	}
}
