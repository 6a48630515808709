package front

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/longtest"
)

// maxLaggards is what their share holds while the budget has plenty to spare.
const maxLaggards = 768

func TestOnlySoManyUncoveredCallsWaitForTheirBodies(t *testing.T) {
	const callers = maxLaggards + 50
	for covered, want := range map[bool]int64{false: maxLaggards, true: callers} {
		synctest.Test(t, func(t *testing.T) {
			var waiting atomic.Int64
			listener := piped(t, func(c *Call, r *http.Request) {
				if waiting.Add(1); covered {
					c.Cover()
				}
				_, _ = io.Copy(io.Discard, r.Body)
				waiting.Add(-1)
			})
			for range callers {
				_ = newCaller(listener.dial(t)).call(1, false)
				synctest.Wait()
			}
			if waiting.Load() != want {
				t.Errorf("covered %v: %d calls are waiting, want %d", covered, waiting.Load(), want)
			}
		})
	}
}

// withYoungLaggards gives a server whose places are nearly all taken by callers that keep sending slow requests.
func withYoungLaggards(t *testing.T) pipes {
	listener := piped(t, func(*Call, *http.Request) {})
	sendSlowHeaders(maxLaggards-20, func() net.Conn { return listener.dial(t) })
	time.Sleep(safeLag)
	return listener
}

// sendSlowHeaders has so many callers begin one after another, and take two thirds of safeLag for each of six requests.
func sendSlowHeaders(callers time.Duration, dial func() net.Conn) {
	const start, rest = "GET / HTTP/1.1\r\n", "Host: x\r\n\r\n"
	for i := range callers {
		conn := dial()
		go func() { _, _ = io.Copy(io.Discard, conn) }()
		go func() {
			time.Sleep(i * safeLag * 2 / 3 / maxLaggards)
			for range 6 {
				fmt.Fprint(conn, start)
				time.Sleep(safeLag * 2 / 3)
				fmt.Fprint(conn, rest)
			}
		}()
	}
}

func TestLaggardsThatStayYoungDoNotShutOutNewCallers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener := withYoungLaggards(t)
		began := time.Now()
		for range 10 {
			conn := listener.dial(t)
			heard := hear(conn)
			fmt.Fprint(conn, "GET / HTTP/1.0\r\n\r\n")
			defer func() {
				if !strings.Contains(heard(), "200 OK") {
					t.Errorf("a new caller heard %q", heard())
				}
			}()
		}
		if took := time.Since(began); took > safeLag/5 {
			t.Errorf("ten new callers waited %v", took)
		}
		time.Sleep(5 * safeLag)
	})
}

func TestSlowHeadersDoNotSlowNewConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener, began := withYoungLaggards(t), time.Now()
		for range 200 {
			listener.dial(t).Close()
		}
		if took := time.Since(began); took >= safeLag {
			t.Errorf("200 new callers waited %v", took)
		}
		time.Sleep(5 * safeLag)
	})
}

// withTLS runs a test in fake time. Its function connects with a handshake that takes so long.
func withTLS(t *testing.T, test func(t *testing.T, connect func(takes time.Duration) net.Conn)) {
	lender := httptest.NewTLSServer(nil)
	lender.Close()
	trusted := lender.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
	synctest.Test(t, func(t *testing.T) {
		listener := pipes{conns: make(chan net.Conn)}
		t.Cleanup(func() { time.Sleep(safeLag) }) // for the server to stop
		start(t, listener, &tls.Config{Certificates: lender.TLS.Certificates, SessionTicketsDisabled: true}, func(*Call, *http.Request) {})
		var failed atomic.Int64
		test(t, func(takes time.Duration) net.Conn {
			conn := tls.Client(listener.dial(t), &tls.Config{RootCAs: trusted, ServerName: "example.com", CurvePreferences: []tls.CurveID{tls.X25519}})
			if time.Sleep(takes); conn.HandshakeContext(t.Context()) != nil {
				failed.Add(1)
			}
			return conn
		})
		if time.Sleep(6 * safeLag); failed.Load() > 0 {
			t.Errorf("%d handshakes failed", failed.Load())
		}
	})
}

func TestSlowHeadersDoNotSlowHandshakes(t *testing.T) {
	longtest.Slow(t)
	withTLS(t, func(t *testing.T, connect func(time.Duration) net.Conn) {
		sendSlowHeaders(maxLaggards-20, func() net.Conn { return connect(0) })
		time.Sleep(safeLag)
		began := time.Now()
		var callers sync.WaitGroup
		for range 200 {
			callers.Go(func() { connect(safeLag / 2) })
		}
		if callers.Wait(); time.Since(began) >= safeLag {
			t.Errorf("200 new callers took %v", time.Since(began))
		}
	})
}

func TestSlowHeadersCutNoHandshakeOnASlowLine(t *testing.T) {
	longtest.Slow(t)
	withTLS(t, func(_ *testing.T, connect func(time.Duration) net.Conn) {
		sendSlowHeaders(maxLaggards+50, func() net.Conn {
			conn := connect(0)
			fmt.Fprint(conn, "GET / HTTP/1.1\r\nHost: x\r\n\r\n")
			return conn
		})
		connect(safeLag * 9 / 10)
	})
}

func TestACrowdsSlowHandshakesDoNotCutEachOther(t *testing.T) {
	longtest.Slow(t)
	for _, slowHeaders := range []time.Duration{0, maxLaggards - 20} {
		withTLS(t, func(_ *testing.T, connect func(time.Duration) net.Conn) {
			sendSlowHeaders(slowHeaders, func() net.Conn { return connect(0) })
			time.Sleep(safeLag)
			var callers sync.WaitGroup
			defer callers.Wait()
			for range maxLaggards + 50 {
				callers.Go(func() { connect(safeLag * 9 / 10) })
			}
		})
	}
}

func TestKnownIssueSlowHeadersOnNewConnectionsSlowOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener := piped(t, func(*Call, *http.Request) {})
		var flood sync.WaitGroup
		for i := range time.Duration(2 * maxLaggards) {
			flood.Go(func() {
				time.Sleep(i * safeLag / 3 / maxLaggards)
				for range 2 {
					conn := listener.dial(t)
					fmt.Fprint(conn, "GET / HTTP/1.1\r\n")
					time.Sleep(safeLag * 2 / 3)
					conn.Close()
				}
			})
		}
		time.Sleep(safeLag)
		began := time.Now()
		listener.dial(t).Close()
		took := time.Since(began)
		flood.Wait()
		time.Sleep(5 * safeLag)
		knowntest.ExpectFailure(t, took <= safeLag/5, "a new caller waited %v", took)
	})
}
