package gate

import (
	"container/list"
	"sync"
	"time"
)

const (
	// A connection that has shown no token may not have been read yet, so it is safe for youngFor. A burst waits in the kernel's queue meanwhile.
	youngFor, acceptPoll = 500 * time.Millisecond, time.Millisecond
	// One that has grown has shaken hands, and its first call needs no further round trip. A longer time would slow every new connection in a flood.
	grownFor = youngFor / 5
	// idleGrace spares a connection that is about to be used: closing it under a call would leave that call in doubt.
	idleGrace = 2 * time.Second
)

// Use is what a call does with its connection.
type Use uint8

// The uses.
const (
	Reading Use = iota
	Writing
	Locating
	Commanding
	uses
)

// busyLimits is how much of the room connections may keep busy, in hundredths: those of one use, and all of them.
// The rest are idle, so a new connection can always take the place of one.
var busyLimits = [uses]struct{ own, all int64 }{Reading: {80, 90}, Writing: {75, 90}, Locating: {95, 95}, Commanding: {100, 100}}

// waitingLimit is the same for reads that wait for news, which must leave some to those that end soon.
const waitingLimit = 75

// Owner is the token that used a connection last, and how many idle ones it may keep. ID 0 stands for callers with no good token.
type Owner struct {
	ID   uint64
	Idle int
}

// Connections is the room for callers' connections. When it is full, whoever has the most idle loses the oldest.
type Connections struct {
	size, least, forStrangers int64
	strangers                 Owner

	mu    sync.Mutex
	short bool
	used  int64
	busy  [uses]int64
	idle  map[Owner]*idlers
}

type idlers struct {
	list.List // of *Connection, the oldest first
	bytes     int64
}

func (of *idlers) oldest() *Connection { return of.Front().Value.(*Connection) }

// NewConnections makes room for so many bytes, and at most count connections. A new one belongs to strangers, who may have forStrangers of the bytes.
func NewConnections(size, forStrangers int64, count int, strangers Owner) *Connections {
	return &Connections{size: size, least: size / int64(count), forStrangers: forStrangers, strangers: strangers, idle: map[Owner]*idlers{}}
}

// Size is the bound on all connections.
func (cs *Connections) Size() int64 { return cs.size }

// Connection is a caller's socket. Its fields are guarded by the lock of its Connections.
type Connection struct {
	cs  *Connections
	cut func()
	// bytes is what it is counted as, which becomes known once it has shown a good token.
	bytes, known int64
	calls        int
	closed       bool
	use          Use // that of the call that made it busy

	owner     Owner
	place     *list.Element // among its owner's idlers, or nil
	idleSince time.Time
	safeFor   time.Duration // as a stranger
}

// Open counts a new connection, which cut closes. It waits until there is room.
func (cs *Connections) Open(cut func(), stranger, known int64) *Connection {
	c := &Connection{cs: cs, cut: cut}
	c.resize(stranger, known, youngFor)
	return c
}

// Grow waits until an idle connection can be counted as stranger bytes. Its first call with a good token lowers that to known.
func (c *Connection) Grow(stranger, known int64) { c.resize(stranger, known, grownFor) }

func (c *Connection) resize(stranger, known int64, safeFor time.Duration) {
	cs := c.cs
	stranger = min(max(stranger, cs.least), cs.forStrangers)
	for {
		var victim *Connection
		cs.mu.Lock()
		more, losers := stranger-c.bytes, cs.idle[cs.strangers]
		tooMany := losers != nil && losers.bytes+more > cs.forStrangers
		done := c.closed || !tooMany && cs.used+more <= cs.size && !cs.tooManyIdle()
		if !done {
			if !tooMany {
				losers = cs.mostIdle()
			}
			if victim = cs.victim(losers); victim != nil {
				victim.drop()
			}
		} else if !c.closed {
			c.leaveIdle()
			cs.used, c.bytes, c.known = cs.used-c.bytes+stranger, stranger, min(max(known, cs.least), stranger)
			c.becomeIdle(cs.strangers)
			c.safeFor = safeFor
		}
		cs.mu.Unlock()
		switch {
		case done:
			return
		case victim != nil:
			victim.cut()
		default:
			time.Sleep(acceptPoll)
		}
	}
}

// tooManyIdle reports whether memory is short, and idle connections have over a quarter of what strangers usually may.
func (cs *Connections) tooManyIdle() bool {
	return cs.short && cs.used-cs.allBusy() > cs.forStrangers/4
}

// mostIdle gives the connections of whoever has the most idle, or nil. Among equals it spares those in recent use, whose answers may not have left yet.
func (cs *Connections) mostIdle() (most *idlers) {
	var highest int64
	for owner, of := range cs.idle {
		bytes := of.bytes
		if owner == cs.strangers { // new connections have yet to show their tokens, so a few of them don't count as one caller's
			bytes -= cs.forStrangers / 20
		}
		if most == nil || bytes > highest || bytes == highest && of.oldest().idleSince.Before(most.oldest().idleSince) {
			most, highest = of, bytes
		}
	}
	return most
}

// victim is the one of some connections to close for a new one, or nil if none may be closed yet.
func (cs *Connections) victim(of *idlers) *Connection {
	if of == nil {
		return nil
	}
	oldest := of.oldest()
	if oldest.owner == cs.strangers && time.Since(oldest.idleSince) < oldest.safeFor {
		return nil
	}
	return oldest
}

// Trim closes the idle connections beyond what their owners may keep, and counts them by owner.
// It also says, until the next call, whether memory is short.
func (cs *Connections) Trim(short bool) (closed map[uint64]int) {
	var surplus []*Connection
	cs.mu.Lock()
	cs.short = short
	for owner, of := range cs.idle {
		for of.Len() > 0 && (of.Len() > owner.Idle || cs.tooManyIdle()) && time.Since(of.oldest().idleSince) >= idleGrace {
			surplus = append(surplus, of.oldest())
			surplus[len(surplus)-1].drop()
		}
	}
	cs.mu.Unlock()
	closed = map[uint64]int{}
	for _, c := range surplus {
		c.cut()
		closed[c.owner.ID]++
	}
	return closed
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
	cs.used, c.bytes, c.use = cs.used-c.bytes+c.known, c.known, use
	cs.busy[use] += c.bytes
	return cs.busy[use]*100 <= cs.size*busyLimits[use].own && cs.allBusy()*100 <= cs.size*busyLimits[use].all
}

func (cs *Connections) allBusy() (all int64) {
	for _, bytes := range cs.busy {
		all += bytes
	}
	return all
}

// Reading is the room that reads keep busy.
func (cs *Connections) Reading() int64 {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return cs.busy[Reading]
}

// Crowded reports whether reads have half of the room that waiting ones may take.
func (cs *Connections) Crowded() bool { return 2*100*cs.Reading() >= cs.size*waitingLimit }

// MayWait reports whether a read may keep the connection busy for long.
func (c *Connection) MayWait() bool {
	c.cs.mu.Lock()
	defer c.cs.mu.Unlock()
	return c.calls > 1 || c.cs.busy[Reading]*100 <= c.cs.size*waitingLimit
}

// End undoes Begin.
func (c *Connection) End(owner Owner) {
	c.cs.mu.Lock()
	defer c.cs.mu.Unlock()
	if c.calls--; c.calls == 0 && !c.closed {
		c.cs.busy[c.use] -= c.bytes
		c.becomeIdle(owner)
	}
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
		c.cs.busy[c.use] -= c.bytes
	}
	c.leaveIdle()
	c.cs.used -= c.bytes
}

func (c *Connection) becomeIdle(owner Owner) {
	of := c.cs.idle[owner]
	if of == nil {
		of = new(idlers)
		c.cs.idle[owner] = of
	}
	c.owner, c.place, c.idleSince, of.bytes = owner, of.PushBack(c), time.Now(), of.bytes+c.bytes
}

func (c *Connection) leaveIdle() {
	if c.place == nil {
		return
	}
	of := c.cs.idle[c.owner]
	if of.Remove(c.place); of.Len() == 0 {
		delete(c.cs.idle, c.owner)
	}
	c.place, of.bytes = nil, of.bytes-c.bytes
}
