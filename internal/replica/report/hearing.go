package report

import (
	"cmp"
	"slices"
	"sync"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/replica/status"
)

// hearing is all that this replica has learnt of when each link was heard.
type hearing struct {
	mu    sync.Mutex
	known status.Hearing
}

// add takes in what some replica knows, and gives all that is known at now.
func (h *hearing) add(news status.Hearing, now entry.Time) status.Hearing {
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
	return status.Hearing{Since: k.Since, Last: slices.Clone(k.Last)}
}

// heard adds what this replica's links have heard to what the others have told it.
func (r *Reporter) heard(now entry.Time) status.Hearing {
	net := r.Atlas.Network()
	own := status.Hearing{Last: make([]entry.Time, len(net.Outposts))}
	if now == 0 {
		return own
	}
	for _, l := range net.Links {
		if l.To != r.Home {
			continue
		}
		if unheard, ever := r.Links.Unheard(l.From); ever {
			own.Last[l.From] = now.Add(-unheard)
		} else {
			own.Since = now.Add(-unheard)
		}
	}
	return r.hearing.add(own, now)
}

// TellHearing gives what is known of each link for a heartbeat, but only while there is a contact plan to compare it with.
// It tells the links too, whose reports are how a sender learns of a missed contact.
func (r *Reporter) TellHearing() status.Hearing {
	if s := r.Ledger.Announced(); s == nil || s.Contacts.Len() == 0 {
		return status.Hearing{}
	}
	net, now := r.Atlas.Network(), r.Clock.Now()
	h := r.heard(now)
	for _, l := range net.Links {
		if l.To == r.Home {
			r.Links.Recall(l.From, h.Unheard(l.From, now))
		}
	}
	return h
}

// HeardOf takes in a replica's description, this one's included.
func (r *Reporter) HeardOf(s *status.Member) {
	r.standstill.add(s.Standstill)
	r.muffling.note(s)
	if s.Slot == r.Slot || s.Hearing.Last == nil {
		return
	}
	if now := r.Clock.Now(); now != 0 {
		r.hearing.add(s.Hearing, now)
	}
}
