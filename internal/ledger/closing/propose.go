package closing

import (
	"math"

	"meridian.example/meridian/internal/base/entry"
)

// propose is the closer's move, once every outpost has promised its ballot.
func (l *Leader) propose() (*Move, Wait, error) {
	ballot := l.self().Promised.Ballot
	if l.unneeded(l.self().Promised.Lives) != ballot.Absent { // an answer has told of a join or a last entry
		return &Move{Promise: l.outbid(l.self().Promised)}, Wait{}, nil
	}
	for _, wait := range []Wait{
		l.await(Halted, func(_ entry.Outpost, p *Peer) bool { return p != nil && p.Halted }),
		l.awaitPromises(ballot),
	} {
		if wait.Reason != 0 {
			return nil, wait, nil
		}
	}
	if c := l.mayBeDecided(); c != nil {
		return l.accept(&Proposal{ballot, *c})
	}
	if wait := l.await(Gathering, l.incomplete); wait.Reason != 0 {
		return nil, wait, nil
	}
	for s := range l.absent.All() { // the others serve its stream
		if l.unchecked(s) || l.Streams.Count(s) < l.seen(s) {
			return nil, Wait{Reason: Gathering, Outposts: []entry.Outpost{s}}, nil
		}
	}
	if wait := l.awaitBystanders(); wait.Reason != 0 {
		return nil, wait, nil
	}
	if wait, err := l.awaitMissedJoins(); wait.Reason != 0 || err != nil {
		return nil, wait, err
	}
	c, wait, err := l.choose()
	if c == nil {
		return nil, wait, err
	}
	if move, wait, err := l.cover(c); move != nil || wait.Reason != 0 || err != nil {
		return move, wait, err
	}
	return &Move{Accept: &Proposal{ballot, *c}}, Wait{}, nil
}

func (l *Leader) awaitPromises(ballot Ballot) Wait {
	return l.await(Unanswered, func(_ entry.Outpost, p *Peer) bool { return !l.sameClosings(p) || p.Promised.Ballot != ballot })
}

// mayBeDecided gives the closing that an earlier ballot may have decided, or nil. A decision needs
// every outpost's acceptance. So if an outpost that has lost nothing since has not accepted the
// closing, it was not decided.
func (l *Leader) mayBeDecided() *Closing {
	var latest *Proposal
	for _, p := range l.participants() {
		if p.Accepted != nil && (latest == nil || p.Accepted.Ballot.Above(latest.Ballot)) {
			latest = p.Accepted
		}
	}
	if latest == nil {
		return nil
	}
	for o, p := range l.participants() {
		// An outpost that the closing cuts, and that isn't recovering, is an old copy that still
		// runs. It proves nothing.
		_, cut := latest.Cut(entry.Outpost(o))
		remembers := !p.Recovering && !cut || p.Opens(&latest.Closing, entry.Outpost(o))
		if remembers && !(latest.Ballot.Absent | latest.Absent).Has(entry.Outpost(o)) && (p.Accepted == nil || p.Accepted.ID != latest.ID) {
			return nil
		}
	}
	return &latest.Closing
}

// seen bounds how much of a survivor's stream a lost outpost can have spent from. That is the
// stream's length when the survivor promised, or more if an old copy of an outpost has since made
// more of it final, or an outpost that promised later has cleared more of it on arrival.
func (l *Leader) seen(s entry.Outpost) entry.Number {
	var count entry.Number
	if !l.absent.Has(s) {
		count = l.Peers[s].AtPromise.Count
	}
	for _, p := range l.participants() {
		if l.absent.Has(s) && (p.Roster.Gone &^ p.Roster.Vacant).Has(s) {
			count = max(count, p.Heard[s].Count)
		} else if !p.Recovering {
			count = max(count, p.Final[s], p.arrived(s))
		}
	}
	return count
}

// incomplete reports whether the closer must wait for more of a stream: because it needs more, or
// because a peer holds the next entry of a lost stream, or one that the home's tail may lead up to.
func (l *Leader) incomplete(s entry.Outpost, home *Peer) bool {
	count := l.Streams.Count(s)
	if l.unchecked(s) || !home.Recovering {
		return l.unchecked(s) || count < l.seen(s)
	}
	for _, p := range l.participants() {
		if p.continues(s, count, home.Tail) {
			return true
		}
	}
	return false
}

// choose keeps all that can be kept of the lost streams, in whole atomic batches. Whoever has made a row final holds them all.
func (l *Leader) choose() (_ *Closing, _ Wait, err error) {
	var lost []entry.Outpost
	counts := make([]entry.Number, len(l.Peers))
	c := &Closing{ID: l.newID(), Proposed: l.Wall, Shown: math.MaxInt64, Absent: l.absent}
	for s := range l.absent.All() {
		counts[s] = l.seen(s)
	}
	for i, p := range l.participants() {
		if s := entry.Outpost(i); !p.Recovering {
			if counts[s] = l.seen(s); p.anchors() {
				c.Shown = min(c.Shown, p.AtPromise.Time)
			}
		} else if counts[s], err = l.consistentCount(s); err != nil {
			return nil, Wait{}, err
		} else if counts[s], _, err = l.Streams.Whole(s, counts[s]); err != nil {
			return nil, Wait{}, err
		} else {
			lost = append(lost, s)
		}
	}
	var newest entry.Stamp
	for _, s := range lost {
		if wait := l.await(Disputed, func(_ entry.Outpost, p *Peer) bool {
			return !p.Recovering && int(s) < len(p.Settled) && p.Settled[s] > counts[s]
		}); wait.Reason != 0 {
			return nil, wait, nil
		}
		last, _, err := l.Streams.Get(s, counts[s])
		if err != nil {
			return nil, Wait{}, err
		}
		c.Cuts, newest = append(c.Cuts, l.cut(s, counts[s], &last)), max(newest, last.Stamp, l.Peers[s].Tail.Advised)
	}
	if c.Shown == math.MaxInt64 { // nobody remembers, so any kept entry may have been final, and any advice spent
		if c.Shown, err = l.newestOf(counts, newest); err != nil {
			return nil, Wait{}, err
		}
		c.Shown = min(c.Shown, l.lowestWatermark(c.Cuts))
	}
	c.Shown = min(c.Shown, l.lostWatermark(c.Cuts))
	for i := range c.Cuts { // no new entry may sort among those that a lost outpost showed as final
		c.Cuts[i].Floor = max(c.Cuts[i].Floor, c.Shown)
	}
	for s, count := range counts {
		chain, err := l.Streams.Chain(entry.Outpost(s), count)
		if err != nil {
			return nil, Wait{}, err
		}
		c.Needs = append(c.Needs, Prefix{count, chain})
	}
	return c, Wait{}, nil
}

// newestOf raises a stamp to the highest among so many entries of each stream.
func (l *Leader) newestOf(counts []entry.Number, newest entry.Stamp) (entry.Stamp, error) {
	for s, count := range counts {
		last, _, err := l.Streams.Get(entry.Outpost(s), count)
		if err != nil {
			return 0, err
		}
		newest = max(newest, last.Stamp)
	}
	return newest, nil
}

// newID draws the ID of a closing, by the rule of KnowsTails.
func (l *Leader) newID() uint64 {
	return max(l.Random()&^1, 2)
}

// lostWatermark bounds the lost outposts' own watermarks, and so their frontiers, unless one had made a
// promise that nobody heard. Without it they would take on the survivors' promises, and finality would wait for those.
func (l *Leader) lostWatermark(cuts []Cut) (bound entry.Stamp) {
	for _, p := range l.participants() {
		bound = max(bound, p.Stamping)
	}
	for _, cut := range cuts {
		bound = max(bound, cut.Floor)
	}
	return bound
}

// lowestWatermark bounds every frontier and advice when all outposts are lost, unless one had made a promise that no copy has.
// Without it they would all take on the promise under which one of them has paid. The copies' clocks may be old, so the wall clock counts too.
func (l *Leader) lowestWatermark(cuts []Cut) entry.Stamp {
	bound := entry.Stamp(math.MaxInt64)
	for _, cut := range cuts {
		if !l.Peers[cut.Stream].Roster.Aside && !l.self().Roster.Vacant.Has(cut.Stream) { // finality waits only for members
			bound = min(bound, cut.Floor)
		}
	}
	for _, p := range l.participants() {
		bound = max(bound, p.Stamping, p.Tail.Advised)
	}
	return max(bound, entry.Stamp(l.Wall))
}

// consistentCount is how much of a lost stream fits every survivor's final history and
// watermarks. It falls short of what is held if the stream's home had forked.
func (l *Leader) consistentCount(s entry.Outpost) (count entry.Number, err error) {
	if l.self().Roster.Vacant.Has(s) { // its join is lost, so the others have gone on without its entries
		return 0, nil
	}
	var final entry.Number
	for _, p := range l.participants() {
		if !p.Recovering {
			final = max(final, p.Final[s], p.arrived(s))
		}
	}
	count = l.Streams.Count(s)
	for _, p := range l.participants() {
		if p.Recovering {
			continue
		}
		// An entry that is final anywhere, or has cleared on arrival, stays whatever watermark it broke.
		relied := entry.Watermark{Count: max(p.Relied[s].Count, final), Time: p.Relied[s].Time}
		for i, w := range []entry.Watermark{relied, {Count: p.Final[s], Time: p.FinalStamp - 1}} {
			// Nobody could count the entries that were made in place, so an advice doesn't.
			if w.Count >= count || i > 0 && l.Closings.opening(s, w.Count+1).InPlace && w.Time <= l.Closings.opening(s, w.Count+1).Floor {
				continue
			}
			next, _, err := l.Streams.Get(s, w.Count+1)
			if err != nil {
				return 0, err
			}
			if next.Stamp <= w.Time {
				count = w.Count
			}
		}
	}
	return count, nil
}

func (l *Leader) cut(s entry.Outpost, count entry.Number, last *entry.Entry) Cut {
	before := l.Closings.opening(s, count+1) // a later cut says nothing of the entries that are lost from before it
	cut := Cut{Stream: s, Count: count, Opens: l.Peers[s].Life, Floor: last.Stamp, Issued: count, Remade: max(l.Peers[s].Tail.Last, count) - count}
	if before.InPlace { // its floor gave no watermark
		cut.Floor = max(cut.Floor, before.Floor)
	}
	for _, p := range l.participants() {
		cut.Floor, cut.Issued = max(cut.Floor, p.Heard[s].Time, p.FinalStamp), max(cut.Issued, p.Heard[s].Count)
	}
	cut.Keyless, cut.Dated = min(l.Peers[s].Keyed, count)+1, max(last.AcceptedAt, before.Dated)
	for _, p := range l.participants() {
		if int(s) < len(p.Clocks) {
			cut.Dated, cut.Revoked = max(cut.Dated, p.Clocks[s]), p.Revoked[s].Merge(cut.Revoked)
		}
	}
	if keeps := l.Peers[s].Keeps; keeps != nil && keeps.Revoked.IncludesAll(cut.Revoked, nil) {
		cut.KeptTokens = new(keeps.Tokens)
	}
	return cut
}
