package replica

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"meridian.example/meridian/internal/base/entry"
)

// Hearing says, by the outpost's clock, when any of its replicas last heard each link that leads to it.
// The replicas pool this in their heartbeats, since one that has restarted knows nothing of the time before.
type Hearing struct {
	// Since is when the first of them began to listen.
	Since entry.Time
	// Last is by the outpost at the link's far end, and is 0 if the link has not been heard.
	Last []entry.Time
}

// hearing is all that this replica has learnt of that.
type hearing struct {
	mu    sync.Mutex
	known Hearing
}

// add takes in what some replica knows, and gives all that is known at now.
func (h *hearing) add(news Hearing, now entry.Time) Hearing {
	h.mu.Lock()
	defer h.mu.Unlock()
	k := &h.known
	if news.Since > 0 {
		k.Since = min(cmp.Or(k.Since, news.Since), news.Since)
	}
	for len(k.Last) < len(news.Last) {
		k.Last = append(k.Last, 0)
	}
	for from, last := range news.Last {
		k.Last[from] = min(max(k.Last[from], last), now) // a clock that was ahead must not hide a later silence
	}
	return Hearing{k.Since, slices.Clone(k.Last)}
}

// unheard is for how long a link has been silent at now.
func (h Hearing) unheard(from entry.Outpost, now entry.Time) time.Duration {
	return max(now.Sub(cmp.Or(h.Last[from], h.Since, now)), 0)
}

// heard adds what this replica's links have heard to what the others have told it.
func (r *Replica) heard(now entry.Time) Hearing {
	net := r.Network()
	own := Hearing{Last: make([]entry.Time, len(net.Outposts))}
	if now == 0 {
		return own
	}
	for _, l := range net.Links {
		if l.To != r.home {
			continue
		}
		if unheard, ever := r.links.Unheard(l.From); ever {
			own.Last[l.From] = now.Add(-unheard)
		} else {
			own.Since = now.Add(-unheard)
		}
	}
	return r.hearing.add(own, now)
}

// tellHearing gives that for a heartbeat, but only while there is a contact plan to compare it with.
// It tells the links too, whose reports are how a sender learns of a missed contact.
func (r *Replica) tellHearing() Hearing {
	if s := r.announcer.summary(); s == nil || s.Contacts.Len() == 0 {
		return Hearing{}
	}
	net, now := r.Network(), r.time.now()
	h := r.heard(now)
	for _, l := range net.Links {
		if l.To == r.home {
			r.links.Recall(l.From, h.unheard(l.From, now))
		}
	}
	return h
}

// heardOf takes in a replica's description, this one's included.
func (r *Replica) heardOf(s *MemberStatus) {
	r.time.heardOf(s, r.group.counted())
	r.standstill.add(s.Standstill)
	if s.Slot == r.slot || s.Hearing.Last == nil {
		return
	}
	if now := r.time.now(); now != 0 {
		r.hearing.add(s.Hearing, now)
	}
}
