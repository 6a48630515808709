package front

import (
	"cmp"
	"container/list"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/net/http2"
)

var (
	errStreamEnded = errors.New("the caller has ended the call")
	// errDeaf ends all of a connection's calls, which would otherwise each wait as long in turn.
	errDeaf = fmt.Errorf("the caller takes no answer on its connection: %w", os.ErrDeadlineExceeded)
)

// stream is the wire of one call on an HTTP/2 connection.
type stream struct {
	Call
	h  *http2Conn
	id uint32
	// invites says that the caller waits to be told to send its body.
	invites bool
	// lag is its place among the laggards, from when it reads its body without being covered.
	lag *list.Element

	// The rest is guarded by the connection's lock. unread has the parts of the body that wait for the handler.
	unread            [][]byte
	waiting, borrowed int
	// left is what has yet to come of a stated length, or -1. mayReceive is the window that the caller has.
	left       int64
	mayReceive int
	// credit is the window for the answer, beyond the connection's streamWindow. blocked says that the answer waits for the connection's window.
	credit  int64
	blocked bool
	// The request is complete once all of it has come. reset says that either side has sent RST_STREAM, and counted that the call was once covered.
	complete, failed, reset, counted bool
	changed                          sync.Cond
}

func newStream(h *http2Conn, f *http2.MetaHeadersFrame) (*stream, error) {
	s := &stream{h: h, id: f.StreamID, left: -1, mayReceive: firstWindow, complete: f.StreamEnded()}
	s.changed.L = &h.mu
	r := &http.Request{Method: f.PseudoValue("method"), RequestURI: f.PseudoValue("path"), Proto: "HTTP/2.0", ProtoMajor: 2, Header: http.Header{}}
	if s.begin(h.conn, s, r); f.Truncated || len(f.RegularFields()) > maxHeaderFields {
		s.status = http.StatusRequestHeaderFieldsTooLarge
		return s, nil
	}
	var err error
	r.URL, err = url.ParseRequestURI(r.RequestURI)
	sound := err == nil && r.Method != "" && f.PseudoValue("scheme") != "" && f.PseudoValue("protocol") == ""
	values := make([]string, len(f.RegularFields()))
	for i, field := range f.RegularFields() {
		name := http.CanonicalHeaderKey(field.Name)
		if name == "Expect" {
			s.invites = s.invites || !s.complete && expectsContinue(field.Value)
			continue
		}
		earlier, repeated := r.Header[name]
		if !repeated {
			earlier = values[i : i : i+1]
		}
		r.Header[name] = append(earlier, field.Value)
		sound = sound && !ofConnection(name) && (name != "Te" || field.Value == "trailers")
	}
	for _, text := range r.Header["Content-Length"] {
		length, err := strconv.ParseUint(text, 10, 63)
		sound = sound && err == nil && (s.left < 0 || s.left == int64(length)) && (length == 0 || !s.complete)
		s.left = int64(length)
	}
	if !sound {
		return nil, s.errorOf(http2.ErrCodeProtocol)
	}
	if r.Host = cmp.Or(f.PseudoValue("authority"), r.Header.Get("Host")); !s.complete {
		r.ContentLength = s.left
	}
	return s, nil
}

func (s *stream) errorOf(code http2.ErrCode) error {
	return http2.StreamError{StreamID: s.id, Code: code}
}

func (s *stream) receiveTrailers(f *http2.MetaHeadersFrame) error {
	if !f.StreamEnded() || len(f.PseudoFields()) > 0 {
		return s.errorOf(http2.ErrCodeProtocol)
	}
	return s.receive(nil, 0, true)
}

// receive keeps part of the body for the handler. If that has no room, it waits for the handler, and so does the whole connection.
func (s *stream) receive(data []byte, padded int, last bool) error {
	h := s.h
	h.mu.Lock()
	defer h.mu.Unlock()
	switch s.mayReceive -= padded; {
	case s.failed:
		return nil
	case s.complete:
		return s.errorOf(http2.ErrCodeStreamClosed)
	case s.mayReceive < 0:
		return s.errorOf(http2.ErrCodeFlowControl)
	case s.left >= 0:
		if s.left -= int64(len(data)); s.left < 0 || last && s.left > 0 {
			return s.errorOf(http2.ErrCodeProtocol)
		}
	}
	for len(data) > 0 && !s.failed {
		n := s.roomFor(len(data))
		if tail := len(s.unread) - 1; tail >= 0 && len(s.unread[tail])+n <= ownUnread { // tiny frames would otherwise take many times their size
			s.unread[tail] = append(s.unread[tail], data[:n]...)
		} else if n > 0 {
			s.unread = append(s.unread, slices.Clone(data[:n]))
		}
		if s.waiting, data = s.waiting+n, data[n:]; len(data) > 0 {
			s.changed.Broadcast()
			h.awaitEase()
		}
	}
	s.complete = last && len(data) == 0
	s.changed.Broadcast()
	return nil
}

// roomFor says how many more of n bytes may wait for the handler.
func (s *stream) roomFor(n int) int {
	h, lacking := s.h, s.waiting+n-ownUnread-s.borrowed
	if lacking > 0 && h.borrowed+lacking <= mostUnread && h.conn.server.unread.Take(int64(lacking)) {
		s.borrowed, h.borrowed = s.borrowed+lacking, h.borrowed+lacking
	}
	return min(n, ownUnread+s.borrowed-s.waiting)
}

// consumed gives back the room of n bytes that waited.
func (s *stream) consumed(n int) {
	if back := min(n, s.borrowed); back > 0 {
		s.borrowed, s.h.borrowed = s.borrowed-back, s.h.borrowed-back
		s.h.conn.server.unread.Add(-int64(back))
	}
	s.waiting -= n
	s.h.eased.Signal()
}

func (s *stream) read(p []byte, deadline time.Time) (n int, err error) {
	h := s.h
	if !s.covered && s.lag == nil { // the socket can't tell, since it is between two frames
		s.lag = h.conn.server.laggards.add(h.conn)
	}
	if s.invites {
		s.invites = false
		_ = h.out.write(func(f *frames) error { // a failure ends the stream
			f.field(":status", "100")
			return f.writeFields(s.id, false)
		})
	}
	h.mu.Lock()
	err = s.await(&s.changed, min(time.Until(deadline), uploadStall), func() bool { return s.waiting > 0 || s.complete || s.why.Load() != nil })
	if why := s.why.Load(); why != nil {
		err = *why
	}
	for err == nil && n < len(p) && len(s.unread) > 0 {
		copied := copy(p[n:], s.unread[0])
		if n, s.unread[0] = n+copied, s.unread[0][copied:]; len(s.unread[0]) == 0 {
			s.unread[0], s.unread = nil, s.unread[1:]
		}
	}
	if s.consumed(n); err == nil && s.complete && s.waiting == 0 {
		err = io.EOF
	}
	more := 0
	if err == nil && !s.complete && s.mayReceive < fullWindow/2 && (s.received > ownUnread || s.mayReceive < firstWindow-ownUnread) {
		more, s.mayReceive = fullWindow-s.mayReceive, fullWindow
	}
	h.mu.Unlock()
	if more > 0 {
		err = h.out.widen(s.id, uint32(more))
	}
	return n, err
}

// await waits on a condition of the connection's lock until ready, unless the stream fails or limit passes first.
func (s *stream) await(cond *sync.Cond, limit time.Duration, ready func() bool) error {
	if !s.failed && !ready() {
		late := false
		defer time.AfterFunc(limit, func() {
			s.h.mu.Lock()
			defer s.h.mu.Unlock()
			late = true
			cond.Broadcast()
		}).Stop()
		for !s.failed && !ready() {
			if late {
				return os.ErrDeadlineExceeded
			}
			cond.Wait()
		}
	}
	if s.failed {
		return errStreamEnded
	}
	return nil
}

func (s *stream) send(body []byte, first, last bool) error {
	length := s.measure(body, last)
	for {
		n, err := s.takeWindow(len(body))
		switch {
		case errors.Is(err, errDeaf):
			s.h.conn.cut()
			return err
		case err != nil:
			return err
		case n > 0 || len(body) == 0 || s.covered:
		case first && last && s.status >= http.StatusBadRequest:
			body, length = nil, "0"
		default:
			return errNoRoom
		}
		ends := last && n == len(body)
		if err := s.h.out.send(func(f *frames) error { return s.frame(f, body[:n], length, first, ends) }, ends && s.covered); err != nil || n == len(body) {
			return err
		}
		body, first = body[n:], false
	}
}

// takeWindow says how much of a body may be sent now. A call that is not covered never waits, and gets a whole frame or nothing.
func (s *stream) takeWindow(bytes int) (int, error) {
	h, n := s.h, int64(min(bytes, maxFrame))
	h.mu.Lock()
	defer h.mu.Unlock()
	if n > 0 && s.covered {
		err := s.await(&s.changed, DownloadStall, func() bool { return h.streamWindow+s.credit > 0 })
		if s.blocked = true; err == nil {
			before := h.widenings
			if err = s.await(&h.widened, DownloadStall, func() bool { return h.window > 0 }); timedOut(err) && h.widenings == before {
				err = errDeaf
			}
		}
		if s.blocked = false; err != nil {
			return 0, err
		}
	}
	window := max(min(h.window, h.streamWindow+s.credit), 0)
	if s.failed {
		return 0, errStreamEnded
	} else if !s.covered && window < n {
		return 0, nil
	}
	if n = min(n, window); h.window > n {
		h.widened.Signal() // thousands may wait, so each wakes the next
	}
	h.window, s.credit = h.window-n, s.credit-n
	return int(n), nil
}

func (s *stream) frame(f *frames, body []byte, length string, first, last bool) (err error) {
	trails := false
	for range s.fields(true) {
		trails = last
	}
	if first {
		f.field(":status", strconv.Itoa(s.status))
		s.headers(body, length, f.field)
		err = f.writeFields(s.id, last && !trails && len(body) == 0)
	}
	if len(body) > 0 || last && !first && !trails {
		err = errors.Join(err, f.WriteData(s.id, last && !trails, body))
	}
	if trails {
		for name, value := range s.fields(true) {
			f.field(name, value)
		}
		err = errors.Join(err, f.writeFields(s.id, true))
	}
	return err
}

func (s *stream) cover() {
	h := s.h
	if s.lag != nil {
		h.conn.server.laggards.remove(s.lag)
		s.lag = nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if !s.counted {
		if s.counted, h.uncovered = true, h.uncovered-1; h.uncovered > 0 {
			h.conn.server.lent.Add(-uncoveredBytes)
		}
		h.eased.Signal()
	}
}

func (*stream) park() {}

func (s *stream) interrupt(_ *Call, abort bool) {
	if abort {
		s.fail(false)
		s.h.out.cutIfStuck()
		return
	}
	s.h.mu.Lock()
	defer s.h.mu.Unlock()
	s.changed.Broadcast()
}

// fail ends the stream's reading and writing, and its call's context.
func (s *stream) fail(reset bool) {
	h := s.h
	h.mu.Lock()
	s.failed, s.reset, s.unread = true, s.reset || reset, nil
	s.consumed(s.waiting)
	if s.changed.Broadcast(); s.blocked {
		h.widened.Broadcast()
	}
	h.mu.Unlock()
	s.Cancel()
}

func (s *stream) end(broken bool) {
	h := s.h
	s.fail(false)
	h.mu.Lock()
	complete, reset := s.complete, s.reset
	h.mu.Unlock()
	switch {
	case reset:
	case broken:
		_ = h.reset(s.id, http2.ErrCodeInternal) // a failure cuts the connection
	case !complete:
		h.resetSoon(s.id)
	}
	s.cover()
	h.mu.Lock()
	h.forget(s)
	h.ended = time.Now()
	done := h.retired && len(h.streams) == 0
	h.mu.Unlock()
	if done {
		h.conn.closeGently()
	}
}
