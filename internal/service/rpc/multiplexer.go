package rpc

import (
	"bufio"
	"bytes"
	"context"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"meridian.example/meridian/internal/service/literal"
)

const (
	// These hold until SETTINGS say otherwise (RFC 9113, 6.5.2). Every server takes a frame of maxFrame.
	defaultWindow, defaultTable, maxFrame = 1<<16 - 1, 4 << 10, 16 << 10
	// maxSharedAnswer is far above the answer to any request of maxSharedBytes. It is each stream's window.
	maxSharedAnswer  = 4 << 20
	connectionWindow = 1 << 30
)

// multiplexer is the client's end of an HTTP/2 connection, for requests that fit in one frame and never wait for a window.
// net/http's client makes a system call or two for each request, and starts a goroutine for it.
type multiplexer struct {
	conn *conn
	// spent says that it takes no more calls.
	spent atomic.Bool

	mu sync.Mutex
	// out frames into unsent, for which the writer waits on queued.
	out    *http2.Framer
	unsent bytes.Buffer
	queued sync.Cond
	broken bool
	// streams has those that are not answered yet. Of those after lastSent, no byte has been given to the socket.
	streams          map[uint32]*stream
	nextID, lastSent uint32
	// These are what the server allows.
	window, streamWindow, maxStreams int64
	// resized says that the server has changed the size of its table of headers, which the next request must acknowledge.
	resized bool
	// heard counts the frames that have come.
	heard uint64
}

// stream is one call. Its answer is guarded by the multiplexer's lock until done has been signalled.
type stream struct {
	response
	err   error
	done  chan struct{}
	timer *time.Timer
}

var streams = sync.Pool{New: func() any { return &stream{done: make(chan struct{}, 1), timer: time.NewTimer(promptly)} }}

// multiplex begins HTTP/2 on a new connection, and waits until the other end has done so too.
func multiplex(ctx context.Context, c *conn) (*multiplexer, error) {
	m := &multiplexer{conn: c, streams: map[uint32]*stream{}, nextID: 1, window: defaultWindow, streamWindow: defaultWindow, maxStreams: math.MaxInt32}
	m.out, m.queued.L = http2.NewFramer(&m.unsent, nil), &m.mu
	in := http2.NewFramer(nil, bufio.NewReaderSize(c.stream, maxFrame))
	in.ReadMetaHeaders, in.MaxHeaderListSize = hpack.NewDecoder(defaultTable, nil), 4*maxFrame
	in.SetMaxReadFrameSize(maxFrame)
	in.SetReuseFrames()

	m.unsent.WriteString(http2.ClientPreface)
	// Here and below, framing can't fail: the frames are legal, and a Buffer takes every write.
	_ = m.out.WriteSettings(http2.Setting{ID: http2.SettingEnablePush}, http2.Setting{ID: http2.SettingInitialWindowSize, Val: maxSharedAnswer})
	_ = m.out.WriteWindowUpdate(0, connectionWindow-defaultWindow)
	stop := context.AfterFunc(ctx, c.close)
	_, _ = m.unsent.WriteTo(c.stream) // the read fails too
	first, _ := in.ReadFrame()
	if !stop() {
		return nil, ctx.Err()
	}
	if settings, ok := first.(*http2.SettingsFrame); !ok || m.takeSettings(settings) != nil {
		c.close()
		return nil, errNoSharing
	}
	go m.write()
	go m.read(in)
	return m, nil
}

// exchange sends a request, and waits for its response for as long as the call lasts.
func (m *multiplexer) exchange(ctx context.Context, call *Call, headers, body []byte) (response, error) {
	m.mu.Lock()
	if size := int64(len(body)); m.spent.Load() || size > min(m.window, m.streamWindow) || len(headers) > maxFrame || int64(len(m.streams)) >= m.maxStreams {
		m.mu.Unlock()
		return response{}, errNoSharing
	}
	s, id, heard := streams.Get().(*stream), m.nextID, m.heard
	m.streams[id], m.window = s, m.window-int64(len(body))
	if m.nextID += 2; m.nextID > math.MaxInt32 {
		m.spent.Store(true)
	}
	if m.resized {
		m.resized, headers = false, append([]byte{literal.EmptyTable}, headers...)
	}
	_ = m.out.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: headers, EndHeaders: true})
	_ = m.out.WriteData(id, true, body)
	m.mu.Unlock()
	m.queued.Signal()

	if err := s.await(ctx, call); err != nil {
		m.cancel(id, heard, err)
		<-s.done
	}
	r, err := s.response, s.err
	s.response = response{}
	streams.Put(s)
	return r, err
}

// await gives nil once the stream is done, or else the reason why its call has ended.
func (s *stream) await(ctx context.Context, call *Call) error {
	s.timer.Reset(min(promptly, time.Until(call.nextCheck())))
	select {
	case <-s.done:
		s.timer.Stop()
		return nil
	case <-s.timer.C:
	}
	if err := call.ended(ctx); err != nil {
		return err
	}
	watched, stop := call.watch(ctx)
	defer stop()
	select {
	case <-s.done:
		return nil
	case <-watched.Done():
		return context.Cause(watched)
	}
}

// cancel gives a stream up, unless it has just ended. If nothing at all has come since it began, the connection may be dead.
func (m *multiplexer) cancel(id uint32, heardBefore uint64, why error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.heard == heardBefore {
		m.spent.Store(true)
	}
	if m.streams[id] != nil {
		m.finish(id, why)
		_ = m.out.WriteRSTStream(id, http2.ErrCodeCancel)
		m.queued.Signal()
	}
}

// finish ends a stream, if it is still open. The caller has the lock.
func (m *multiplexer) finish(id uint32, err error) {
	if s := m.streams[id]; s != nil {
		delete(m.streams, id)
		s.err = err
		s.done <- struct{}{}
	}
}

// write has a goroutine of its own, so that a server which doesn't read holds up no call beyond its deadline.
func (m *multiplexer) write() {
	for sending := new(bytes.Buffer); ; {
		m.mu.Lock()
		for m.unsent.Len() == 0 && !m.broken {
			m.queued.Wait()
		}
		m.mu.Unlock()
		runtime.Gosched() // callers that are ready to run add their requests first
		m.mu.Lock()
		*sending, m.unsent, m.lastSent = m.unsent, *sending, m.nextID-1
		broken := m.broken
		m.mu.Unlock()
		if broken {
			return
		}
		if _, err := sending.WriteTo(m.conn.stream); err != nil {
			m.spent.Store(true)
			return // the reader takes the answers that came before, and then fails too
		}
	}
}

// fail ends the connection and its calls.
func (m *multiplexer) fail(why error) {
	m.conn.close()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.broken = true
	m.queued.Signal()
	m.turnBack(m.lastSent)
	for id := range m.streams {
		m.finish(id, why)
	}
}

// turnBack takes no more calls, and sends those after the stream last elsewhere. The caller has the lock.
func (m *multiplexer) turnBack(last uint32) {
	m.spent.Store(true)
	for id := range m.streams {
		if id > last {
			m.finish(id, errNoSharing)
		}
	}
}
