package front

import (
	"container/list"
	"errors"
	"net"
	"os"
	"sync/atomic"
	"time"
)

const (
	// crypto/tls keeps buffers as large as its largest record and message. They stay within tlsBytes until it takes in over smallRecord at once.
	smallRecord = 6 << 10
	// maxRecord is a full record. No more may come without giving a byte, which bounds a handshake too.
	maxRecord = 18 << 10
	// downloadChunk is how much a caller must take within DownloadStall.
	downloadChunk = 64 << 10
)

var (
	errLongRecord = errors.New("the TLS message is too long")
	errNoRoom     = errors.New("there is no room for the connection's buffers")
	// longAgo is a deadline that has passed.
	longAgo = time.Unix(1, 0)
)

func timedOut(err error) bool { return errors.Is(err, os.ErrDeadlineExceeded) }

// socket is a connection below TLS, where a wait that has timed out can go on. It sets all deadlines, and finds the laggards.
type socket struct {
	net.Conn
	owner *conn

	// These belong to whoever is reading. Reads must end by readBy. With midway, each must also end within uploadStall.
	readBy time.Time
	midway bool
	// The reader counts as a laggard from lagsAt, and then has the place lag.
	lagsAt time.Time
	lag    *list.Element
	// sealed is what TLS has read since it last gave anything, and grown says that its buffers count as large.
	sealed int
	grown  bool
	// computing says that the handshake has one of the server's places.
	computing bool

	// paid counts the covered calls that are running. Their slots pay for the connection's waits.
	paid atomic.Int32
	// interrupted ends the reading of an HTTP/1 body.
	interrupted atomic.Bool
}

// await lets the next reads wait for something new until a deadline.
func (s *socket) await(deadline time.Time) {
	if s.readBy, s.midway = deadline, false; s.lag != nil {
		s.owner.server.laggards.remove(s.lag)
		s.lag = nil
	}
}

// awaitRest lets the next reads wait for the rest of what has begun. It lasts until await is called.
func (s *socket) awaitRest(deadline time.Time) {
	if s.readBy = deadline; !s.midway {
		s.midway, s.lagsAt = true, time.Time{}
	}
}

func (s *socket) Read(p []byte) (n int, err error) {
	if err := s.limitTLS(len(p)); err != nil {
		return 0, err
	}
	defer s.pause()()
	for {
		deadline := s.nextDeadline()
		_ = s.SetReadDeadline(deadline) // it fails only once the connection has closed, and then so does the read
		if s.midway && s.interrupted.Load() {
			return 0, os.ErrDeadlineExceeded
		}
		n, err = s.Conn.Read(p)
		switch s.sealed += n; {
		case !timedOut(err):
			return n, err
		case time.Now().Before(deadline): // an interruption
		case deadline.Equal(s.lagsAt):
			s.lag = s.owner.server.laggards.add(s.owner)
		default:
			return n, err
		}
	}
}

func (s *socket) nextDeadline() time.Time {
	if !s.midway {
		return s.readBy
	}
	now := time.Now()
	if s.lag == nil && s.paid.Load() == 0 {
		if s.lagsAt.IsZero() {
			s.lagsAt = now.Add(lagAfter)
		}
		return s.lagsAt
	}
	return now.Add(min(s.readBy.Sub(now), uploadStall))
}

// limitTLS bounds and counts crypto/tls's buffers, of which so much is free for a read.
func (s *socket) limitTLS(free int) error {
	switch {
	case s.owner.server.TLS == nil:
	case s.sealed > maxRecord:
		return errLongRecord
	case !s.grown && max(s.sealed, free) > smallRecord:
		if s.grown = true; !s.owner.place.Grow(grownTLSBytes) {
			return errNoRoom
		}
	}
	return nil
}

// pause gives up the handshake's place while it waits for the caller.
func (s *socket) pause() (resume func()) {
	if !s.computing {
		return func() {}
	}
	places := s.owner.server.handshakes.computing
	<-places
	return func() { places <- struct{}{} }
}

func (s *socket) Write(p []byte) (int, error) {
	written, err := s.writeWithin(p, lagAfter)
	if !timedOut(err) {
		return written, err
	}
	defer s.pause()()
	if laggards := &s.owner.server.laggards; s.paid.Load() == 0 {
		defer laggards.remove(laggards.add(s.owner))
	}
	for {
		n, err := s.writeWithin(p[written:], DownloadStall)
		if timedOut(err) { // the kernel wakes a writer only once much of its buffer is free, but a new write takes any room
			var more int
			more, err = s.writeWithin(p[written+n:], lagAfter)
			n += more
		}
		if written += n; !timedOut(err) || n < downloadChunk {
			return written, err
		}
	}
}

func (s *socket) writeWithin(p []byte, limit time.Duration) (int, error) {
	_ = s.SetWriteDeadline(time.Now().Add(limit)) // it fails only once the connection has closed, and then so does the write
	return s.Conn.Write(p)
}
