package closing

import "meridian.example/meridian/internal/base/entry"

// A last disk may be a deposed leader's, whose tail the other replicas never committed. They may have gone on to tell
// the survivors that the stream has nothing more before some stamp or date, and requests have then expired for good.
// Such a watermark contradicts the tail as another entry would, and can't contradict one that was committed.

// screenTail gives the move to make in place of one that accepts a proposal.
func (l *Leader) screenTail(accept *Move) (*Move, Wait) {
	self, p := l.self(), accept.Accept
	cut, _ := p.Cut(l.Home)
	if l.TailEntry == nil || !self.Opens(&p.Closing, l.Home) || self.Tail.Last <= cut.Count {
		return accept, Wait{}
	}
	next, found := l.TailEntry(cut.Count + 1)
	if !found || l.mayPredateIncarnation(cut.Count+1) {
		return accept, Wait{}
	}
	if wait := l.awaitPromises(p.Ballot); wait.Reason != 0 {
		return nil, wait
	}
	for _, peer := range l.participants() {
		if !peer.rulesOut(l.Home, cut.Count, &next) {
			continue
		}
		move := &Move{Uncommitted: cut.Count + 1}
		if p.Ballot.Closer != l.Home { // its proposal counts on the tail
			move.Promise = l.outbid(self.Promised)
		}
		return move, Wait{}
	}
	return accept, Wait{}
}

// mayPredateIncarnation reports whether the tail's entry n may be one that an earlier closing has left to be made again.
// The watermarks are then those of a later incarnation, which pass it whether or not it was committed.
func (l *Leader) mayPredateIncarnation(n entry.Number) bool {
	i, cut := l.Closings.Opener(l.Home, Uncut)
	return i >= 0 && (n <= cut.Count+cut.Remade || !l.Closings[i].KnowsTails())
}

// rulesOut reports whether p is a survivor that was told that e doesn't follow a stream's first count entries.
func (p *Peer) rulesOut(s entry.Outpost, count entry.Number, e *entry.Entry) bool {
	if p.Recovering || int(s) >= min(len(p.Prefixes), len(p.Relied)) || max(p.Prefixes[s].Count, p.Relied[s].Count) > count {
		return false
	}
	return e.Stamp <= p.Relied[s].Time || int(s) < len(p.Clocks) && e.AcceptedAt < p.Clocks[s]
}
