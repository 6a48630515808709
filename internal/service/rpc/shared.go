package rpc

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// errNoSharing says that a call needs a connection of its own after all. It has had no effect.
var errNoSharing = errors.New("the connection can't be shared")

// One goroutine reads each connection at either end, so another is opened once all have usualCalls. Beyond mostCalls, a call takes one of its own.
const maxShared, usualCalls, mostCalls = 8, 200, 256

// shared is a Peer's HTTP/2 connections, which carry payments that are made at the same time. Each is still a request of its own,
// but many share a system call, and none waits for a TLS handshake of its own (journal/shared-connections.md).
type shared struct {
	// dial fails with errNoSharing if the other end lacks HTTP/2.
	dial func(context.Context, time.Duration) (*multiplexer, error)
	// calls counts those of all the connections.
	calls atomic.Int32

	mu    sync.Mutex
	conns []*sharedConn // those that take calls
	// refusedAt is when the other end, such as a proxy, was last found to lack HTTP/2.
	refusedAt time.Time
	closed    bool
}

type sharedConn struct {
	// The multiplexer or err is set once dialed is closed.
	dialed chan struct{}
	*multiplexer
	err   error
	close context.CancelFunc

	// The rest is guarded by shared.mu. calls counts those that use it or wait for it.
	calls   int
	idleAt  time.Time
	retired bool
}

// join gives a connection, and says whether that is open yet. It gives nil if there can be none. The caller must leave it.
func (s *shared) join(dialFor time.Duration) (best *sharedConn, open bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	opening := false
	for _, c := range slices.Backward(s.conns) {
		if c.multiplexer != nil && c.spent.Load() || c.calls == 0 && time.Since(c.idleAt) > maxIdle {
			s.retire(c)
		} else if opening = opening || c.multiplexer == nil; best == nil || c.burden() <= best.burden() {
			best = c
		}
	}
	wanted := best == nil || best.calls >= usualCalls && !opening || best.calls >= mostCalls
	if wanted && len(s.conns) < maxShared && !s.closed && time.Since(s.refusedAt) > maxIdle {
		life, end := context.WithCancel(context.Background())
		c := &sharedConn{dialed: make(chan struct{}), close: end, idleAt: time.Now()}
		go s.open(life, c, dialFor)
		if s.conns = append(s.conns, c); best == nil || best.calls >= mostCalls {
			best = c
		}
	}
	if best == nil || best.calls >= mostCalls {
		return nil, false
	}
	best.calls++
	s.calls.Add(1)
	return best, best.multiplexer != nil
}

// burden is the same for all open connections that have room, so that calls gather on the first.
func (c *sharedConn) burden() int {
	if c.multiplexer == nil {
		return max(c.calls, mostCalls-1)
	}
	return max(c.calls, usualCalls-1)
}

func (s *shared) leave(c *sharedConn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.calls.Add(-1)
	if c.calls--; c.calls == 0 {
		if c.idleAt = time.Now(); c.retired {
			c.close()
		}
	}
}

// retire gives a connection no more calls, and has it closed after its last. The caller has the lock.
func (s *shared) retire(c *sharedConn) {
	s.conns = slices.DeleteFunc(s.conns, func(other *sharedConn) bool { return other == c })
	if c.retired = true; c.calls == 0 {
		c.close()
	}
}

// retireAll retires every connection. With forGood, no new one is opened.
func (s *shared) retireAll(forGood bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.closed = s.closed || forGood; len(s.conns) > 0; {
		s.retire(s.conns[0])
	}
}

func (s *shared) open(life context.Context, c *sharedConn, dialFor time.Duration) {
	defer close(c.dialed)
	m, err := s.dial(life, dialFor)
	s.mu.Lock()
	defer s.mu.Unlock()
	if c.multiplexer, c.err = m, err; err == nil {
		context.AfterFunc(life, m.conn.close)
		return
	}
	if s.retire(c); errors.Is(err, errNoSharing) {
		s.refusedAt = time.Now()
	}
}
