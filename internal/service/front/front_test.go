package front

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// pipeListener gives one connection, which buffers nothing, so that synctest can tell when the server has stopped reading.
type pipeListener struct {
	net.Listener
	conns chan net.Conn
}

func (l pipeListener) Accept() (net.Conn, error) {
	if conn, ok := <-l.conns; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error { close(l.conns); return nil }

// serve gives the caller's end of a connection to a server.
func serve(t *testing.T, handle func(http.ResponseWriter, *http.Request, *Call)) net.Conn {
	ours, theirs := net.Pipe()
	pipe := pipeListener{conns: make(chan net.Conn, 1)}
	pipe.conns <- ours
	listener := &Listener{Listener: pipe}
	var conn *Conn
	server := &http.Server{
		Protocols: new(http.Protocols), ReadHeaderTimeout: time.Minute, IdleTimeout: time.Hour, MaxHeaderBytes: 16 << 10,
		HTTP2:       &http.HTTP2Config{MaxConcurrentStreams: 8192, MaxReadFrameSize: MaxFrame},
		ConnContext: func(ctx context.Context, c net.Conn) context.Context { conn = c.(*Conn); return ctx },
		ConnState:   func(c net.Conn, state http.ConnState) { c.(*Conn).Entered(state) },
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if call, ok := conn.Claim(r); ok {
				handle(w, r, call)
			} else if r.Context().Err() == nil {
				t.Errorf("%s has no call", r.URL)
			}
		}),
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	go func() { _ = server.Serve(listener) }() // it fails once closed
	t.Cleanup(func() {
		server.Close()
		theirs.Close()
		if synctest.Wait(); listener.lent.Load() != 0 {
			t.Errorf("%d streams are still lent", listener.lent.Load())
		}
	})
	return theirs
}

// caller speaks HTTP/2, and gives no window for an answer's body unless told to.
type caller struct {
	*http2.Framer
	// sent counts the calls that the server has read.
	sent atomic.Int64
}

func newCaller(conn net.Conn, listens bool) *caller {
	c := &caller{Framer: http2.NewFramer(conn, nil)}
	if listens {
		go func() { _, _ = io.Copy(io.Discard, conn) }()
	}
	_, _ = io.WriteString(conn, http2Preface)
	_ = c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize})
	return c
}

func block(more ...string) []byte {
	var out bytes.Buffer
	encoder, fields := hpack.NewEncoder(&out), append([]string{":method", "GET", ":scheme", "http", ":authority", "x", ":path", "/"}, more...)
	for i := 0; i < len(fields); i += 2 {
		_ = encoder.WriteField(hpack.HeaderField{Name: fields[i], Value: fields[i+1], Sensitive: true})
	}
	return out.Bytes()
}

// calls sends requests until the server stops reading, and says how many it has read.
func (c *caller) calls(n int, fields ...string) int {
	go func() {
		for i := range n {
			if c.WriteHeaders(http2.HeadersFrameParam{StreamID: uint32(2*i + 1), BlockFragment: block(fields...), EndHeaders: true, EndStream: true}) != nil {
				return
			}
			c.sent.Add(1)
		}
	}()
	synctest.Wait()
	return int(c.sent.Load())
}

func TestOnlyAFewUncoveredCallsAreRead(t *testing.T) {
	const calls = 1000
	body := func(w http.ResponseWriter, _ *http.Request, call *Call) { fmt.Fprint(w, "ok"); call.Return(nil) }
	for name, c := range map[string]struct {
		handle func(http.ResponseWriter, *http.Request, *Call)
		fields []string
		read   int
	}{
		"with a body":           {body, nil, mostUncovered},
		"that net/http refuses": {body, []string{"connection", "illegal"}, mostUncovered},
		"with headers alone":    {func(_ http.ResponseWriter, _ *http.Request, call *Call) { call.Return(nil) }, nil, calls},
		"that are covered":      {func(w http.ResponseWriter, r *http.Request, call *Call) { call.Cover(); body(w, r, call) }, nil, calls},
	} {
		synctest.Test(t, func(t *testing.T) {
			if read := newCaller(serve(t, c.handle), true).calls(calls, c.fields...); read != c.read {
				t.Errorf("of calls %s, %d were read, want %d", name, read, c.read)
			}
		})
	}
}

func TestAnAnswerIsReleasedOnlyOnceItHasGone(t *testing.T) {
	for name, end := range map[string]func(*caller, net.Conn) error{
		"read":      func(c *caller, _ net.Conn) error { return c.WriteWindowUpdate(1, 100) },
		"cancelled": func(c *caller, _ net.Conn) error { return c.WriteRSTStream(1, http2.ErrCodeCancel) },
		"cut off":   func(_ *caller, conn net.Conn) error { return conn.Close() },
	} {
		synctest.Test(t, func(t *testing.T) {
			var released atomic.Int64
			conn := serve(t, func(w http.ResponseWriter, _ *http.Request, call *Call) {
				call.Cover()
				fmt.Fprint(w, "ok")
				call.Return(func() { released.Add(1) })
			})
			c := newCaller(conn, true)
			if c.calls(1); released.Load() != 0 {
				t.Error("it was released while it waited for a window")
			}
			err := end(c, conn)
			if synctest.Wait(); released.Load() != 1 {
				t.Errorf("once %s, it was released %d times: %v", name, released.Load(), err)
			}
		})
	}
}

func TestHeadersArriveWholeHoweverTheyAreFramed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		seen := make(chan string, 3)
		c := newCaller(serve(t, func(_ http.ResponseWriter, r *http.Request, call *Call) {
			seen <- fmt.Sprint(call.id, r.Header)
			call.Return(nil)
		}), true)
		fields := block("a", "b", streamField, "99")
		_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: fields, EndHeaders: true, PadLength: 7, Priority: http2.PriorityParam{Weight: 3}})
		synctest.Wait()
		_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: 3, BlockFragment: fields[:9], PadLength: 7})
		_ = c.WriteContinuation(3, true, fields[9:])
		for _, want := range []string{"1 map[A:[b]]", "3 map[A:[b]]"} {
			if got := <-seen; got != want {
				t.Errorf("got %s, want %s", got, want)
			}
		}
	})
}

func TestACallerThatReadsNothingIsNotReadEither(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn := serve(t, nil)
		var pings atomic.Int64
		go func() {
			for c := newCaller(conn, false); c.WritePing(false, [8]byte{}) == nil; {
				pings.Add(1)
			}
		}()
		if synctest.Wait(); pings.Load() == 0 || pings.Load() > 4*framesPerWrite {
			t.Errorf("%d pings were read", pings.Load())
		}
	})
}

// net/http writes in a goroutine of its own, which a busy machine may not run for a long time.
func TestPingsAreNotReadWhileTheirRepliesWaitForACore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ours, theirs := net.Pipe()
		s := newStreams(ours, new(atomic.Int64))
		defer s.close()
		defer theirs.Close()
		var pings atomic.Int64
		go func() { _, _ = io.Copy(io.Discard, theirs) }()
		go func() { _, _ = io.Copy(io.Discard, plain{s}) }()
		go func() {
			for c := http2.NewFramer(theirs, nil); pings.Load() < 1000 && c.WritePing(false, [8]byte{}) == nil; {
				pings.Add(1)
			}
		}()
		for replies := range int64(3) {
			if synctest.Wait(); pings.Load() != framesPerWrite+replies {
				t.Errorf("%d pings were read, with %d replies", pings.Load(), replies)
			}
			_ = http2.NewFramer(plain{s}, nil).WritePing(true, [8]byte{})
		}
	})
}

// plain is a connection's frames as net/http reads and writes them.
type plain struct{ *streams }

func (p plain) Read(b []byte) (int, error)  { return p.read(b) }
func (p plain) Write(b []byte) (int, error) { return p.write(b) }

func TestNoHTTP1RequestIsWaitedForWithTooManyHeaders(t *testing.T) {
	const start = "POST / HTTP/1.1\r\nHost: x\r\n"
	many := strings.Repeat("a:\n", 300)
	whole := fmt.Sprint(start, "Content-Length: ", len(many), "\r\n\r\n", many)
	for name, c := range map[string]struct {
		writes  []string
		answers int
	}{
		"alone":                   {[]string{start + many, "\r\n"}, 0},
		"after a request":         {[]string{whole, start + many, "\r\n"}, 1},
		"behind a request":        {[]string{whole + start + many, "\r\n"}, 1},
		"after blank lines":       {[]string{whole, "\r\n\r\n" + start + many, "\r\n"}, 1},
		"only bodies with lines":  {[]string{whole, start, "\r\n", whole, whole}, 4},
		"a few, a line at a time": {append(strings.SplitAfter(start+many[:3*90], "\n"), "\r\n"), 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			conn := serve(t, func(_ http.ResponseWriter, r *http.Request, _ *Call) { _, _ = io.Copy(io.Discard, r.Body) })
			var answers atomic.Int64
			go func() {
				for lines := bufio.NewScanner(conn); lines.Scan(); {
					if lines.Text() == "HTTP/1.1 200 OK" {
						answers.Add(1)
					}
				}
			}()
			for _, text := range c.writes {
				_, _ = io.WriteString(conn, text) // it may have been closed
				synctest.Wait()
			}
			if answers.Load() != int64(c.answers) {
				t.Errorf("%s: %d answers, want %d", name, answers.Load(), c.answers)
			}
		})
	}
}
