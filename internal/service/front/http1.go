package front

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
)

const (
	// watchAfter is how long a call runs before another goroutine watches for its caller to leave. Most are over by then.
	watchAfter = 25 * time.Millisecond
	// maxDiscard is how much of an unread request is skipped to keep its connection.
	maxDiscard = 256 << 10
	// slackBytes of dropped headers, or of input that waits, fit in what a connection and its call count as.
	slackBytes = 1 << 10
)

// http1 is a connection that speaks HTTP/1, and the wire of its one call. The call runs on the goroutine that has read its headers.
type http1 struct {
	conn *conn
	// turn is held from a request's first byte until its call has ended.
	turn chan struct{}

	// These belong to the call. body is nil once it has been read.
	body                      io.Reader
	invites, chunked, closing bool

	mu    sync.Mutex
	call  *Call
	ended time.Time
	// watcher starts another reader, if the reading is still on offer.
	watcher *time.Timer
	onOffer bool
	retired bool
}

func (h *http1) next() bool {
	c := h.conn
	if !h.awaitTurn() || h.closing {
		return h.refuse(0)
	}
	c.socket.interrupted.Store(false)
	c.socket.awaitRest(time.Now().Add(headerTimeout))
	head, status := h.awaitHeaders()
	if head == nil {
		return h.refuse(status)
	}
	if h.watcher == nil && bytes.HasPrefix([]byte(http2.ClientPreface), head) {
		<-h.turn
		return startHTTP2(c)
	}
	r, err := http.ReadRequest(c.in)
	if err != nil || !wellFormed(r) {
		return h.refuse(http.StatusBadRequest)
	}
	call := new(Call)
	h.body, h.invites, h.closing = r.Body, expectsContinue(r.Header["Expect"]...) && r.ProtoMinor > 0, r.Close || r.ProtoMinor == 0
	delete(r.Header, "Expect")
	if r.Trailer = nil; len(head) > slackBytes { // all values share one array, which keeps those of the deleted headers
		r.Header = r.Header.Clone()
	}
	call.begin(c, h, r)
	h.mu.Lock()
	h.call = call
	retired := h.retired
	h.mu.Unlock()
	if retired {
		return h.refuse(0)
	}
	if c.socket.await(longAgo); h.body == http.NoBody {
		h.offerReading()
	}
	return !call.run() && !call.handedOver
}

// awaitTurn waits for the call before this one to end, which a feed may never do. It reports whether there was room to keep the input meanwhile.
func (h *http1) awaitTurn() (kept bool) {
	c, bytes := h.conn, int64(cap(h.conn.early))
	switch {
	case bytes <= slackBytes || len(h.turn) == 0:
		kept = true
	case c.place.Grow(bytes):
		defer c.place.Grow(-bytes)
		kept = true
	default:
		c.early = nil
	}
	h.turn <- struct{}{}
	return kept
}

// awaitHeaders gives a request's headers once they are all in the buffer, or else the status to refuse it with.
func (h *http1) awaitHeaders() (head []byte, status int) {
	for end, lines, seen, blank := 0, 0, 0, 0; ; {
		data, err := h.conn.peek(seen + 1)
		if err != nil {
			return nil, 0
		}
		if blank++; blank <= 4 && (data[0] == '\r' || data[0] == '\n') { // some clients end a body with a line break
			_, _ = h.conn.in.Discard(1) // it is in the buffer
			continue
		}
		data = data[:min(len(data), MaxHeaderBytes)]
		for line := range bytes.Lines(data[end:]) {
			if line[len(line)-1] != '\n' || lines > maxHeaderFields+1 {
				break
			}
			if end, lines = end+len(line), lines+1; string(line) == "\r\n" || string(line) == "\n" {
				return data[:end], 0
			}
		}
		if seen = len(data); seen == MaxHeaderBytes || lines > maxHeaderFields+1 {
			return nil, http.StatusRequestHeaderFieldsTooLarge
		}
	}
}

// wellFormed makes the checks that http.ReadRequest leaves to a server.
func wellFormed(r *http.Request) bool {
	for name := range r.Header {
		if !httpguts.ValidHeaderFieldName(name) {
			return false
		}
	}
	return r.ProtoMajor == 1 && (r.Host != "" || r.ProtoMinor == 0) && httpguts.ValidHostHeader(r.Host) && len(r.Trailer) <= maxHeaderFields
}

// refuse ends the connection, with an answer unless status is 0.
func (h *http1) refuse(status int) bool {
	c := h.conn
	if c.socket.await(longAgo); status != 0 {
		_, _ = fmt.Fprintf(c.stream, "HTTP/1.1 %d %s\r\nConnection: close\r\nContent-Length: 0\r\n\r\n", status, http.StatusText(status)) // it is closed next
	}
	c.release()
	c.early = nil
	c.closeGently()
	return false
}

// offerReading follows the end of a request, after which the call needs the connection only for writing.
func (h *http1) offerReading() {
	h.body, h.call.request.Trailer = nil, nil // no handler reads trailers, and there can be thousands
	h.conn.socket.await(longAgo)
	h.conn.release()
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.onOffer = true; h.watcher == nil {
		h.watcher = time.AfterFunc(watchAfter, h.park)
	} else {
		h.watcher.Reset(watchAfter)
	}
}

// park has a new goroutine read the connection, if that is still on offer.
func (h *http1) park() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.onOffer {
		return
	}
	if h.onOffer, h.call.handedOver = false, true; h.conn.hasInput() {
		go h.conn.serve()
	} else {
		go h.conn.rest()
	}
}

func (h *http1) read(p []byte, deadline time.Time) (int, error) {
	if h.body == nil {
		return 0, io.EOF
	}
	if h.invites {
		h.invites = false
		if _, err := io.WriteString(h.conn.stream, "HTTP/1.1 100 Continue\r\n\r\n"); err != nil {
			return 0, err
		}
	}
	h.conn.socket.awaitRest(deadline)
	n, err := h.body.Read(p)
	if errors.Is(err, io.EOF) {
		h.offerReading()
	} else if err != nil {
		h.closing = true
	}
	return n, err
}

func (h *http1) send(body []byte, first, last bool) error {
	out := buffers.Get().(*bytes.Buffer)
	defer recycle(out)
	field := func(name, value string) {
		out.Write(append(append(append(append(out.AvailableBuffer(), name...), ": "...), value...), "\r\n"...))
	}
	call := h.call
	if first {
		length := call.measure(body, last)
		h.chunked = length == "" && call.hasBody() && call.request.ProtoMinor > 0
		out.Write(strconv.AppendInt(append(out.AvailableBuffer(), "HTTP/1.1 "...), int64(call.status), 10))
		out.WriteString(" " + http.StatusText(call.status) + "\r\n")
		if call.headers(body, length, field); h.chunked {
			field("Transfer-Encoding", "chunked")
		}
		if h.closing = !h.mayStayOpen(); h.closing {
			field("Connection", "close")
		}
		out.WriteString("\r\n")
	}
	if h.chunked && len(body) > 0 {
		fmt.Fprintf(out, "%x\r\n", len(body))
	}
	if len(body) <= smallBuffer {
		out.Write(body)
	} else if _, err := out.WriteTo(h.conn.stream); err != nil {
		return err
	} else if _, err := h.conn.stream.Write(body); err != nil {
		return err
	}
	if h.chunked && len(body) > 0 {
		out.WriteString("\r\n")
	}
	if h.chunked && last {
		out.WriteString("0\r\n")
		for name, value := range call.fields(true) {
			field(name, value)
		}
		out.WriteString("\r\n")
	}
	_, err := out.WriteTo(h.conn.stream)
	return err
}

// mayStayOpen skips what is left of a short request, and reports whether another may follow.
func (h *http1) mayStayOpen() bool {
	if h.closing || h.invites && h.body != nil || h.conn.server.stopping.Load() || h.call.header.Get("Connection") == "close" {
		return false
	}
	if h.body != nil {
		_, _ = io.CopyN(io.Discard, (*body)(h.call), maxDiscard) // body says how that went
	}
	return h.body == nil
}

func (*http1) cover() {}

func (h *http1) interrupt(call *Call, abort bool) {
	h.mu.Lock()
	current := h.call == call
	if current {
		h.conn.socket.interrupted.Store(true)
		_ = h.conn.socket.SetReadDeadline(longAgo) // it fails only once the connection has closed
	}
	h.mu.Unlock()
	if current && abort {
		h.conn.cut()
	}
}

func (h *http1) end(broken bool) {
	h.mu.Lock()
	if h.onOffer {
		h.watcher.Stop()
	}
	h.closing = h.closing || h.retired || broken
	h.call, h.ended, h.onOffer = nil, time.Now(), false
	h.mu.Unlock()
	switch {
	case broken:
		h.conn.cut()
	case h.closing:
		h.conn.closeGently()
	}
	<-h.turn
}

func (h *http1) idleSince() time.Time {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.call != nil {
		return time.Now()
	}
	return h.ended
}

// hangUp lets the call answer, since its caller may have closed only the sending half.
func (h *http1) hangUp() {
	h.endWith((*Call).onEndOfInput)
	h.turn <- struct{}{}
	h.conn.cut()
}

func (h *http1) retire() {
	h.mu.Lock()
	idle := h.call == nil
	h.retired = true
	h.mu.Unlock()
	if idle {
		h.conn.cut()
	}
}

func (h *http1) abort() { h.endWith((*Call).Cancel) }

// endWith takes no more calls, and tells the one in progress.
func (h *http1) endWith(tell func(*Call)) {
	h.mu.Lock()
	call := h.call
	h.retired = true
	h.mu.Unlock()
	if call != nil {
		tell(call)
	}
}
