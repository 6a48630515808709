package front

import (
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// eager is a connection whose input has all arrived, and whose caller takes every answer at once.
type eager struct {
	net.Conn
	input io.Reader
}

func (c eager) Read(p []byte) (int, error) { return c.input.Read(p) }
func (eager) Write(p []byte) (int, error)  { return len(p), nil }

func TestConnectionsThatNoTokenPacesTakeTurns(t *testing.T) {
	const connections, each = 20, 200
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for name, first := range map[string]string{"never had a token": "/", "had a token once": "/paced"} {
		synctest.Test(t, func(t *testing.T) {
			var mu sync.Mutex
			var last *conn
			calls, turns := 0, 0
			listener := piped(t, func(c *Call, r *http.Request) {
				if r.URL.Path == "/paced" {
					c.Paced()
				}
				mu.Lock()
				defer mu.Unlock()
				if calls++; c.conn != last {
					last, turns = c.conn, turns+1
				}
			})
			get := func(path string) string { return "GET " + path + " HTTP/1.1\r\nHost: x\r\n\r\n" }
			for range connections {
				pipe, _ := net.Pipe()
				listener.conns <- eager{pipe, strings.NewReader(get(first) + strings.Repeat(get("/"), each-1))}
			}
			time.Sleep(time.Second)
			mu.Lock()
			defer mu.Unlock()
			if calls != connections*each || turns < calls/4 {
				t.Errorf("connections that %s made %d calls in %d turns", name, calls, turns)
			}
		})
	}
}

func TestBusyConnectionsTakeTurnsWhileOthersHaveTheMemory(t *testing.T) {
	const connections, each = 5, 200
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		var last atomic.Pointer[conn]
		var calls, turns atomic.Int64
		listener := piped(t, func(c *Call, _ *http.Request) {
			if others := c.conn.server.buffers; calls.Add(1) == 1 {
				others.Hold(others.Most())
			}
			if last.Swap(c.conn) != c.conn {
				turns.Add(1)
			}
		})
		for range connections {
			pipe, _ := net.Pipe()
			listener.conns <- eager{pipe, strings.NewReader(strings.Repeat("GET / HTTP/1.1\r\nHost: x\r\n\r\n", each))}
		}
		time.Sleep(time.Second)
		if last.Load().server.buffers.Hold(0); calls.Load() != connections*each {
			t.Fatalf("%d calls were made", calls.Load())
		}
		if turns.Load() < calls.Load()/2 {
			t.Errorf("%d calls were made in %d turns", calls.Load(), turns.Load())
		}
	})
}

func TestARequestThatStallsInTheMiddleOfALineIsNotCalledMalformed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn := piped(t, echo).dial(t)
		go func() { _, _ = io.WriteString(conn, "POST / HTTP/1.1\r\nHost: x\r\nContent-Len") }() // it may be closed
		if answer, err := io.ReadAll(conn); len(answer) > 0 || err != nil {
			t.Errorf("it got %q, %v", answer, err)
		}
	})
}
