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
	"testing/iotest"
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
	const whole = "GET / HTTP/1.1\r\nHost: x\r\n\r\n"
	for _, sent := range []string{"POST / HTTP/1.1\r\nHost: x\r\nContent-Len", "P", whole + "POST / HT"} {
		synctest.Test(t, func(t *testing.T) {
			conn := piped(t, echo).dial(t)
			go func() { _, _ = io.WriteString(conn, sent) }() // it may be closed
			if answers, err := io.ReadAll(conn); strings.Count(string(answers), "HTTP/1.1 ") != strings.Count(sent, whole) || err != nil {
				t.Errorf("%q got %q, %v", sent, answers, err)
			}
		})
	}
}

// failing is a connection whose input ends with an error.
type failing struct {
	net.Conn
	input io.Reader
}

func (c failing) Read(p []byte) (int, error) { return c.input.Read(p) }

func TestOnlyARequestThatItsCallerCutShortIsCalledMalformed(t *testing.T) {
	for failure, want := range map[error]string{errNoRoom: "", io.EOF: "HTTP/1.1 400 Bad Request"} {
		synctest.Test(t, func(t *testing.T) {
			ours, theirs := net.Pipe()
			piped(t, echo).conns <- failing{ours, io.MultiReader(strings.NewReader("POST / HTTP/1.1\r\nHo"), iotest.ErrReader(failure))}
			answer, _ := io.ReadAll(theirs)
			if status, _, _ := strings.Cut(string(answer), "\r\n"); status != want {
				t.Errorf("after %q it got %q", failure, answer)
			}
		})
	}
}
