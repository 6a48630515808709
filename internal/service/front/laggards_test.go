package front

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/meridian/internal/base/knowntest"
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
	const start, rest = "GET / HTTP/1.1\r\n", "Host: x\r\n\r\n"
	listener := piped(t, func(*Call, *http.Request) {})
	for i := range time.Duration(maxLaggards - 20) {
		conn := listener.dial(t)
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
	time.Sleep(safeLag)
	return listener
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

func TestKnownIssueSlowHeadersSlowNewConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener, began := withYoungLaggards(t), time.Now()
		for range 200 {
			listener.dial(t).Close()
		}
		took := time.Since(began)
		knowntest.ExpectFailure(t, took < safeLag, "200 new callers waited %v", took)
		time.Sleep(5 * safeLag)
	})
}
