package front

import (
	"bytes"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"

	"meridian.example/meridian/internal/service/literal"
)

// stuckAfter is how long a caller may leave its socket unread once one of its calls has been interrupted.
const stuckAfter = 2 * time.Second

// frames is what an HTTP/2 connection will write next.
type frames struct {
	*http2.Framer
	bytes, block bytes.Buffer
	of           *frameWriter
}

var framePool = sync.Pool{New: func() any {
	f := new(frames)
	f.Framer = http2.NewFramer(&f.bytes, nil)
	return f
}}

// field adds a header to the block. None goes into the caller's table.
func (f *frames) field(name, value string) {
	if f.of.resized {
		f.of.resized = false
		f.block.WriteByte(emptyTable)
	}
	f.block.Write(literal.Append(f.block.AvailableBuffer(), name, value))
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
	// carried says that a call will send pending before it ends.
	carried bool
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
func (w *frameWriter) write(add func(*frames) error) error { return w.send(add, false) }

// send is write. If the frames end a covered call, and another such call is about to write, a few are left to that one, whose slot has room for them.
func (w *frameWriter) send(add func(*frames) error, ending bool) error {
	w.mu.Lock()
	if w.pending == nil {
		w.pending = framePool.Get().(*frames)
		w.pending.of = w
	}
	err := add(w.pending)
	w.added++
	turn, left := w.added, ending && w.carried && w.pending.bytes.Len() <= smallBuffer
	w.carried = w.carried || ending && err == nil
	w.mu.Unlock()
	if err != nil || left {
		return err
	}
	if ending {
		runtime.Gosched() // a command's payments are answered together, so more are about to follow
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
	w.pending, w.taken, w.carried = nil, w.added, false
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
