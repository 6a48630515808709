package front

import (
	"container/list"
	"sync"
	"time"

	"meridian.example/meridian/internal/base/memory"
)

const (
	// lagAfter is how long a connection may wait for its caller before it counts as a laggard. Most waits are over by then, and need no lock.
	lagAfter = 5 * time.Millisecond
	// safeLag is how long a newcomer is safe from a flood. Newcomers' places in safeLag is the rate at which connections are taken during one.
	safeLag = time.Second
	// New connections are held back once only sparePlaces are left for them.
	sparePlaces = 96
	// uncoveredBytes is the most that a laggard keeps, or a call that is not covered.
	uncoveredBytes = 64 << 10
)

// laggards are the connections that wait for their callers with memory that no call has paid for: in a handshake,
// in the middle of a request's headers, or in a call that is not covered. Once all places are taken, a new one displaces another.
//
// Each of their two kinds is sure of about half of the places, so connections that are open can neither cut new ones off nor hold them back.
type laggards struct {
	share *memory.Share
	mu    sync.Mutex
	// These are lists of laggard, the oldest first. A newcomer has yet to begin its first call.
	newcomers, others list.List
}

type laggard struct {
	since time.Time
	cut   func()
}

func (ls *laggards) add(c *conn) *list.Element {
	kind := &ls.newcomers
	if c.called.Load() {
		kind = &ls.others
	}
	ls.mu.Lock()
	place := kind.PushBack(laggard{time.Now(), c.cut})
	// Two go for each that comes while the share is shrinking, so a moment's shortage cuts few.
	for range min(ls.taken()-ls.places(), 2) {
		loser := ls.loser()
		defer loser.Remove(loser.Front()).(laggard).cut()
	}
	ls.count()
	ls.mu.Unlock()
	return place
}

// loser is the kind whose oldest must go: the one with the oldest of all if that has had safeLag, or else the one with more than its part.
func (ls *laggards) loser() *list.List {
	ofNewcomers := ls.newcomers.Len() > ls.others.Len()+sparePlaces
	if newcomer, other := longestLag(&ls.newcomers), longestLag(&ls.others); max(newcomer, other) >= safeLag {
		ofNewcomers = newcomer > other
	}
	if ofNewcomers {
		return &ls.newcomers
	}
	return &ls.others
}

func longestLag(kind *list.List) time.Duration {
	if kind.Len() == 0 {
		return 0
	}
	return time.Since(kind.Front().Value.(laggard).since)
}

func (ls *laggards) remove(place *list.Element) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.newcomers.Remove(place) // a list ignores an element that it doesn't have
	ls.others.Remove(place)
	ls.count()
}

func (ls *laggards) places() int { return int(ls.share.Limit() / uncoveredBytes) }

func (ls *laggards) taken() int { return ls.newcomers.Len() + ls.others.Len() }

func (ls *laggards) count() { ls.share.Hold(int64(ls.taken()) * uncoveredBytes) }

// awaitPlace holds a new connection back while it might displace a newcomer that has not had safeLag.
// Callers that keep reconnecting are always young, so it holds each only as long as makes sparePlaces last for safeLag.
func (ls *laggards) awaitPlace() {
	for end := time.Now().Add(safeLag / sparePlaces); ls.crowded() && time.Now().Before(end); {
		time.Sleep(time.Millisecond)
	}
}

func (ls *laggards) crowded() bool {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	unheld := ls.places() - sparePlaces
	return ls.taken() >= unheld && ls.newcomers.Len() >= unheld/2 && max(longestLag(&ls.newcomers), longestLag(&ls.others)) < safeLag
}
