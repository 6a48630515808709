package front

import (
	"net"
	"sync"
	"sync/atomic"

	"golang.org/x/net/http2"
)

// A stream is uncovered from its first frame until its handler has found memory for it, or until it has ended.
const (
	// OwnStreams may be uncovered on any connection: one that has the connection's turn, and one that is arriving.
	OwnStreams = 2
	// SharedStreams more are lent among all connections, up to mostUncovered on one, so that a burst is not read one call at a time.
	SharedStreams, mostUncovered = 256, 32
	// UncoveredData is how much of its body an uncovered stream may have.
	UncoveredData = 4 << 10
	// framesPerWrite may be read while one write is under way. Some, such as pings, each queue a reply that nothing else bounds.
	// One write holds 240 of those replies, so they can't pile up.
	// A write's goroutine may wait long for a core before it gets here, so as many pings may be unanswered at any time.
	framesPerWrite = 128
)

// streams follows the calls of an HTTP/2 connection by their frames.
type streams struct {
	conn net.Conn
	in   inbound  // only the reader uses it
	out  outbound // only the writer uses it
	lent *atomic.Int64
	// changed wakes the reader, and turn has a place for the one uncovered call that may have a body in its answer.
	changed, turn chan struct{}

	mu        sync.Mutex
	open      map[uint32]*Call
	uncovered int
	// writing says that a write is under way, during which framesRead have been read.
	writing    bool
	framesRead int
	// pings counts those whose replies have yet to be written.
	pings int
	// leaving says that net/http has sent GOAWAY, after which it ignores new streams.
	leaving, closed bool
}

func newStreams(conn net.Conn, lent *atomic.Int64) *streams {
	return &streams{conn: conn, lent: lent, changed: make(chan struct{}, 1), turn: make(chan struct{}, 1), open: map[uint32]*Call{}}
}

// admit waits until a frame may be read, and reports whether it opens a stream.
func (s *streams) admit(frame http2.FrameHeader) (opens bool, _ error) {
	s.mu.Lock()
	opens = frame.Type == http2.FrameHeaders && s.open[frame.StreamID] == nil
	for !s.closed && !s.take(frame) {
		s.mu.Unlock()
		<-s.changed
		s.mu.Lock()
	}
	call := s.open[frame.StreamID]
	if s.framesRead++; s.closed {
		s.mu.Unlock()
		return false, net.ErrClosed
	}
	if call != nil && frame.Type == http2.FrameRSTStream {
		call.end()
	}
	s.unlock(call)
	return opens, nil
}

// take counts a frame against its bounds, if it is within them. The caller holds the lock.
func (s *streams) take(frame http2.FrameHeader) bool {
	switch call := s.open[frame.StreamID]; {
	case s.writing && s.framesRead >= framesPerWrite:
		return false
	case frame.Type == http2.FramePing && !frame.Flags.Has(http2.FlagPingAck):
		if s.pings >= framesPerWrite {
			return false
		}
		s.pings++
	case frame.Type == http2.FrameHeaders && call == nil && !s.leaving:
		if s.uncovered >= OwnStreams && (s.uncovered >= mostUncovered || !s.borrow()) {
			return false
		}
		s.uncovered++
		s.open[frame.StreamID] = &Call{streams: s, id: frame.StreamID}
	case call == nil || call.covered:
	case frame.Type == http2.FrameRSTStream: // its goroutine may not have started yet, and would be counted nowhere
		return call.claimed || call.answered || s.leaving
	case frame.Type == http2.FrameData:
		if call.data+int(frame.Length) > UncoveredData && (!s.leaving || call.claimed || call.answered) {
			return false
		}
		call.data += int(frame.Length)
	}
	return true
}

func (s *streams) borrow() bool {
	if s.lent.Add(1) > SharedStreams {
		s.lent.Add(-1)
		return false
	}
	return true
}

// sent takes note of a frame that net/http is writing.
func (s *streams) sent(frame http2.FrameHeader) {
	s.mu.Lock()
	call := s.open[frame.StreamID]
	switch {
	case frame.Type == http2.FrameGoAway:
		s.leaving = true
	case frame.Type == http2.FramePing && frame.Flags.Has(http2.FlagPingAck):
		s.pings--
	case call == nil:
	case frame.Type == http2.FrameRSTStream:
		call.end()
	case frame.Type == http2.FrameHeaders, frame.Type == http2.FrameData:
		if call.answered = true; frame.Flags.Has(http2.FlagDataEndStream) { // both kinds have that flag in one place
			call.end()
		}
	}
	s.unlock(call)
}

func (s *streams) setWriting(on bool) {
	s.mu.Lock()
	s.writing, s.framesRead = on, 0
	s.unlock(nil)
}

func (s *streams) close() {
	s.mu.Lock()
	calls := s.open
	s.open, s.closed = nil, true
	s.unlock(nil)
	for _, call := range calls {
		s.mu.Lock()
		call.end()
		s.unlock(call)
	}
}

// unlock wakes the reader. If call has ended and no handler has it, it gives back all that the call took.
func (s *streams) unlock(call *Call) {
	var release func()
	if call != nil && call.ended && (!call.claimed || call.returned) {
		call.cover()
		if call.hasTurn {
			<-s.turn
		}
		release, call.release, call.hasTurn = call.release, nil, false
	}
	s.mu.Unlock()
	select {
	case s.changed <- struct{}{}:
	default:
	}
	if release != nil {
		release()
	}
}
