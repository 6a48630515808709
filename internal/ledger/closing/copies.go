package closing

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// An entry's id includes its incarnation, so a lost entry is never confused with a later one. But
// copies can still contradict each other. A backup may be of an outpost that had forked, and once
// every outpost has been lost twice, backups may know of different closings. Nothing here can tell
// which side's payments matter more, so the closing stops until the operator has restored one side again.

// current reports whether p's answer was written after this outpost's restore, if it is recovering.
// An earlier answer may lack what the lost life sent last, or come from a life that is lost itself.
func (l *Leader) current(p *Peer) bool {
	return p != nil && (!l.self().Recovering || l.rankAt(p) == l.Rank)
}

// compareCopies lists the peers whose copy of a stream differs from the one here, and those that
// hold more of it, so that only their next piece can tell. A halted outpost's copy doesn't count.
func (l *Leader) compareCopies(s entry.Outpost) (differing, longer []entry.Outpost, err error) {
	for o, p := range l.participants() {
		if p == l.self() || !l.sameClosings(p) || !l.current(p) || p.Halted {
			continue
		}
		switch held, same, err := l.compare(p.Prefixes[s]); {
		case err != nil:
			return nil, nil, err
		case !held:
			longer = append(longer, entry.Outpost(o))
		case !same:
			differing = append(differing, entry.Outpost(o))
		}
	}
	return differing, longer, nil
}

// checkBackup gives a Trust move for the streams of the backup that every peer confirms, if there are any.
func (l *Leader) checkBackup() (*Move, error) {
	if l.await(Unheard, func(_ entry.Outpost, p *Peer) bool { return p != l.self() && (!l.sameClosings(p) || !l.current(p)) }).Reason != 0 {
		return nil, nil
	}
	var trusted []entry.Outpost
	for s := range entry.Outpost(len(l.Peers)) {
		if !l.unchecked(s) {
			continue
		}
		if differing, longer, err := l.compareCopies(s); err != nil {
			return nil, err
		} else if differing == nil && longer == nil {
			trusted = append(trusted, s)
		}
	}
	if trusted == nil {
		return nil, nil
	}
	return &Move{Trust: trusted}, nil
}

// explain replaces a wait by the contradiction, if there is one, that keeps it from ending.
func (l *Leader) explain(wait Wait) (Wait, error) {
	if w := l.await(Diverged, func(_ entry.Outpost, p *Peer) bool {
		return l.self().Recovering && l.current(p) && !p.Halted && l.diverged(p)
	}); w.Reason != 0 {
		return w, nil
	}
	for s := range entry.Outpost(len(l.Peers)) {
		if !l.unchecked(s) && (wait.Reason != Gathering || !slices.Contains(wait.Outposts, s)) {
			continue
		}
		differing, longer, err := l.compareCopies(s)
		if l.Refuted&(1<<s) != 0 {
			differing = append(differing, longer...)
		}
		if differing != nil || err != nil {
			return Wait{Reason: Contradicted, Outposts: differing, Stream: s}, err
		}
	}
	checking := l.await(Checking, func(_ entry.Outpost, p *Peer) bool { return p != l.self() && l.sameClosings(p) && p.Checking != 0 })
	if checking.Reason != 0 && (wait.Reason == Gathering || wait.Reason == Unaccepted) {
		return checking, nil
	}
	return wait, nil
}

// diverged reports whether the closings that p has sent show its list to differ from this outpost's.
func (l *Leader) diverged(p *Peer) bool {
	own, follows := l.Closings.Since(p.After)
	n := min(len(own), len(p.Teaches))
	return follows && own[:n].ID() != p.Teaches[:n].ID()
}

// contested reports whether a peer knows of another closing in c's place, or may do so.
func (l *Leader) contested(c *Closing) bool {
	unneeded := c.Absent
	for o, p := range l.Peers { // an outpost may have left after c, and been switched off
		if p != nil {
			unneeded |= p.Roster.Gone &^ (1 << o)
		}
	}
	return l.await(Diverged, func(o entry.Outpost, p *Peer) bool {
		if p == nil || unneeded.Has(o) || p.Halted || p.Closings <= len(l.Closings) {
			return p == nil && !unneeded.Has(o)
		}
		rival := l.taughtBy(p)
		return rival == nil || rival.ID != c.ID
	}).Reason != 0
}

// Knows is how many of some closings need not be sent to the outpost that gave this answer.
// A recovering outpost that may be on another branch needs them all, to find out.
func (a *Answer) Knows(closings Closings) int {
	if _, prefix := closings.Since(a.LastClosing); a.Recovering && !prefix {
		return 0
	}
	return a.Closings
}
