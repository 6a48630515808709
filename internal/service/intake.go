package service

import (
	"net"
	"runtime"
	"sync/atomic"
	"time"
)

// net/http starts a goroutine for each HTTP/2 call as soon as it has read it, and keeps it until the answer is written, where no
// handler can charge for it. It reads faster than it writes. So while such goroutines pile up, a connection whose calls are being
// turned away is not read, and its caller's requests wait in its own buffers.

const (
	// maxUncharged goroutines may be neither a connection's nor a call's in progress. The replica's own are a few hundred.
	maxUncharged = 1500
	// connectionGoroutines is what net/http has for an HTTP/2 connection.
	connectionGoroutines = 3
	// A read waits for up to maxReadPause, since calls that were let in may need it, if a call was turned away in the last turnedAwayFor.
	maxReadPause, turnedAwayFor = 250 * time.Millisecond, time.Second
	readPoll                    = 2 * time.Millisecond
)

// goroutines counts those of the process. Tests replace it.
var goroutines = runtime.NumGoroutine

// piledUp reports whether too many goroutines are outside all calls.
func (ss *shares) piledUp() bool {
	return int64(goroutines())-ss.calls.Load()-connectionGoroutines*ss.memory[poolConnections].Load()/connectionBytes > maxUncharged
}

// pacedListener gives pacedSockets.
type pacedListener struct {
	net.Listener
	shares *shares
}

func (l pacedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &pacedSocket{Conn: conn, shares: l.shares}, nil
}

type pacedSocket struct {
	net.Conn
	shares       *shares
	turnedAwayAt atomic.Pointer[time.Time]
}

func (s *pacedSocket) Read(p []byte) (int, error) {
	if at := s.turnedAwayAt.Load(); at != nil && time.Since(*at) < turnedAwayFor {
		for start := time.Now(); s.shares.piledUp() && time.Since(start) < maxReadPause; {
			time.Sleep(readPoll)
		}
	}
	return s.Conn.Read(p)
}

// CloseWrite lets net/http end a connection without losing its last answer.
func (s *pacedSocket) CloseWrite() error {
	if half, ok := s.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}

// turnedAway notes that one of the connection's calls was.
func (c *connection) turnedAway() {
	if s, ok := c.socket.(*pacedSocket); ok {
		s.turnedAwayAt.Store(new(time.Now()))
	}
}
