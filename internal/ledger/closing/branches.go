package closing

import (
	"cmp"
	"slices"
)

// Once every outpost has been lost twice, backups can know of lineages that
// contradict each other. This file chooses the branch that stands. Safety doesn't
// depend on the choice, since only a recovering outpost gives its lineage up, and
// no closing is decided until all have the same one.

// outranks reports whether a's lineage should win over b's. A survivor's lineage wins, because a
// survivor can't give it up. Otherwise the one that was extended last wins.
func (a *Answer) outranks(b *Answer) bool {
	switch {
	case a.Halted != b.Halted:
		return b.Halted
	case a.Recovering != b.Recovering:
		return b.Recovering
	}
	return cmp.Or(cmp.Compare(a.Extended, b.Extended), cmp.Compare(a.Lineage, b.Lineage)) > 0
}

// overruled reports whether a recovering outpost must give its branch up, and how many closings it
// keeps. Giving up loses the payments made under the other closings, so the outpost first waits
// until every peer has echoed its rank. An answer without the echo may come from a life that has
// since been lost, on a branch that no backup has.
func (l *Leader) overruled() (shared int, _ bool) {
	best := l.self()
	for _, p := range l.Peers {
		if p != l.self() && (p == nil || l.rankAt(p) != l.Rank) {
			return 0, false
		}
		if p.outranks(&best.Answer) {
			best = p
		}
	}
	return l.diverged(best)
}

// diverged reports whether the closings that p has sent show its lineage to differ from this
// outpost's, and how many closings the two share.
func (l *Leader) diverged(p *Peer) (shared int, _ bool) {
	shared = p.Closings - len(p.Teaches)
	if shared < 0 || shared > len(l.Lineage) || l.Lineage[:shared].ID() != p.After {
		return 0, false
	}
	for i := 0; i < len(p.Teaches) && shared < len(l.Lineage); i++ {
		if l.Lineage[shared].ID != p.Teaches[i].ID {
			return shared, true
		}
		shared++
	}
	return 0, false
}

// Knows is how many of a lineage's closings need not be sent to the outpost that gave this answer.
// A recovering outpost that may be on another branch needs them all, to find where the branches
// diverge.
func (a *Answer) Knows(lineage Lineage) int {
	if _, prefix := lineage.Since(a.Lineage); a.Recovering && !prefix {
		return 0
	}
	return a.Closings
}

// mayBeOverruled reports whether p's lineage may have to give way to another peer's. A recovering
// outpost doesn't learn closings from such a peer. Otherwise two outposts could take turns to give
// a branch up and to learn it back from each other, for ever.
func (l *Leader) mayBeOverruled(p *Peer) bool {
	return slices.ContainsFunc(l.Peers, func(rival *Peer) bool {
		return rival != nil && !l.sameLineage(rival) && rival.Root != p.Root && rival.outranks(&p.Answer)
	})
}
