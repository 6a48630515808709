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

// idleGrace spares a connection that is about to be used: closing it under a call would leave that call in doubt.
const idleGrace = 2 * time.Second

// The most connections that calls may keep busy, in hundredths of all. Those that are left are idle, so a new
// one can always take the place of one. An operator's urgent call needs no more than that.
const (
	busyWithOneKind = 75 // reads, or writes
	busyWithBoth    = 92
	busyWithLocate  = 95
)

// connection is a caller's socket. While no call is in progress on it, it counts
// against the token that used it last. It is guarded by shares.mu.
type connection struct {
	socket net.Conn
	calls  int
	closed bool
	// pool is that of the call that made it busy.
	pool pool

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
	anonymous := ss.of(nil)
	c.becomeIdle(anonymous)
	if ss.connections++; ss.connections <= ss.room.connections {
		return nil
	}
	// New connections have yet to show their tokens, so a few of them don't count as one caller's.
	most, highest := anonymous, max(anonymous.idle.Len()-ss.room.connections*(100-busyWithLocate)/100, 1)
	for _, sh := range ss.byToken {
		if sh != anonymous && sh.idle.Len() >= highest {
			most, highest = sh, sh.idle.Len()
		}
	}
	return ss.drop(most.idle.Front().Value.(*connection))
}

// surplus drops a token's idle connections beyond keep, and gives their sockets to close. The caller holds the lock.
func (ss *shares) surplus(sh *share, keep int, now float64) (sockets []net.Conn) {
	for sh.idle.Len() > keep {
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

// beginCall makes a call's connection busy, and reports whether it may stay so. The caller holds the lock.
func (ss *shares) beginCall(who *caller) bool {
	c := who.connection
	if c.calls++; c.calls > 1 {
		return true
	}
	c.leaveIdle()
	c.pool = who.class.pool()
	ss.busy[c.pool]++
	within := func(busy, hundredths int) bool { return busy*100 <= ss.room.connections*hundredths }
	all := ss.busy[poolReads] + ss.busy[poolWrites]
	if who.class == classUrgent {
		return who.privileged() || within(all, busyWithLocate)
	}
	return within(ss.busy[c.pool], busyWithOneKind) && within(all, busyWithBoth)
}

// endCall undoes beginCall. The caller holds the lock.
func (ss *shares) endCall(who *caller) {
	c := who.connection
	if c.calls--; c.calls > 0 {
		return
	}
	if ss.busy[c.pool]--; !c.closed {
		c.becomeIdle(who.share)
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
