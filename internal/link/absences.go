package link

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/wire"
)

// absence says which replicas' calls a link's receiver misses. Reports say so too, but only
// leaders pass them on, and the way back may lead through another leader that is cut off. So every replica's calls flood absences.
type absence struct {
	link   network.LinkID
	missed slots
	// lastCall is when the newest call that arrived was sent. It travels as an age.
	lastCall time.Duration
	hops     int
	heard    time.Duration
}

// absencesPerCall keeps a call within the smallest datagram. Once the first leaders have handed over, there is room for the rest.
const absencesPerCall = 8

// absences has the newest absence on each link. It is safe for concurrent use.
type absences struct {
	outposts atomic.Int32

	mu    sync.Mutex
	known []absence
}

func (t *absences) add(a absence) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if i := slices.IndexFunc(t.known, func(old absence) bool { return old.link == a.link }); i < 0 {
		t.known = append(t.known, a)
	} else if a.lastCall > t.known[i].lastCall {
		t.known[i] = a
	}
}

// on gives the zero absence if none is known.
func (t *absences) on(link network.LinkID) absence {
	t.mu.Lock()
	defer t.mu.Unlock()
	if i := slices.IndexFunc(t.known, func(a absence) bool { return a.link == link }); i >= 0 {
		return t.known[i]
	}
	return absence{}
}

// append adds those that were heard since some time, and may not have reached every outpost yet.
func (t *absences) append(call []byte, since, now time.Duration) []byte {
	t.mu.Lock()
	defer t.mu.Unlock()
	room := absencesPerCall
	for _, a := range t.known {
		if a.heard >= since && a.hops < int(t.outposts.Load())-1 && room > 0 {
			call = appendAge(append(call, byte(a.missed), byte(a.link.From), byte(a.link.To), byte(a.hops+1)), now-a.lastCall)
			room--
		}
	}
	return call
}

// read takes the absences that end a call.
func (t *absences) read(r *wire.Reader, sent, now time.Duration) {
	for len(r.Rest) > 1 && r.Err() == nil { // a last byte is padding
		a := absence{missed: slots(r.Byte()), link: network.LinkID{From: readOutpost(r, entry.MaxOutposts), To: readOutpost(r, entry.MaxOutposts)}, heard: now}
		if a.hops, a.lastCall = int(r.Byte()), sent-readAge(r); r.Err() == nil {
			t.add(a)
		}
	}
}
