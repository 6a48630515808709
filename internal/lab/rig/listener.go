package rig

import (
	"net"
	"sync"
	"sync/atomic"
)

// Listener can make its server look, to callers, like a process that was killed or paused.
type Listener struct {
	net.Listener
	paused atomic.Bool
	killed chan struct{}
	kill   sync.Once

	mu    sync.Mutex
	conns []net.Conn
}

func newListener(l net.Listener) *Listener {
	return &Listener{Listener: l, killed: make(chan struct{})}
}

// Accept implements net.Listener.
func (l *Listener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	select {
	case <-l.killed:
		c.Close()
	default:
		l.conns = append(l.conns, c)
	}
	return &conn{c, l}, nil
}

// Pause keeps connections open, and from now on sends nothing on them.
func (l *Listener) Pause() { l.paused.Store(true) }

// Kill closes the port and every connection.
func (l *Listener) Kill() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.kill.Do(func() { close(l.killed) })
	l.Close()
	for _, c := range l.conns {
		c.Close()
	}
}

type conn struct {
	net.Conn
	l *Listener
}

func (c *conn) Write(p []byte) (int, error) {
	if c.l.paused.Load() {
		<-c.l.killed
	}
	return c.Conn.Write(p)
}
