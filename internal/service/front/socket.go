package front

import (
	"crypto/tls"
	"errors"
	"io"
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
	// longAgo is a deadline that has passed.
	longAgo      = time.Unix(1, 0)
	processStart = time.Now().Add(-time.Second)
)

func uptime() int64 { return int64(time.Since(processStart)) }

// since is the time that has passed since an uptime, or 0 if that is 0.
func since(at *atomic.Int64) time.Duration {
	if then := at.Load(); then != 0 {
		return time.Duration(uptime() - then)
	}
	return 0
}

func timedOut(err error) bool { return errors.Is(err, os.ErrDeadlineExceeded) }

// socket is a connection below TLS, where a write that has timed out can go on.
type socket struct {
	net.Conn
	// heardAt is the uptime of the last byte to come, and writingSince that at which the write under way began, or 0.
	heardAt, writingSince atomic.Int64

	// The rest belongs to whoever is reading. grow, which is nil without TLS, counts its buffers as large.
	grow func() error
	// sealed is what TLS has read since it last gave anything.
	sealed int
	// computing is the server's places for handshakes, while this one has one of them.
	computing *handshakes
	// answered says that the handshake has answered the caller's greeting, which is most of its work.
	answered bool
	// peeked is what beginsTLS has read, until Read has given it.
	peeked []byte
}

// beginsTLS waits for the first byte, with which no HTTP request can pass for a handshake.
func (s *socket) beginsTLS() (bool, error) {
	const handshakeRecord = 22 // RFC 8446, section 5.1
	first := make([]byte, 1)
	n, err := io.ReadFull(s.Conn, first)
	s.peeked = first[:n]
	return first[0] == handshakeRecord, err
}

func (s *socket) Read(p []byte) (int, error) {
	switch {
	case s.grow == nil:
	case s.sealed > maxRecord:
		return 0, errLongRecord
	case max(s.sealed, len(p)) > smallRecord:
		if err := s.grow(); err != nil {
			return 0, err
		}
	}
	defer s.pause()()
	n, err := copy(p, s.peeked), error(nil)
	if s.peeked = s.peeked[n:]; n == 0 {
		n, err = s.Conn.Read(p)
	}
	if s.sealed += n; n > 0 {
		s.heardAt.Store(uptime())
	}
	return n, err
}

// Write fails once the caller has taken less than downloadChunk in DownloadStall.
func (s *socket) Write(p []byte) (written int, _ error) {
	s.writingSince.Store(uptime())
	defer s.writingSince.Store(0)
	if s.computing != nil {
		s.answered = true
	}
	defer s.pause()()
	for {
		n, err := s.writeWithin(p[written:], DownloadStall)
		if timedOut(err) { // the kernel wakes a writer only once much of its buffer is free, but a new write takes any room
			var more int
			more, err = s.writeWithin(p[written+n:], 5*time.Millisecond)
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

// shakeHands runs TLS's handshake, which has one of some places except while it waits for the caller.
func (s *socket) shakeHands(secure *tls.Conn, places *handshakes) error {
	places.take(false)
	s.computing = places
	defer func() { s.computing, s.sealed = nil, 0; places.release() }()
	err := secure.Handshake() //nolint:noctx // net/http's deadline for headers ends it
	if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
		_, _ = io.WriteString(s, "HTTP/1.0 400 Bad Request\r\n\r\nThis address needs https://\n") // it is closed next
	}
	return err
}

func (s *socket) pause() (resume func()) {
	if s.computing == nil {
		return func() {}
	}
	s.computing.release()
	return func() { s.computing.take(s.answered) }
}
