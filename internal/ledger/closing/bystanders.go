package closing

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// A bystander is an outpost that a ballot leaves out (R22), and that has not retired. It has no vote, but it copies every
// stream for as long as it has links, so it may hold the only copy of a lost entry. The closer therefore chooses no cut until
// each bystander has reported since the loss, and has handed over what it holds.
//
// This only delays a proposal, so who must promise and accept is unchanged. A bystander may never answer, since it may
// never have started. No timeout can tell that from a blackout, so only an operator excuses one (journal/bystanders.md).

// awaitBystanders lists those that may still bring entries of a lost stream.
func (l *Leader) awaitBystanders() (w Wait) {
	for o := range (l.absent &^ l.Excused).All() {
		if l.mayBringEntries(l.Peers[o]) {
			w = Wait{Reason: Unasked, Outposts: append(w.Outposts, o)}
		}
	}
	return w
}

func (l *Leader) mayBringEntries(bystander *Peer) bool {
	if !l.current(bystander) {
		return true
	}
	if bystander.Halted { // its copy doesn't count, and it sends none
		return false
	}
	if !l.sameClosings(bystander) { // its numbers may be those of an earlier incarnation
		return true
	}
	for i, home := range l.participants() {
		s := entry.Outpost(i)
		if !home.Recovering || l.self().Roster.Vacant.Has(s) { // no stream is taken in without its join
			continue
		}
		reportedSinceLoss := s == l.Home || bystander.rankOf(s) >= l.self().rankOf(s)
		if !reportedSinceLoss || bystander.continues(s, l.Streams.Count(s), home.Tail) {
			return true
		}
	}
	return false
}

// continues reports whether p holds the entry of a lost stream that follows count, or one that the home's tail may lead up to.
func (p *Peer) continues(s entry.Outpost, count entry.Number, tail Tail) bool {
	return p.Holds != nil && slices.ContainsFunc(p.Holds[s], func(r entry.Range) bool {
		return r.First <= count+1 && count < r.Last || tail.Bridges(count, r.First)
	})
}
