package front

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	frameHeaderBytes, maxFrame = 9, 16 << 10
	// These two hold until SETTINGS say otherwise (RFC 9113, 6.5.2).
	defaultWindow, defaultTable = 1<<16 - 1, 4 << 10

	// emptyTable is how HPACK says that the table of headers now has the size 0 (RFC 7541, 6.3).
	emptyTable = 0x20
	// A quiet connection has room for a table of smallTable short fields. A full one takes fullTableBytes, with its maps.
	smallTable, fullTableBytes = 32, 24 << 10
	// splitFieldBytes is the buffer that a table's decoder keeps, once a field has come in two frames.
	splitFieldBytes = 2 * largeBuffer

	// maxStreams is above all the feeds and payments that a token's share allows, so that no call waits for a stream of its connection.
	maxStreams = 1 << 17
	// A connection may have one call that is not covered, and borrow memory for up to mostUncovered. Beyond that it is not read.
	mostUncovered = 8

	// Windows bound no memory, since a connection is not read while its bodies have no room. So they can be wide enough for any line.
	// A request has firstWindow, which is all that one that is refused or held can send, and fullWindow once its handler reads on.
	firstWindow, fullWindow, connectionWindow = 128 << 10, 8 << 20, 1 << 30
	// A stream may have ownUnread of its body waiting for its handler. A connection may borrow up to mostUnread for more.
	ownUnread, mostUnread = 2 << 10, 4 << 20
)

// http2Conn is a connection that speaks HTTP/2.
type http2Conn struct {
	conn       *conn
	out        frameWriter
	unfinished unfinished

	// These belong to the reader. decoder has the caller's table of headers, until the caller has emptied it for good. So many fields may be in it.
	decoder *hpack.Decoder
	fields  int
	// split says that a block of headers has come in several frames, and tableBytes is what the connection counts for its decoder.
	split      bool
	tableBytes int64
	// greeted says that the caller has sent its settings, and settled that it has acknowledged ours.
	greeted, settled bool
	// received is the part of connectionWindow that has been used.
	received uint32

	mu      sync.Mutex
	streams map[uint32]*stream
	// mostStreams is the most that this map of streams has held.
	mostStreams int
	// lastID is the newest stream, and lastReset the newest that the server has reset.
	lastID, lastReset uint32
	ended             time.Time
	// window is what the connection may send, and streamWindow what a new stream may.
	window, streamWindow int64
	// widenings counts the times that the caller has added to window.
	widenings           int
	uncovered, borrowed int
	retired, closed     bool
	// widened wakes the streams that wait for a window, and eased wakes the reader.
	widened, eased sync.Cond
}

// startHTTP2 takes over a connection that begins like HTTP/2, and reports whether to go on reading it.
func startHTTP2(c *conn) bool {
	const preface = http2.ClientPreface
	if start, err := c.peek(len(preface)); err != nil || string(start[:len(preface)]) != preface {
		c.hangUp()
		return false
	}
	_, _ = c.in.Discard(len(preface)) // it is in the buffer
	h := &http2Conn{conn: c, decoder: hpack.NewDecoder(defaultTable, func(hpack.HeaderField) {}), streams: map[uint32]*stream{}, ended: time.Now(), window: defaultWindow, streamWindow: defaultWindow}
	h.out.conn, h.widened.L, h.eased.L = c, &h.mu, &h.mu
	c.http2.Store(h)
	// With no table, a quiet connection keeps nothing of its headers, and each request carries its token as in HTTP/1.
	_ = h.out.write(func(f *frames) error { // a failure ends the reading too
		return errors.Join(f.WriteSettings(
			http2.Setting{ID: http2.SettingHeaderTableSize}, http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: MaxHeaderBytes},
			http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: maxStreams}, http2.Setting{ID: http2.SettingInitialWindowSize, Val: firstWindow},
		), f.WriteWindowUpdate(0, connectionWindow-defaultWindow))
	})
	return true
}

// frameReader is a Framer that any connection can borrow, since it keeps nothing from one whole frame or block of headers to the next.
type frameReader struct {
	*bufio.Reader
	framer    *http2.Framer
	tableless *hpack.Decoder
}

var frameReaders = sync.Pool{New: func() any {
	r := &frameReader{tableless: hpack.NewDecoder(0, nil)}
	r.framer = http2.NewFramer(nil, r)
	r.framer.MaxHeaderListSize = MaxHeaderBytes
	r.framer.SetReuseFrames()
	return r
}}

func (h *http2Conn) next() bool {
	err := h.awaitFrame()
	if h.conn.socket.await(longAgo); err == nil {
		err = h.readFrame()
	}
	if err == nil {
		return true
	}
	h.conn.release()
	h.conn.early = nil
	if code, ok := errors.AsType[http2.ConnectionError](err); ok {
		h.goAway(http2.ErrCode(code))
		h.abort()
		h.conn.closeGently()
	} else {
		h.conn.cut()
	}
	return false
}

// awaitFrame waits until the buffer has a whole frame, with any that continue its headers.
func (h *http2Conn) awaitFrame() error {
	h.conn.socket.awaitRest(time.Now().Add(uploadTime))
	for end, more := 0, true; more; {
		data, err := h.conn.peek(end + frameHeaderBytes)
		if err != nil {
			return err
		}
		length, kind, flags := int(binary.BigEndian.Uint32(data[end:])>>8), http2.FrameType(data[end+3]), http2.Flags(data[end+4])
		if end += frameHeaderBytes + length; length > maxFrame || end+frameHeaderBytes > largeBuffer {
			return http2.ConnectionError(http2.ErrCodeFrameSize)
		}
		if _, err := h.conn.peek(end); err != nil {
			return err
		}
		more = (kind == http2.FrameHeaders || kind == http2.FrameContinuation) && !flags.Has(http2.FlagHeadersEndHeaders)
	}
	return nil
}

var errProtocol = http2.ConnectionError(http2.ErrCodeProtocol)

func (h *http2Conn) readFrame() error {
	r := frameReaders.Get().(*frameReader)
	r.Reader = h.conn.in
	header, err := r.framer.ReadFrameHeader()
	if err != nil {
		return err
	}
	if h.greeted = h.greeted || header.Type == http2.FrameSettings; !h.greeted {
		return errProtocol
	}
	if h.settled && h.decoder != nil && h.emptiesTable(header) {
		if h.decoder = nil; h.tableBytes > 0 {
			h.conn.place.Grow(-h.tableBytes)
		}
	}
	r.framer.ReadMetaHeaders = cmp.Or(h.decoder, r.tableless)
	frame, err := r.framer.ReadFrameForHeader(header)
	if header.Type == http2.FrameHeaders && !h.countTable(header, frame) {
		return errNoRoom
	}
	if err == nil {
		err = h.handle(frame)
		r.Reader, r.framer.ReadMetaHeaders = nil, nil
		frameReaders.Put(r)
	}
	failure, ofStream := errors.AsType[http2.StreamError](err)
	if !ofStream {
		return err
	}
	if header.Type == http2.FrameHeaders && frame == nil && failure.Cause == nil { // its headers were not decoded, so the table is in doubt
		return errProtocol
	}
	h.mu.Lock()
	if header.Type == http2.FrameHeaders {
		h.lastID = max(h.lastID, header.StreamID)
	}
	s := h.streams[header.StreamID]
	h.mu.Unlock()
	if s != nil {
		s.fail(true)
	}
	return h.reset(header.StreamID, failure.Code)
}

func (h *http2Conn) reset(id uint32, code http2.ErrCode) error {
	h.ignore(id)
	return h.out.reset(id, code)
}

// ignore lets the caller go on sending a request that the server has ended.
func (h *http2Conn) ignore(id uint32) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.lastReset = max(h.lastReset, id)
}

// emptiesTable reports whether the frame whose payload comes next in the buffer begins by emptying the table of headers.
func (h *http2Conn) emptiesTable(header http2.FrameHeader) bool {
	block, _ := h.conn.in.Peek(int(header.Length)) // it is there already
	start := 0
	if header.Flags.Has(http2.FlagHeadersPadded) {
		start++
	}
	if header.Flags.Has(http2.FlagHeadersPriority) {
		start += 5
	}
	return header.Type == http2.FrameHeaders && start < len(block) && block[start] == emptyTable
}

// staticField is a block of headers that changes no table.
var staticField = []byte{0x82}

// countTable counts the connection as larger, once its table of headers may be, and reports whether there was room.
func (h *http2Conn) countTable(header http2.FrameHeader, frame http2.Frame) bool {
	if h.decoder == nil {
		return true
	}
	// A decoder keeps the buffer that it read last. After an error here, the frame has had one too.
	_, _ = h.decoder.Write(staticField)
	_ = h.decoder.Close()
	if f, ok := frame.(*http2.MetaHeadersFrame); ok && f != nil && !f.Truncated {
		for _, field := range f.Fields {
			h.fields += 1 + int(field.Size())/128
		}
	} else {
		h.fields = smallTable + 1
	}
	more := -h.tableBytes
	if h.fields > smallTable {
		more += fullTableBytes
	}
	if h.split = h.split || !header.Flags.Has(http2.FlagHeadersEndHeaders); h.split {
		more += splitFieldBytes
	}
	h.tableBytes += more
	return more == 0 || h.conn.place.Grow(more)
}

func (h *http2Conn) handle(frame http2.Frame) error {
	id := frame.Header().StreamID
	h.mu.Lock()
	s, unused := h.streams[id], id > h.lastID
	// A request may go on after the server has reset it, since the two may cross. After the caller's own end it may not (RFC 9113, 5.1).
	over := !unused && id > h.lastReset && (s == nil || s.complete || s.reset)
	h.mu.Unlock()
	if f, ok := frame.(interface{ StreamEnded() bool }); ok && f.StreamEnded() || frame.Header().Type == http2.FrameRSTStream {
		h.unfinished.ended(id)
	}
	switch f := frame.(type) {
	case *http2.SettingsFrame:
		return h.handleSettings(f)
	case *http2.PingFrame:
		if f.IsAck() {
			return nil
		}
		return h.out.write(func(out *frames) error { return out.WritePing(true, f.Data) })
	case *http2.MetaHeadersFrame:
		switch {
		case unused:
			return h.open(f)
		case over:
			return http2.ConnectionError(http2.ErrCodeStreamClosed)
		case s != nil:
			return s.receiveTrailers(f)
		}
	case *http2.PriorityFrame:
		if f.StreamDep == id {
			return errProtocol
		}
		return nil
	case *http2.DataFrame:
		if err := h.handleData(s, f); err != nil {
			return err
		} else if over {
			return http2.StreamError{StreamID: id, Code: http2.ErrCodeStreamClosed}
		}
	case *http2.WindowUpdateFrame:
		if id == 0 || s != nil {
			return h.widen(s, f.Increment)
		}
	case *http2.RSTStreamFrame:
		if s != nil {
			s.fail(true)
		}
	case *http2.PushPromiseFrame:
		return errProtocol
	default:
		return nil
	}
	if unused {
		return errProtocol
	}
	return nil
}

func (h *http2Conn) handleData(s *stream, f *http2.DataFrame) error {
	if h.received += f.Length; h.received > connectionWindow/2 {
		if err := h.out.widen(0, h.received); err != nil {
			return err
		}
		h.received = 0
	}
	if s == nil {
		return nil
	}
	return s.receive(f.Data(), int(f.Length), f.StreamEnded())
}

func (h *http2Conn) handleSettings(f *http2.SettingsFrame) error {
	if f.IsAck() {
		h.settled = true
		return nil
	}
	h.mu.Lock()
	was, resized := h.streamWindow, false
	err := f.ForeachSetting(func(s http2.Setting) error {
		if resized = resized || s.ID == http2.SettingHeaderTableSize; s.ID == http2.SettingInitialWindowSize {
			h.streamWindow = int64(s.Val)
		}
		return s.Valid()
	})
	if h.streamWindow > was {
		for _, s := range h.streams {
			s.changed.Broadcast()
		}
	}
	h.mu.Unlock()
	if err != nil {
		return err
	}
	return h.out.write(func(out *frames) error {
		h.out.resized = h.out.resized || resized
		return out.WriteSettingsAck()
	})
}

// widen adds to a stream's window, or with nil to the connection's.
func (h *http2Conn) widen(s *stream, by uint32) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if s == nil {
		h.widenings++
		if h.window += int64(by); h.window > math.MaxInt32 {
			return http2.ConnectionError(http2.ErrCodeFlowControl)
		}
	} else if s.credit += int64(by); h.streamWindow+s.credit > math.MaxInt32 {
		return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeFlowControl}
	}
	if h.widened.Signal(); s != nil {
		s.changed.Broadcast()
	}
	return nil
}

// open starts a call, once the connection may have another that is not covered.
func (h *http2Conn) open(f *http2.MetaHeadersFrame) error {
	if f.StreamID%2 == 0 || f.Priority.StreamDep == f.StreamID {
		return errProtocol
	}
	s, err := newStream(h, f)
	if err != nil {
		return err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.streams) >= maxStreams {
		return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeRefusedStream}
	}
	for !h.closed && !h.retired && h.uncovered > 0 && (h.uncovered == mostUncovered || !h.conn.server.lent.Take(uncoveredBytes)) {
		h.awaitEase()
	}
	if h.closed || h.retired {
		return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeRefusedStream}
	}
	h.uncovered++
	h.streams[s.id], h.lastID = s, s.id
	h.mostStreams = max(h.mostStreams, len(h.streams))
	go s.run()
	return nil
}

// awaitEase has the reader wait for a call, in the middle of a frame. The caller holds the lock.
// The reader has its buffers already, so they are counted without asking, and other calls are lent that much less.
func (h *http2Conn) awaitEase() {
	const bytes = largeBuffer + maxFrame // its own, and the Framer's
	h.conn.server.blocked.Add(bytes)
	defer h.conn.server.blocked.Add(-bytes)
	h.eased.Wait()
}

// forget removes a stream. A map never shrinks, so one that is mostly empty is replaced. The caller holds the lock.
func (h *http2Conn) forget(s *stream) {
	const smallMap = 32
	if delete(h.streams, s.id); h.mostStreams > smallMap && len(h.streams) < h.mostStreams/8 {
		h.streams, h.mostStreams = maps.Collect(maps.All(h.streams)), len(h.streams)
	}
}

// goAway tells the caller which calls were started, and has no more started. It reports whether none is in progress.
func (h *http2Conn) goAway(code http2.ErrCode) (idle bool) {
	_ = h.out.write(func(f *frames) error { // it is being closed anyway
		h.mu.Lock()
		defer h.mu.Unlock()
		h.retired, idle = true, len(h.streams) == 0
		return f.WriteGoAway(h.lastID, code, nil)
	})
	return idle
}

func (h *http2Conn) retire() {
	if h.goAway(http2.ErrCodeNo) {
		h.conn.closeGently()
	}
}

func (h *http2Conn) hangUp() { h.conn.cut() }

func (h *http2Conn) abort() {
	h.mu.Lock()
	h.closed = true
	streams := slices.Collect(maps.Values(h.streams))
	h.eased.Signal()
	h.mu.Unlock()
	for _, s := range streams {
		s.fail(true)
	}
}

func (h *http2Conn) idleSince() time.Time {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.streams) > 0 {
		return time.Now()
	}
	return h.ended
}
