package front

import (
	"bytes"
	"encoding/binary"
	"time"

	"golang.org/x/net/http2"
)

// What net/http and crypto/tls keep for a connection, in bytes. flood's tests measure them.
const (
	// LeastBytes is any connection's goroutine and buffers. HTTP/2 adds http2Bytes, which has room for a full table of headers.
	LeastBytes, http2Bytes = 24 << 10, 32 << 10
	// TLS adds tlsBytes, and grownTLSBytes more during its handshake and once it has had a large record.
	tlsBytes, grownTLSBytes = 10 << 10, 80 << 10
	// SecureBytes is the sum of those for a quiet connection of a browser or of gRPC.
	SecureBytes = LeastBytes + http2Bytes + tlsBytes
	// streamBytes is an HTTP/2 request with the longest headers and ownUnread of its body.
	streamBytes, ownUnread = 96 << 10, 2 * maxFrame
	// pastStreamBytes is what stays in maps and pools for each stream, of the most that were open at once.
	pastStreamBytes = 512
	// lineBytes is a line of an HTTP/1 request's headers, beyond two copies of its text.
	lineBytes = 112
	// step is how finely buffers are counted. The first step is within LeastBytes.
	step = 4 << 10
)

// tally follows what passes on a connection just far enough to say how much net/http may be keeping for it.
// It neither changes nor judges a byte, so input that misleads it can only make the count wrong.
type tally struct {
	// greeted is how much of HTTP/2's preface the connection has begun with, or -1 once it is known to be HTTP/1.
	greeted int
	// running counts the handlers, and covered those that have found memory for their calls.
	running, covered int

	// text and lines are of the HTTP/1 headers that are being read. lastLines are those of the last read, which may be the next request's,
	// and are then carried. pastHeaders lasts from the end of a request's headers until net/http is done with it.
	text, lines, lastLines, carried int
	pastHeaders                     bool

	in, out frames
	// open has the streams that neither side has ended, and mostOpen is the most that it has had.
	open     map[uint32]struct{}
	mostOpen int
	newest   uint32
	// unread is the bytes of requests that no handler has taken, and window what the caller allows of answers, beyond the first 64 KiB.
	unread, window int64
	// widenedAt is when the caller last added to window.
	widenedAt time.Time
}

func (t *tally) isHTTP2() bool { return t.greeted == len(http2.ClientPreface) }

// mayRead keeps a read within one frame's header or payload, so that net/http has seen all that came before.
func (t *tally) mayRead(most int) int {
	switch {
	case t.isHTTP2():
		return min(most, t.in.untilNext())
	case t.greeted >= 0:
		return min(most, len(http2.ClientPreface)-t.greeted)
	}
	return most
}

// received counts what was read, and gives the frame whose header that completes, if any.
func (t *tally) received(p []byte) (begun *http2.FrameHeader) {
	switch {
	case t.isHTTP2():
		t.in.follow(p, func(h *http2.FrameHeader) { begun = h; t.receivedFrame(h) }, func(by int64) { t.window, t.widenedAt = t.window+by, time.Now() })
	case t.greeted >= 0 && string(p) == http2.ClientPreface[t.greeted:t.greeted+len(p)]:
		t.greeted += len(p)
	default:
		t.receivedText(p)
	}
	return begun
}

func (t *tally) receivedText(p []byte) {
	const shortest = len("a:\n")
	buffered := p[max(len(p)-step, 0):]
	lines := min(bytes.Count(buffered, []byte{'\n'}), len(buffered)/shortest+1)
	if t.greeted = -1; !t.pastHeaders {
		t.text, t.lines = min(t.text+len(p), MaxHeaderBytes+step), t.lines+lines
	}
	if len(p) > 1 || !t.pastHeaders { // net/http watches for a caller to leave by reading one byte, beyond those that it has buffered
		t.lastLines = lines
	}
}

// awaitsText reports whether a read is for an HTTP/1 request's headers, some of which may have come with the request before.
func (t *tally) awaitsText() bool { return !t.isHTTP2() && !t.pastHeaders }

// hasTooManyHeaders is asked before a read. If net/http wants more of a request's headers, all that it has read of them was headers.
func (t *tally) hasTooManyHeaders() bool { return !t.pastHeaders && t.lines > 2*maxHeaderFields }

func (t *tally) receivedFrame(h *http2.FrameHeader) {
	switch {
	case h.Type == http2.FrameHeaders && h.StreamID > t.newest:
		if t.open == nil {
			t.open = map[uint32]struct{}{}
		}
		t.open[h.StreamID], t.newest = struct{}{}, h.StreamID
		t.mostOpen = max(t.mostOpen, len(t.open))
	case h.Type == http2.FrameData:
		t.unread += int64(h.Length)
	case h.Type == http2.FrameRSTStream:
		delete(t.open, h.StreamID)
	}
}

// sent counts what is written on an HTTP/2 connection. net/http widens the connection's window by all that it no longer keeps.
func (t *tally) sent(p []byte) {
	t.out.follow(p, func(h *http2.FrameHeader) {
		if h.Type == http2.FrameData {
			t.window -= int64(h.Length)
		}
		if h.Type == http2.FrameRSTStream || (h.Type == http2.FrameData || h.Type == http2.FrameHeaders) && h.Flags.Has(http2.FlagDataEndStream) {
			delete(t.open, h.StreamID)
		}
	}, func(by int64) { t.unread = max(t.unread-by, 0) })
}

// withinHeaders reports whether an HTTP/2 request's headers have begun and not ended. Nothing else may come meanwhile.
func (t *tally) withinHeaders() bool {
	h := &t.in.header // of the frame under way, or else of the one before
	ended := t.in.seen < frameHeaderBytes && h.Flags.Has(http2.FlagHeadersEndHeaders)
	return (h.Type == http2.FrameHeaders || h.Type == http2.FrameContinuation) && !ended
}

// isPartOfRequest reports whether a frame is one that streamBytes or unread counts.
func (t *tally) isPartOfRequest(h *http2.FrameHeader) bool {
	_, open := t.open[h.StreamID]
	return open && (h.Type == http2.FrameHeaders || h.Type == http2.FrameContinuation || h.Type == http2.FrameData)
}

// uncovered counts the requests that no handler has found memory for. A handler can outlast its stream, and a stream its handler.
func (t *tally) uncovered() int { return max(len(t.open), t.running) - t.covered }

// windowShut reports whether the caller has left no room for any answer on an HTTP/2 connection, and has long given none.
func (t *tally) windowShut() bool {
	return t.window+1<<16-1 <= 0 && time.Since(t.widenedAt) >= DownloadStall
}

// bytes gives what the connection needs beyond LeastBytes and TLS: to take one request at a time, and for what it has read ahead.
func (t *tally) bytes() (own, ahead int64) {
	if !t.isHTTP2() {
		if t.covered > 0 { // its call pays for the headers
			return 0, 0
		}
		return int64((2*t.text + lineBytes*(t.carried+t.lines)) / step * step), 0
	}
	// A field that is split between frames takes a second buffer, and a buffer grows by doubling.
	own = http2Bytes + int64(3*min(t.in.largest, maxFrame)+2*t.out.largest+pastStreamBytes*uint32(t.mostOpen))/step*step
	if t.uncovered() > 0 || t.unread >= step { // net/http waits for a step of data before it widens a window
		own += streamBytes
	}
	return own, int64(max(t.uncovered()-1, 0))*streamBytes + max(t.unread-ownUnread, 0)
}

const frameHeaderBytes = 9

// frames finds the frames in one direction of a connection, by the lengths in their headers (RFC 9113, 4.1).
type frames struct {
	header http2.FrameHeader
	// start has the header as far as it has come, and then the number that a WINDOW_UPDATE carries.
	start         [frameHeaderBytes + 4]byte
	seen, largest uint32
}

func (f *frames) untilNext() int {
	if f.seen < frameHeaderBytes {
		return int(frameHeaderBytes - f.seen)
	}
	return int(frameHeaderBytes + f.header.Length - f.seen)
}

// follow tells of each frame that begins in p, and of each widening of the connection's window.
func (f *frames) follow(p []byte, begun func(*http2.FrameHeader), widened func(by int64)) {
	for len(p) > 0 {
		n := min(len(p), f.untilNext())
		copy(f.start[min(int(f.seen), len(f.start)):], p[:n])
		if p, f.seen = p[n:], f.seen+uint32(n); f.seen == frameHeaderBytes {
			f.header = http2.FrameHeader{
				Length: binary.BigEndian.Uint32(f.start[:]) >> 8, Type: http2.FrameType(f.start[3]), Flags: http2.Flags(f.start[4]), StreamID: uint31(f.start[5:]),
			}
			f.largest = max(f.largest, f.header.Length)
			begun(&f.header)
		}
		if f.untilNext() == 0 {
			if f.seen = 0; f.header.Type == http2.FrameWindowUpdate && f.header.StreamID == 0 {
				widened(int64(uint31(f.start[frameHeaderBytes:])))
			}
		}
	}
}

func uint31(b []byte) uint32 { return binary.BigEndian.Uint32(b) &^ (1 << 31) }
