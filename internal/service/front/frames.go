package front

import (
	"bytes"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// stuckAfter is how long a caller may leave its socket unread once one of its calls has been interrupted.
const stuckAfter = 2 * time.Second

// frames is what an HTTP/2 connection will write next.
type frames struct {
	*http2.Framer
	bytes, block bytes.Buffer
	encoder      *hpack.Encoder
	of           *frameWriter
}

var framePool = sync.Pool{New: func() any {
	f := new(frames)
	f.Framer, f.encoder = http2.NewFramer(&f.bytes, nil), hpack.NewEncoder(&f.block)
	return f
}}

// field adds a header to the block. None goes into the caller's table, so any encoder can serve any connection.
func (f *frames) field(name, value string) {
	if f.of.resized {
		f.of.resized = false
		f.block.WriteByte(emptyTable)
	}
	_ = f.encoder.WriteField(hpack.HeaderField{Name: strings.ToLower(name), Value: value, Sensitive: true}) // a Buffer takes every write
}

func (f *frames) writeFields(id uint32, endStream bool) error {
	part := f.block.Next(maxFrame)
	err := f.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: part, EndStream: endStream, EndHeaders: f.block.Len() == 0})
	for err == nil && f.block.Len() > 0 {
		part = f.block.Next(maxFrame)
		err = f.WriteContinuation(id, f.block.Len() == 0, part)
	}
	return err
}

// frameWriter writes an HTTP/2 connection. Frames that come during one write leave together in the next.
type frameWriter struct {
	conn *conn

	mu      sync.Mutex
	pending *frames
	// added and taken count the calls of write whose frames are in pending or gone, and gone.
	added, taken uint64
	// resized says that the caller has changed the size of its table of headers, which the next block must acknowledge.
	resized bool

	writing sync.Mutex
	failure error
	// since is the uptime at which the write under way began, or 0.
	since atomic.Int64
}

// write returns once the frames that add makes have left, so a caller that doesn't read holds up whoever writes to it, and nothing piles up.
func (w *frameWriter) write(add func(*frames) error) error {
	w.mu.Lock()
	if w.pending == nil {
		w.pending = framePool.Get().(*frames)
		w.pending.of = w
	}
	err := add(w.pending)
	w.added++
	turn := w.added
	w.mu.Unlock()
	if err != nil {
		return err
	}
	w.writing.Lock()
	defer w.writing.Unlock()
	if w.taken < turn {
		w.flush()
	}
	return w.failure
}

func (w *frameWriter) flush() {
	w.mu.Lock()
	batch := w.pending
	w.pending, w.taken = nil, w.added
	w.mu.Unlock()
	if w.failure != nil {
		return
	}
	w.since.Store(uptime())
	_, w.failure = batch.bytes.WriteTo(w.conn.stream)
	if w.since.Store(0); w.failure != nil {
		w.conn.cut()
	} else if batch.of = nil; batch.bytes.Cap() <= 2*maxFrame {
		framePool.Put(batch)
	}
}

func (w *frameWriter) cutIfStuck() {
	if since := w.since.Load(); since != 0 && uptime()-since > int64(stuckAfter) {
		w.conn.cut()
	}
}

func (w *frameWriter) reset(id uint32, code http2.ErrCode) error {
	return w.write(func(f *frames) error { return f.WriteRSTStream(id, code) })
}

func (w *frameWriter) widen(id, by uint32) error {
	return w.write(func(f *frames) error { return f.WriteWindowUpdate(id, by) })
}
