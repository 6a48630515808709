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
	// All places in safeLag is the rate at which new connections are taken during a flood.
	safeLag = time.Second
	// New connections are held back once only sparePlaces are free.
	sparePlaces = 96
	// uncoveredBytes is the most that a laggard keeps, or a call that is not covered.
	uncoveredBytes = 64 << 10
)

// laggards are the connections that wait for their callers with memory that no call has paid for: in a
// handshake, in the middle of a request's headers, or in a call that is not covered. A new one displaces the oldest.
type laggards struct {
	share *memory.Share
	mu    sync.Mutex
	list  list.List // of laggard, the oldest first
}

type laggard struct {
	since time.Time
	cut   func()
}

func (ls *laggards) add(cut func()) *list.Element {
	ls.mu.Lock()
	place := ls.list.PushBack(laggard{time.Now(), cut})
	// Two go for each that comes while the share is shrinking, so a moment's shortage cuts few.
	for range min(ls.list.Len()-ls.places(), 2) {
		defer ls.list.Remove(ls.list.Front()).(laggard).cut()
	}
	ls.count()
	ls.mu.Unlock()
	return place
}

func (ls *laggards) remove(place *list.Element) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.list.Remove(place)
	ls.count()
}

func (ls *laggards) places() int { return int(ls.share.Limit() / uncoveredBytes) }

func (ls *laggards) count() { ls.share.Hold(int64(ls.list.Len()) * uncoveredBytes) }

// awaitPlace holds new connections back while they might displace a laggard that has not had safeLag.
// Laggards that keep starting afresh are always young, so it holds each only as long as makes sparePlaces last for safeLag.
func (ls *laggards) awaitPlace() {
	for end := time.Now().Add(safeLag / sparePlaces); ls.crowded() && time.Now().Before(end); {
		time.Sleep(time.Millisecond)
	}
}

func (ls *laggards) crowded() bool {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	return ls.list.Len() >= ls.places()-sparePlaces && time.Since(ls.list.Front().Value.(laggard).since) < safeLag
}
