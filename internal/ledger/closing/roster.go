package closing

import (
	"iter"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
)

// A ballot names the outposts that it leaves out (R22). One that has left is not needed once its last entry is final
// at another. A newcomer is not needed while nobody holds its join, since it serves only after every member has reported that entry.

// Roster is what an outpost's roster means for a closing. The caller carries it beside the Answer's encoding.
type Roster struct {
	// Vacant has the outposts whose joins it doesn't hold, and Gone those whose last entries are final there.
	Vacant, Gone entry.Outposts
	// Aside says that the outpost is still joining, or has written its last entry. Others may have made entries
	// final beyond its watermark, and may have decided closings without it.
	Aside bool
}

// anchors reports whether p is a survivor whose watermark every frontier has waited for.
func (p *Peer) anchors() bool { return !p.Recovering && !p.Roster.Aside }

// participants yields the peers that are not left out. One that has not been heard is nil.
func (l *Leader) participants() iter.Seq2[int, *Peer] {
	return func(yield func(int, *Peer) bool) {
		for o, p := range l.Peers {
			if !l.absent.Has(entry.Outpost(o)) && !yield(o, p) {
				return
			}
		}
	}
}

// gone has the outposts that another has reported as gone. That one must not be gone itself, since it has to supply their streams.
func (l *Leader) gone() entry.Outposts { return l.reportedGone(l.reportedGone(0) &^ (1 << l.Home)) }

// reportedGone ignores the reports of some outposts. The word of one that lacks the join counts only if no other
// holds it either, or the closing would keep a join and not the last entry, and finality would wait for that stream for ever.
func (l *Leader) reportedGone(ignored entry.Outposts) entry.Outposts {
	var ended, hearsay, joined entry.Outposts
	for o, p := range l.Peers {
		if others := ^entry.Outposts(1 << o); l.sameClosings(p) && !ignored.Has(entry.Outpost(o)) {
			ended |= others & p.Roster.Gone &^ p.Roster.Vacant
			hearsay |= others & p.Roster.Gone
			joined |= others &^ p.Roster.Vacant
		}
	}
	return ended | hearsay&^joined
}

// unneeded has the outposts that a ballot of this one should leave out, if it names these lives.
func (l *Leader) unneeded(lives []entry.Incarnation) entry.Outposts {
	vacant, remembered := entry.FirstOutposts(len(l.Peers)), false
	for o, p := range l.Peers {
		if l.sameClosings(p) {
			vacant, remembered = vacant&p.Roster.Vacant, remembered || p.anchors()
		}
		if lives != nil && lives[o] != 0 {
			vacant &^= 1 << o
		}
	}
	if !remembered { // every member that held a join may have lost it
		vacant = 0
	}
	return (vacant | l.gone()) &^ (1 << l.Home)
}

// added has the slots from one size of the roster up to another.
func added(was, outposts int) entry.Outposts {
	return entry.FirstOutposts(outposts) &^ entry.FirstOutposts(was)
}

func (c Closing) widened(outposts int) Closing {
	c.Absent |= added(len(c.Needs), outposts)
	c.Needs, c.Spendable = entry.Fit(c.Needs, outposts), entry.Fit(c.Spendable, outposts)
	return c
}

func (c Call) widened(outposts int) Call {
	if c.Lives != nil {
		c.Absent, c.Lives = c.Absent|added(len(c.Lives), outposts), entry.Fit(c.Lives, outposts)
	}
	return c
}

func (p *Proposal) widened(outposts int) *Proposal {
	if p == nil {
		return nil
	}
	wide := &Proposal{p.Ballot, p.Closing.widened(outposts)}
	wide.Ballot.Absent |= added(len(p.Needs), outposts)
	return wide
}

// Widened gives the closings for a roster that has grown since. They leave the new slots out.
func (l Closings) Widened(outposts int) Closings {
	l = slices.Clone(l)
	for i := range l {
		l[i] = l[i].widened(outposts)
	}
	return l
}

// Widened is likewise.
func (s State) Widened(outposts int) State {
	s.Promised, s.Accepted = s.Promised.widened(outposts), s.Accepted.widened(outposts)
	return s
}

// Widened is likewise.
func (m Move) Widened(outposts int) *Move {
	if m.Accept = m.Accept.widened(outposts); m.Promise != nil {
		m.Promise = new(m.Promise.widened(outposts))
	}
	if m.Learn != nil {
		m.Learn = new(m.Learn.widened(outposts))
	}
	return &m
}

// Widen fits the answer of an outpost whose roster had fewer slots.
func (a *Answer) Widen(was, outposts int) {
	a.State, a.Teaches = a.Widened(outposts), a.Teaches.Widened(outposts)
	a.Roster.Vacant |= added(was, outposts)
	a.Final, a.Settled = entry.Fit(a.Final, outposts), entry.Fit(a.Settled, outposts)
	a.Heard, a.Relied = entry.Fit(a.Heard, outposts), entry.Fit(a.Relied, outposts)
	a.Clocks, a.Revoked = entry.Fit(a.Clocks, outposts), entry.Fit(a.Revoked, outposts)
}

// absences lists the sets of outposts that the answer's ballots and closings leave out, in the order of its encoding.
func (a *Answer) absences() []*entry.Outposts {
	all := []*entry.Outposts{&a.Promised.Absent}
	if a.HasPromised() && a.Accepted != nil {
		all = append(all, &a.Accepted.Ballot.Absent)
	}
	for _, c := range a.closings() {
		all = append(all, &c.Absent)
	}
	return all
}

// appendAbsences appends nothing unless some outpost is left out.
func (a *Answer) appendAbsences(dst []byte) []byte {
	all := a.absences()
	if slices.ContainsFunc(all, func(absent *entry.Outposts) bool { return *absent != 0 }) {
		for _, absent := range all {
			dst = wire.Uint(dst, *absent)
		}
	}
	return dst
}

func (a *Answer) readAbsences(r *wire.Reader) {
	for _, absent := range a.absences() {
		*absent = entry.Outposts(r.Uint())
	}
}

// Wider is p for a roster that has grown since it was heard.
func (p *Peer) Wider(was, outposts int) *Peer {
	wide := *p
	wide.Widen(was, outposts)
	wide.Holds, wide.Prefixes = entry.Fit(p.Holds, outposts), entry.Fit(p.Prefixes, outposts)
	return &wide
}
