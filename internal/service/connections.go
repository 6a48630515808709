package service

import (
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"time"
)

const (
	maxConnections = 10_000
	// idleGrace spares a connection that is about to be used: closing it under a call would leave that call in doubt.
	idleGrace = 2 * time.Second
)

// connection is a caller's socket. While no call is in progress on it, it counts
// against the token that used it last. It is guarded by shares.mu.
type connection struct {
	socket net.Conn
	calls  int
	closed bool

	owner     *share
	place     *list.Element // in owner.idle, or nil
	idleSince float64
}

type connectionKey struct{}

// watchConnections has server report its connections to ss.
func (ss *shares) watchConnections(server *http.Server) {
	var open sync.Map // net.Conn -> *connection
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		c := &connection{socket: conn}
		if secure, ok := conn.(*tls.Conn); ok {
			c.socket = secure.NetConn() // closing TLS sends an alert, which could block
		}
		open.Store(conn, c)
		if evicted := ss.connect(c); evicted != nil {
			evicted.Close()
		}
		return context.WithValue(ctx, connectionKey{}, c)
	}
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if state != http.StateClosed && state != http.StateHijacked {
			return
		}
		if c, ok := open.LoadAndDelete(conn); ok {
			ss.mu.Lock()
			defer ss.mu.Unlock()
			ss.drop(c.(*connection))
		}
	}
}

// connect counts a new connection. If that is one too many, it returns a socket to close: the
// oldest idle one of the token that has the most idle. A new connection therefore never waits.
func (ss *shares) connect(c *connection) (evicted net.Conn) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	most := ss.of(nil)
	c.becomeIdle(most)
	if ss.connections++; ss.connections <= maxConnections {
		return nil
	}
	for _, sh := range ss.byToken {
		if sh.idle.Len() >= most.idle.Len() {
			most = sh
		}
	}
	return ss.drop(most.idle.Front().Value.(*connection))
}

// surplus drops a token's idle connections beyond its limit, and gives their sockets to close. The caller holds the lock.
func (ss *shares) surplus(sh *share, now float64) (sockets []net.Conn) {
	for sh.idle.Len() > sh.limits.idleConnections {
		c := sh.idle.Front().Value.(*connection)
		if seconds(now-c.idleSince) < idleGrace {
			break
		}
		sockets = append(sockets, ss.drop(c))
	}
	return sockets
}

// drop stops counting a connection. The caller holds the lock.
func (ss *shares) drop(c *connection) net.Conn {
	if !c.closed {
		c.closed = true
		c.leaveIdle()
		ss.connections--
	}
	return c.socket
}

func (c *connection) beginCall() {
	c.calls++
	c.leaveIdle()
}

func (c *connection) endCall(sh *share) {
	if c.calls--; c.calls == 0 && !c.closed {
		c.becomeIdle(sh)
	}
}

func (c *connection) becomeIdle(owner *share) {
	c.owner, c.place, c.idleSince = owner, owner.idle.PushBack(c), uptime()
}

func (c *connection) leaveIdle() {
	if c.place != nil {
		c.owner.idle.Remove(c.place)
		c.owner, c.place = nil, nil
	}
}
