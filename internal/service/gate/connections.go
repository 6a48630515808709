package gate

import (
	"container/list"
	"sync"
	"time"

	"meridian.example/meridian/internal/base/memory"
)

const (
	// A connection that has shown no token may not have been read yet, so it is safe for youngFor. A burst waits in the kernel's queue meanwhile.
	youngFor, acceptPoll = time.Second, time.Millisecond
	// idleGrace spares a connection that is about to be used: closing it under a call would leave that call in doubt.
	idleGrace = 2 * time.Second
	// longIdle is longer than a crowd waits for its handshakes. A connection that is idle for so long gives its memory to calls.
	longIdle = 10 * time.Second
	// FewIdle connections may be idle however short memory is, so that a new caller always finds a place.
	FewIdle = 400
	// fewStrangers outlast youngFor, or a hundredth of a small room. Even at their largest they fit in what Locating leaves.
	fewStrangers = 16
)

// Use is what a call does with its connection. Its value is how much of the room may be busy with it, in hundredths.
// So each use leaves room for those above it, and the rest is idle, where a new connection can always find a place.
type Use int64

// The uses.
const (
	// A connection that has waited before has a little more room, so that no newcomer takes its place between two calls.
	waiting, waitingAgain Use = 80, 82

	Reading    Use = 84
	growing    Use = 88
	Writing    Use = 96
	Locating   Use = 98
	Commanding Use = 100
)

// Owner is the token that used a connection last, and how many idle ones it may keep.
type Owner struct {
	ID   uint64
	Idle int
}

// Connections is the room for callers' connections. When it is full, a new one displaces one that is idle.
type Connections struct {
	share *memory.Share
	// Each connection counts as at least least of size, which keeps their number within the limit on open files.
	size, least int64
	// spared is how many connections with no token are kept however old they are.
	spared int

	mu         sync.Mutex
	used, busy int64
	// Idle connections are in one of these lists, the oldest first: with no good token yet, within what their owners may keep, or beyond that.
	strangers, kept, surplus list.List
	keptBy                   map[uint64]int
}

// NewConnections makes room for at most count connections.
func NewConnections(budget *memory.Budget, count int) *Connections {
	share := budget.Share(memory.Connections)
	least := share.Most() / int64(count)
	return &Connections{share: share, size: least * int64(count), least: least, spared: min(fewStrangers, count/100), keptBy: map[uint64]int{}}
}

// Used is the memory of all connections.
func (cs *Connections) Used() int64 { return cs.share.Held() }

// tooManyIdle reports whether the idle connections, with so many more, would have memory that the budget doesn't lend.
func (cs *Connections) tooManyIdle(more int) bool {
	return cs.strangers.Len()+cs.kept.Len()+cs.surplus.Len()+more > FewIdle && cs.share.Spare() < int64(memory.Idle)
}

// Full reports whether a new connection of so many bytes would displace another.
func (cs *Connections) Full(bytes int64) bool {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return cs.used+max(bytes, cs.least) > cs.size || cs.tooManyIdle(1)
}

// Crowded reports whether half of the room for waiting reads is busy.
func (cs *Connections) Crowded() bool {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return !cs.allows(waiting, cs.busy)
}

func (cs *Connections) allows(use Use, more int64) bool {
	const ample = 25_000 // a larger room needs no more to be kept free than one for so many connections
	return (cs.size-cs.busy-more)*100 >= min(cs.size, cs.least*ample)*int64(100-use)
}

// Connection is a caller's socket. Its fields are guarded by the lock of its Connections.
type Connection struct {
	cs             *Connections
	cut            func()
	bytes, memory  int64 // what it counts as, and what it takes
	calls          int
	closed, waited bool

	owner     uint64
	among     *list.List // nil unless it is idle
	place     *list.Element
	idleSince time.Time
	// askedAt is when its latest call that needs no token began.
	askedAt time.Time
}

// New gives a connection that cut closes. Open must follow.
func (cs *Connections) New(cut func()) *Connection { return &Connection{cs: cs, cut: cut} }

// Open waits until the connection can be counted as so many bytes.
func (c *Connection) Open(bytes int64) {
	for !c.grow(bytes, Commanding, true) {
		time.Sleep(acceptPoll)
	}
}

// Grow counts the connection as so many bytes more, or with a negative number less, and reports whether there was room.
func (c *Connection) Grow(bytes int64) bool { return c.grow(bytes, growing, false) }

// Displace is Grow, and may close other connections that are idle.
func (c *Connection) Displace(bytes int64) bool { return c.grow(bytes, growing, true) }

func (c *Connection) grow(bytes int64, use Use, displaces bool) bool {
	cs := c.cs
	cs.mu.Lock()
	defer cs.mu.Unlock()
	more, isNew := max(c.memory+bytes, cs.least)-c.bytes, c.bytes == 0
	lent := func() bool {
		if isNew {
			return !cs.tooManyIdle(1)
		}
		return bytes <= 0 || cs.share.Held()+bytes <= cs.share.Limit()
	}
	for !c.closed {
		if more > 0 && !cs.allows(use, more) {
			return false
		}
		if cs.used+more <= cs.size && lent() {
			if cs.used += more; c.calls > 0 {
				cs.busy += more
			} else if isNew {
				c.becomeIdle(&cs.strangers)
			}
			c.bytes, c.memory = c.bytes+more, c.memory+bytes
			cs.share.Add(bytes)
			break
		}
		if !displaces {
			return false
		}
		victim := cs.victim()
		if victim == nil || victim == c {
			return false
		}
		victim.drop()
		cs.mu.Unlock()
		victim.cut()
		cs.mu.Lock()
	}
	return true
}

// victim is the connection to close for another, or nil if none may be closed yet.
func (cs *Connections) victim() *Connection {
	if cs.surplus.Len() > 0 {
		return oldest(&cs.surplus)
	}
	// Of one more old stranger than is spared, the one that has asked for nothing for longest goes. So a scrape is not cut.
	var quietest *Connection
	old := 0
	for place := cs.strangers.Front(); place != nil && old <= cs.spared; place = place.Next() {
		c := place.Value.(*Connection)
		if time.Since(c.idleSince) < youngFor {
			break
		}
		if old++; quietest == nil || c.askedAt.Before(quietest.askedAt) {
			quietest = c
		}
	}
	switch {
	case old > cs.spared:
		return quietest
	case cs.kept.Len() > cs.strangers.Len()-old:
		return oldest(&cs.kept)
	}
	return nil
}

func oldest(l *list.List) *Connection {
	if l.Len() == 0 {
		return nil
	}
	return l.Front().Value.(*Connection)
}

// Trim closes the idle connections beyond what their owners may keep, and lists their owners. It also closes those that the budget has no room for.
func (cs *Connections) Trim() (owners []uint64) {
	cs.mu.Lock()
	for c := oldest(&cs.surplus); c != nil && time.Since(c.idleSince) >= idleGrace; c = oldest(&cs.surplus) {
		c.drop()
		defer c.cut()
		owners = append(owners, c.owner)
	}
	for c := cs.victim(); c != nil && cs.tooManyIdle(0) && (cs.share.Spare() < 0 || time.Since(c.idleSince) >= longIdle); c = cs.victim() {
		c.drop()
		defer c.cut()
	}
	cs.mu.Unlock()
	return owners
}

// Ask notes a call that needs no token. The connection still counts as idle.
func (c *Connection) Ask() {
	c.cs.mu.Lock()
	defer c.cs.mu.Unlock()
	c.askedAt = time.Now()
}

// Begin notes a call with a good token, and reports whether its connection may stay busy with it. End must follow either way.
func (c *Connection) Begin(use Use) bool {
	cs := c.cs
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if c.calls++; c.calls > 1 || c.closed {
		return true
	}
	c.leaveIdle()
	cs.busy += c.bytes
	return cs.allows(use, 0)
}

// Wait reports whether a call that has begun may keep the connection busy for long. If so, another End must follow.
func (c *Connection) Wait() bool {
	c.cs.mu.Lock()
	defer c.cs.mu.Unlock()
	if c.calls > 1 || c.cs.allows(waiting, 0) || c.waited && c.cs.allows(waitingAgain, 0) {
		c.calls, c.waited = c.calls+1, true
		return true
	}
	return false
}

// Waited reports whether Wait has ever said yes.
func (c *Connection) Waited() bool {
	c.cs.mu.Lock()
	defer c.cs.mu.Unlock()
	return c.waited
}

// End undoes Begin or Wait.
func (c *Connection) End(owner Owner) {
	cs := c.cs
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if c.calls--; c.calls > 0 || c.closed {
		return
	}
	if c.owner, cs.busy = owner.ID, cs.busy-c.bytes; cs.keptBy[owner.ID] >= owner.Idle {
		c.becomeIdle(&cs.surplus)
		return
	}
	cs.keptBy[owner.ID]++
	c.becomeIdle(&cs.kept)
}

// Closed gives the connection's room back.
func (c *Connection) Closed() {
	c.cs.mu.Lock()
	defer c.cs.mu.Unlock()
	c.drop()
}

func (c *Connection) drop() {
	if c.closed {
		return
	}
	if c.closed = true; c.calls > 0 {
		c.cs.busy -= c.bytes
	}
	c.leaveIdle()
	c.cs.used -= c.bytes
	c.cs.share.Add(-c.memory)
}

func (c *Connection) becomeIdle(among *list.List) {
	c.among, c.place, c.idleSince = among, among.PushBack(c), time.Now()
}

func (c *Connection) leaveIdle() {
	if c.among == nil {
		return
	}
	if c.among.Remove(c.place); c.among == &c.cs.kept {
		if c.cs.keptBy[c.owner]--; c.cs.keptBy[c.owner] == 0 {
			delete(c.cs.keptBy, c.owner)
		}
	}
	c.among, c.place = nil, nil
}
