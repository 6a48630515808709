package front

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/service/gate"
)

// caller speaks HTTP/2, and gives no window for an answer's body unless told to.
type caller struct {
	*http2.Framer
	heard []string
}

func newCaller(conn net.Conn) *caller {
	c := &caller{Framer: http2.NewFramer(conn, conn)}
	c.AllowIllegalWrites, c.ReadMetaHeaders = true, hpack.NewDecoder(4096, nil)
	go func() {
		for frame, err := c.ReadFrame(); err == nil; frame, err = c.ReadFrame() {
			switch f := frame.(type) {
			case *http2.MetaHeadersFrame:
				c.heard = append(c.heard, f.PseudoValue("status"))
			case *http2.RSTStreamFrame:
				c.heard = append(c.heard, f.ErrCode.String())
			case *http2.GoAwayFrame:
				c.heard = append(c.heard, "GOAWAY "+f.ErrCode.String())
			}
		}
	}()
	_, _ = io.WriteString(conn, http2.ClientPreface)
	_ = c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize})
	return c
}

func block(more ...string) []byte {
	var out bytes.Buffer
	encoder := hpack.NewEncoder(&out)
	for field := range slices.Chunk(append([]string{":method", "POST", ":scheme", "http", ":authority", "x", ":path", "/"}, more...), 2) {
		_ = encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true})
	}
	return out.Bytes()
}

func (c *caller) call(id uint32, ends bool, fields ...string) error {
	return c.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block(fields...), EndHeaders: true, EndStream: ends})
}

const calls = 1000

// untilUnread repeats a write up to calls times, until the server stops reading, and says how many it has read.
func untilUnread(write func(i uint32) error) int {
	var read atomic.Int64
	go func() {
		for i := uint32(0); i < calls && write(i) == nil; i++ {
			read.Add(1)
		}
	}()
	synctest.Wait()
	return int(read.Load())
}

func TestOnlyAFewUncoveredCallsAreRead(t *testing.T) {
	hang := func(_ *Call, r *http.Request) { <-r.Context().Done() }
	for name, c := range map[string]struct {
		handle func(*Call, *http.Request)
		read   int
		answer string
	}{
		"that hang":                {hang, mostUncovered, ""},
		"that are covered":         {func(c *Call, r *http.Request) { c.Cover(); hang(c, r) }, calls, ""},
		"refused, with no window":  {func(c *Call, _ *http.Request) { http.Error(c, "no", http.StatusForbidden) }, calls, "403"},
		"answered, with no window": {func(c *Call, _ *http.Request) { fmt.Fprint(c, "ok") }, mostUncovered, "200"},
	} {
		synctest.Test(t, func(t *testing.T) {
			client := newCaller(piped(t, c.handle).dial(t))
			read := untilUnread(func(i uint32) error { return client.call(2*i+1, true) })
			if answers := strings.Join(client.heard, ""); read != c.read || answers != strings.Repeat(c.answer, read) {
				t.Errorf("of calls %s, %d were read, want %d; they got %.50s", name, read, c.read, answers)
			}
		})
	}
}

func TestBodiesThatNoHandlerReadsAreBoundedAndCounted(t *testing.T) {
	const fit = connectionWindow / maxFrame
	for _, spare := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			var buffers atomic.Pointer[memory.Share]
			client := newCaller(piped(t, func(c *Call, r *http.Request) {
				buffers.Store(c.conn.server.buffers)
				c.Cover()
				<-r.Context().Done()
			}).dial(t))
			_ = client.call(1, true)
			if synctest.Wait(); !spare {
				buffers.Load().Add(memory.Buffers.Most)
				defer buffers.Load().Add(-memory.Buffers.Most)
			}
			read := untilUnread(func(i uint32) error {
				_ = client.call(2*i+3, false)
				return client.WriteData(2*i+3, false, make([]byte, maxFrame))
			})
			switch {
			case !spare && read != ownUnread/maxFrame:
				t.Errorf("with no memory to spare, %d were read", read)
			case spare && (len(client.heard) != calls-fit || buffers.Load().Held() < fit*maxFrame-ownUnread):
				t.Errorf("%d were reset, and the rest count as %d bytes", len(client.heard), buffers.Load().Held())
			}
		})
	}
}

func TestAnAnswerIsReleasedOnlyOnceItHasGone(t *testing.T) {
	for name, end := range map[string]func(*caller, net.Conn) error{
		"read": func(c *caller, _ net.Conn) error { return c.WriteWindowUpdate(1, 100) },
		"let in": func(c *caller, _ net.Conn) error {
			return c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 2})
		},
		"cancelled": func(c *caller, _ net.Conn) error { return c.WriteRSTStream(1, http2.ErrCodeCancel) },
		"cut off":   func(_ *caller, conn net.Conn) error { return conn.Close() },
		"stalled":   func(*caller, net.Conn) error { time.Sleep(DownloadStall); return nil },
	} {
		synctest.Test(t, func(t *testing.T) {
			var released atomic.Int64
			conn := piped(t, func(c *Call, _ *http.Request) {
				c.Cover()
				fmt.Fprint(c, "ok")
				c.Then(func() { released.Add(1) })
			}).dial(t)
			c := newCaller(conn)
			err := c.call(1, true)
			if synctest.Wait(); released.Load() != 0 {
				t.Errorf("it was released while it waited for a window: %v", err)
			}
			err = end(c, conn)
			if synctest.Wait(); released.Load() != 1 {
				t.Errorf("once %s, it was released %d times: %v", name, released.Load(), err)
			}
		})
	}
}

func TestAConnectionEndsOnlyIfItsWindowStaysShut(t *testing.T) {
	for _, reads := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var ended atomic.Bool
			c := newCaller(piped(t, func(c *Call, r *http.Request) {
				if c.Cover(); r.Header.Get("Waits") == "" {
					_, _ = c.Write(make([]byte, 1<<16-1))
					return
				}
				<-r.Context().Done()
				ended.Store(true)
			}).dial(t))
			err := errors.Join(c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 20}), c.call(1, true, "waits", "yes"))
			for id := uint32(3); id < 20; id += 2 {
				err = errors.Join(err, c.call(id, true))
			}
			if time.Sleep(DownloadStall / 2); reads {
				err = errors.Join(err, c.WriteWindowUpdate(0, 1))
			}
			time.Sleep(DownloadStall / 2)
			if synctest.Wait(); err != nil || ended.Load() == reads {
				t.Errorf("its caller reads: %t; its waiting call has ended: %t; %v", reads, ended.Load(), err)
			}
		})
	}
}

func TestTooManyHeadersAreRefusedOverHTTP2(t *testing.T) {
	for _, fields := range []int{maxHeaderFields + 1, 600} {
		synctest.Test(t, func(t *testing.T) {
			client := newCaller(piped(t, echo).dial(t))
			err := client.call(1, true, slices.Repeat([]string{"a", "b"}, fields)...)
			if synctest.Wait(); !slices.Equal(client.heard, []string{"431"}) {
				t.Errorf("%d headers got %v: %v", fields, client.heard, err)
			}
		})
	}
}

// net/http answers these itself, so no handler sees them.
func TestRefusalsThatFindNoWindowAreBoundedAndEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := newCaller(piped(t, echo).dial(t))
		if read := untilUnread(func(i uint32) error { return client.call(2*i+1, true, "connection", "illegal") }); read != mostUncovered {
			t.Errorf("%d were read", read)
		}
		time.Sleep(DownloadStall)
		if synctest.Wait(); !slices.Contains(client.heard, "INTERNAL_ERROR") {
			t.Errorf("the caller has heard %v", client.heard)
		}
	})
}

func TestACallerThatReadsNothingIsNotReadEither(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn := piped(t, nil).dial(t)
		_, _ = io.WriteString(conn, http2.ClientPreface)
		c, greeting := http2.NewFramer(conn, nil), make([]byte, 1<<10)
		_, _ = conn.Read(greeting)
		_ = c.WriteSettings()
		_, _ = conn.Read(greeting)
		if pings := untilUnread(func(uint32) error { return c.WritePing(false, [8]byte{}) }); pings > mostUnanswered+2 {
			t.Errorf("%d pings were read", pings)
		}
	})
}

// FuzzFrames checks that no input crashes the server or leaves anything taken.
func FuzzFrames(f *testing.F) {
	var seed bytes.Buffer
	c := &caller{Framer: http2.NewFramer(&seed, nil)}
	_ = []error{
		c.WriteSettings(http2.Setting{ID: http2.SettingHeaderTableSize}), c.call(1, false, "expect", "100-continue"), c.WriteSettingsAck(), c.call(3, false, "content-length", "2"),
		c.WriteData(3, true, []byte("ab")), c.WriteWindowUpdate(1, 5), c.WritePing(false, [8]byte{}), c.WriteRSTStream(1, 0), c.WriteGoAway(0, 0, nil),
	}
	f.Add(http2.ClientPreface + seed.String())
	f.Add(post + "Transfer-Encoding: chunked\r\nExpect: 100-continue\r\nFlushes: 1\r\n\r\n1\r\na\r\n0\r\n\r\nHEAD / HTTP/1.0\r\n\r\n")
	f.Fuzz(func(t *testing.T, input string) {
		conn := piped(t, echo).dial(t)
		go func() { _, _ = io.Copy(io.Discard, conn) }()
		_ = conn.SetWriteDeadline(time.Now().Add(10 * time.Millisecond))
		_, _ = io.WriteString(conn, input)
	})
}

func TestAConnectionCountsWhatItKeepsOfABurstOfCalls(t *testing.T) {
	const connections, burst = 10, 4000
	// Each processor keeps records of ended goroutines and their waits, and with many that outweighs the connections.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		var room atomic.Pointer[gate.Connections]
		listener := piped(t, func(c *Call, _ *http.Request) {
			room.Store(c.conn.server.Connections)
			c.Cover()
			time.Sleep(time.Second)
		})
		var heap [connections + 1]runtime.MemStats
		for i := range heap {
			caller := newCaller(listener.dial(t))
			for id := range uint32(burst) {
				if err := caller.call(2*id+1, true); err != nil {
					t.Fatal(err)
				}
			}
			time.Sleep(2 * time.Second)
			synctest.Wait()
			caller.heard = nil
			runtime.GC()
			runtime.GC() // which empties the pools
			runtime.ReadMemStats(&heap[i])
		}
		// The test's own end of the connection is in that too.
		if each := int64(heap[connections].HeapAlloc-heap[0].HeapAlloc) / connections; each > room.Load().Used()/(connections+1) {
			t.Errorf("an idle connection keeps %d KiB, and counts as %d", each>>10, room.Load().Used()/(connections+1)>>10)
		}
	})
}

func TestAnEarlyAnswerIsNotOvertakenByItsReset(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCaller(piped(t, func(c *Call, _ *http.Request) { c.Cover(); c.WriteHeader(http.StatusUnauthorized) }).dial(t))
		want := func(when, heard string) {
			t.Helper()
			if synctest.Wait(); strings.Join(c.heard, " ") != heard {
				t.Errorf("%s the caller has heard %q, want %q", when, c.heard, heard)
			}
		}
		_ = errors.Join(c.call(1, false), c.call(3, false), c.call(5, false))
		want("at first", "401 401 401")
		_ = errors.Join(c.WriteData(1, true, []byte("rest")), c.WriteRSTStream(3, http2.ErrCodeCancel), c.WriteData(5, false, []byte("more")))
		time.Sleep(time.Second)
		want("with one request unfinished", "401 401 401 NO_ERROR")
	})
}

func TestMalformedFirstHeadersEndOnlyTheirConnection(t *testing.T) {
	for name, write := range map[string]func(*caller) error{
		"stream 0": func(c *caller) error { return c.call(0, true) },
		"too much padding": func(c *caller) error {
			return c.WriteRawFrame(http2.FrameHeaders, http2.FlagHeadersPadded|http2.FlagHeadersEndHeaders, 1, append([]byte{255}, block()...))
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			client := newCaller(piped(t, func(*Call, *http.Request) {}).dial(t))
			_ = write(client)
			if synctest.Wait(); len(client.heard) != 1 || !strings.HasSuffix(client.heard[0], "PROTOCOL_ERROR") {
				t.Errorf("headers with %s got %v", name, client.heard)
			}
			time.Sleep(time.Minute) // for the connection to close
		})
	}
}

// buggy is a connection on which the server's reading panics.
type buggy struct{ net.Conn }

func (buggy) Read([]byte) (int, error) { panic("a bug") }

func TestAPanicEndsOnlyItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener := piped(t, func(*Call, *http.Request) {})
		ours, theirs := net.Pipe()
		listener.conns <- buggy{ours}
		if _, err := theirs.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Errorf("the connection gave %v", err)
		}
		client := newCaller(listener.dial(t))
		_ = client.call(1, true)
		if synctest.Wait(); !slices.Equal(client.heard, []string{"200"}) {
			t.Errorf("the next connection got %v", client.heard)
		}
	})
}

func TestARequestNeedsNoSpareMemoryAndClosesNoIdleConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, listener := memory.New(0), pipes{conns: make(chan net.Conn)}
		s := &Server{Connections: gate.NewConnections(budget, 1<<12), Memory: budget, Log: slog.New(slog.DiscardHandler)}
		s.Handler = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			place := w.(*Call).Connection()
			place.Begin(gate.Writing)
			place.End(gate.Owner{ID: 1, Idle: gate.FewIdle})
		})
		go func() { _ = s.Serve(t.Context(), listener, 0) }()
		t.Cleanup(func() { time.Sleep(time.Minute) }) // for the server to stop
		payers := []*caller{newCaller(listener.dial(t)), newCaller(listener.dial(t))}
		for _, id := range []uint32{1, 3} {
			for _, c := range payers {
				_ = c.call(id, true)
				synctest.Wait()
			}
			budget.Resize(0)
			s.Connections.New(func() {}).Open(memory.Connections.Least)
		}
		for _, c := range payers {
			if !slices.Equal(c.heard, []string{"200", "200"}) {
				t.Errorf("a payer has heard %v", c.heard)
			}
		}
	})
}

func TestHeadersThatNeverEndCloseTheirConnection(t *testing.T) {
	for name, c := range map[string]struct {
		frames string
		closed bool
	}{
		"half a frame":    {"\x00\x00\x20\x01\x04\x00\x00\x00\x01\x83", true},
		"no continuation": {"\x00\x00\x01\x01\x00\x00\x00\x00\x01\x83", true},
		"a continuation":  {"\x00\x00\x01\x01\x01\x00\x00\x00\x01\x83" + "\x00\x00\x02\x09\x04\x00\x00\x00\x01\x86\x84", false},
	} {
		synctest.Test(t, func(t *testing.T) {
			conn := piped(t, func(*Call, *http.Request) { time.Sleep(2 * headerTimeout) }).dial(t)
			heard := hear(conn)
			fmt.Fprint(conn, http2.ClientPreface, "\x00\x00\x00\x04\x00\x00\x00\x00\x00", c.frames) // after empty settings
			if time.Sleep(headerTimeout + 2*time.Second); strings.HasSuffix(heard(), "(closed)") != c.closed {
				t.Errorf("after %s, the caller has heard %q", name, heard())
			}
			time.Sleep(time.Minute) // for the call to end
		})
	}
}

// Declared trailers take many times the memory that a stream is counted as, for as long as its answer is unsent.
func TestTooManyDeclaredTrailersEndAnHTTP2ConnectionThatIsNotRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn := piped(t, echo).dial(t)
		client := &caller{Framer: http2.NewFramer(conn, conn)}
		_, err := io.WriteString(conn, http2.ClientPreface)
		if err = errors.Join(err, client.WriteSettings(), client.call(1, false, "trailer", manyNames())); err != nil {
			t.Fatal(err)
		}
		synctest.Wait()
		if err := client.WritePing(false, [8]byte{}); !errors.Is(err, io.ErrClosedPipe) {
			t.Errorf("a later frame gets %v", err)
		}
	})
}
