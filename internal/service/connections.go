package service

import (
	"container/list"
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/service/front"
)

// idleGrace spares a connection that is about to be used: closing it under a call would leave that call in doubt.
const idleGrace = 2 * time.Second

// While connections take memory that the heap lacks, a new one waits until an idle one can be closed. One that has been
// idle for less than youngConnection may not have been read yet, or have an answer on its way. A burst waits in the kernel's queue.
const youngConnection, acceptPoll = 500 * time.Millisecond, time.Millisecond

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
	socket socket
	calls  int
	closed bool
	// pool is that of the call that made it busy.
	pool pool
	// inLine counts its calls that wait for room. It needs no lock.
	inLine atomic.Int64

	owner     *share
	place     *list.Element // in owner.idle, or nil
	idleSince float64
}

// socket is a *front.Conn.
type socket interface {
	Claim(*http.Request) (*front.Call, bool)
	Cut()
}

type connectionKey struct{}

func connectionOf(r *http.Request) *connection {
	return r.Context().Value(connectionKey{}).(*connection)
}

// watchConnections has server report its connections to ss.
func (ss *shares) watchConnections(server *http.Server) {
	var open sync.Map // net.Conn -> *connection
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		c := &connection{socket: conn.(*front.Conn)}
		open.Store(conn, c)
		for !ss.makeRoom() {
			time.Sleep(acceptPoll)
		}
		if evicted := ss.connect(c); evicted != nil {
			evicted.Cut()
		}
		return context.WithValue(ctx, connectionKey{}, c)
	}
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if conn.(*front.Conn).Entered(state); state != http.StateClosed && state != http.StateHijacked {
			return
		}
		if c, ok := open.LoadAndDelete(conn); ok {
			ss.mu.Lock()
			defer ss.mu.Unlock()
			ss.drop(c.(*connection))
		}
	}
}

// tooManyIdle reports whether idle connections take memory that the heap lacks. Each call then closes its
// connection with its answer, so none stays young. The caller holds the lock.
func (ss *shares) tooManyIdle() bool { return ss.idle >= sparedConnections && ss.overBudget() }

// makeRoom closes the oldest idle connection if a new one needs its memory. It reports false if that is still young.
func (ss *shares) makeRoom() bool {
	ss.mu.Lock()
	if !ss.tooManyIdle() {
		ss.mu.Unlock()
		return true
	}
	var oldest *connection
	for sh := range ss.withIdle {
		if c := sh.idle.Front().Value.(*connection); oldest == nil || c.idleSince < oldest.idleSince {
			oldest = c
		}
	}
	old := seconds(uptime()-oldest.idleSince) >= youngConnection
	if old {
		defer ss.drop(oldest).Cut()
	}
	ss.mu.Unlock()
	return old
}

// connect counts a new connection. If that is one too many, it returns a socket to close: the
// oldest idle one of the token that has the most idle. A new connection is therefore never refused.
func (ss *shares) connect(c *connection) (evicted socket) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	anonymous := ss.of(nil)
	ss.becomeIdle(c, anonymous)
	ss.memory[poolConnections].Add(connectionBytes)
	if ss.connections++; ss.connections <= ss.room.connections {
		return nil
	}
	// New connections have yet to show their tokens, so a few of them don't count as one caller's.
	most, highest := anonymous, max(anonymous.idle.Len()-ss.room.connections*(100-busyWithLocate)/100, 1)
	for sh := range ss.withIdle {
		if sh != anonymous && sh.idle.Len() >= highest {
			most, highest = sh, sh.idle.Len()
		}
	}
	return ss.drop(most.idle.Front().Value.(*connection))
}

// surplus drops a token's idle connections beyond keep, and gives their sockets to close. The caller holds the lock.
func (ss *shares) surplus(sh *share, keep int, now float64) (sockets []socket) {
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
func (ss *shares) drop(c *connection) socket {
	if !c.closed {
		c.closed = true
		ss.leaveIdle(c)
		ss.connections--
		ss.memory[poolConnections].Add(-connectionBytes)
	}
	return c.socket
}

// beginCall makes a call's connection busy, and reports whether it may stay so. The caller holds the lock.
func (ss *shares) beginCall(who *caller) bool {
	c := who.connection
	if c.calls++; c.calls > 1 {
		return true
	}
	ss.leaveIdle(c)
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
		ss.becomeIdle(c, who.share)
	}
}

func (ss *shares) becomeIdle(c *connection, owner *share) {
	c.owner, c.place, c.idleSince = owner, owner.idle.PushBack(c), uptime()
	ss.idle, ss.withIdle[owner] = ss.idle+1, struct{}{}
}

func (ss *shares) leaveIdle(c *connection) {
	if c.place == nil {
		return
	}
	ss.idle--
	if c.owner.idle.Remove(c.place); c.owner.idle.Len() == 0 {
		delete(ss.withIdle, c.owner)
	}
	c.owner, c.place = nil, nil
}
