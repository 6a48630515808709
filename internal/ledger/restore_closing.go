package ledger

import (
	"cmp"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/ledger/order"
)

// move applies a step of the closing protocol, unless it is out of date.
func (rc *recoverer) move(m *closing.Move) error {
	s := rc.state
	switch {
	case s.Halted || !s.Closing.Allows(m, s.Lineage):
		return nil
	case m.Learn != nil:
		return rc.learn(m)
	case m.Doubt != nil:
		held, same, err := m.Doubt.Compare(rc.streams.view)
		if err != nil || !held || same {
			return err
		}
		return rc.doubt(m.Doubt.Stream, m.Doubt.Count)
	case m.Forget != 0:
		return rc.forget(m.Forget, m.Shared)
	}
	rc.mu.Lock()
	defer rc.mu.Unlock()
	switch {
	case m.Promise != nil:
		s.Pinned, _ = s.frontier(rc.order)
		s.Closing.Promised = *m.Promise
		s.Closing.AtPromise = entry.Watermark{Count: rc.streams.ownCount(), Time: rc.order.Watermark}
		if s.Closing.Recovering && rc.format.get() >= Format4 {
			s.HeldAtPromise = rc.streams.counts()
		}
		s.deferFork()
		rc.adviser.withdraw()
	case m.Accept != nil:
		s.Closing.Accepted = m.Accept
	case m.Superseded:
		s.halt(superseded)
	case m.Missed != 0:
		s.halt("the other outposts have been through a restore that this one knows nothing of, so its disks are from the past")
	}
	for _, stream := range m.Trust {
		s.setUnchecked(stream, 0)
	}
	s.Rank = max(s.Rank, m.Rank)
	return nil
}

const superseded = "another copy of this outpost has been restored, so this one must not go on"

// learn gives effect to the next closing. A survivor is an outpost that is not being restored.
func (rc *recoverer) learn(m *closing.Move) error {
	s, c := rc.state, m.Learn
	keep, floor, survivor := rc.uncut(), history.Endless, !s.Closing.Recovering
	relied, _ := rc.adviser.reliedOn()
	if c.Spendable != nil { // it makes up for what was relied on
		relied = rc.streams.tip.Counts
	}
	for _, cut := range c.Cuts {
		keep[cut.Stream], floor = cut.Count, min(floor, cmp.Or(cut.OpensAfter, cut.Floor))
		if survivor && (cut.Stream == rc.home || cut.Count < relied[cut.Stream]) {
			rc.mu.Lock()
			defer rc.mu.Unlock()
			s.halt(superseded) // a live outpost's answer would have kept either from happening
			return nil
		}
	}
	// A backup may have made entries final on a watermark that nobody else heard.
	if err := rc.rewind(rewindTo{Keep: keep, Latest: floor, FinalStays: survivor}); err != nil {
		return err
	}
	sound, err := rc.streams.soundPosition(rc.streams.counts(), history.Endless)
	if err != nil {
		return err
	}
	rc.mu.Lock()
	defer rc.mu.Unlock()
	if s.Suspects != 0 && sound != rc.streams.tip.Position {
		s.fork("the final history here holds entries that a restore has contradicted")
	}
	rc.order.Heard = slices.Clone(rc.order.Heard)
	for _, cut := range c.Cuts {
		rc.order.Heard[cut.Stream] = heardAfter(cut, rc.streams.view.Count(cut.Stream))
		s.setUnchecked(cut.Stream, min(s.unchecked(cut.Stream), cut.Count))
		s.Suspects &^= 1 << cut.Stream
	}
	if s.Suspects == 0 && sound == rc.streams.tip.Position {
		s.Fork = "" // any other cause raises it again
	}
	if cut, ok := c.Cut(rc.home); ok {
		if err := rc.closeOwn(c, cut); err != nil {
			return err
		}
		if s.Closing.Opens(c, rc.home) {
			rc.keeper.confirmTokens(cut.Revoked)
		} else {
			rc.tailOutlives(cut, c.KnowsTails())
			rc.keeper.followTokens(cut)
		}
	}
	if s.Closing.Opens(c, rc.home) {
		s.Shown, s.Unchecked, s.Doubts = max(c.Shown, 1), nil, 0
		s.skipLostNumbers(rc.accounts.HighestAccount)
		if err := rc.openWith(m); err != nil {
			return err
		}
		if s.Tail == nil { // or else its entries come first
			rc.reopenUnclaimed()
		}
	}
	rc.adviser.followCovers(c)
	s.Closing.Learn(c, rc.home)
	s.HeldAtPromise = nil
	s.Lineage, s.Pinned, rc.streams.linkCursor, rc.streams.refuted = append(slices.Clone(s.Lineage), *c), 0, nil, 0
	return nil
}

// heardAfter is the watermarks that a cut gives its stream, of which so many entries are held.
func heardAfter(cut closing.Cut, held entry.Number) order.Heard {
	floor := []entry.Watermark{{Count: cut.Count + cut.Covers, Time: cut.Floor}}
	if cut.InPlace { // only its new incarnation can say how many entries lie below the floor
		floor[0].Time = cut.OpensAfter
	}
	switch {
	case held < cut.Count:
		return order.Heard{Waiting: floor}
	case cut.Covers > 0:
		return order.Heard{Usable: cut.OpensAfter, Waiting: floor}
	}
	return order.Heard{Usable: floor[0].Time}
}

// openWith begins the outpost's new incarnation with the covers, and the part of its tail, that a move brings. It needs the lock.
func (rc *recoverer) openWith(m *closing.Move) error {
	tail, err := rc.renumberTail(m.Tail)
	if err != nil || len(tail)+len(m.Covers) == 0 {
		return err
	}
	cut, _ := m.Learn.Cut(rc.home)
	entries := cut.Opening(tail, m.Covers)
	rc.order.Observe(entries[len(entries)-1].AcceptedAt)
	rc.putBack(entries)
	rc.state.Restorations[len(rc.state.Restorations)-1].Remade = entry.Number(len(tail))
	rc.log.Warn("credits that had been spent were missing", "covers", len(m.Covers), "made_again", len(tail))
	return nil
}

// closeOwn ends an incarnation of the outpost's own stream. It needs the lock.
func (rc *recoverer) closeOwn(c *closing.Closing, cut closing.Cut) error {
	s := rc.state
	rc.order.Heard[rc.home] = order.Heard{}
	rc.order.Cover(cut.Floor)
	rc.order.Promise = entry.Watermark{}
	s.KeysUpTo = min(s.KeysUpTo, cut.Count)
	last, _, err := rc.streams.view.Get(rc.home, cut.Count)
	// Times of acceptance never fall within a stream, and any lost outpost may have shown periods as final up to its clock.
	rc.order.Observe(last.AcceptedAt)
	rc.order.Running.ReachBack(last.AcceptedAt, rc.genesis)
	for _, each := range c.Cuts {
		rc.order.Observe(each.Dated)
	}
	r := Restoration{Ended: rc.order.Reading, Backup: s.KeysUpTo, Recovered: cut.Count, Issued: cut.Issued}
	if rc.format.get() >= Format4 {
		r.Proposed = c.Proposed
	}
	if rc.format.get() >= Format4 && !s.Closing.Opens(c, rc.home) { // what that restore cost is not this one's
		r.Remade, r.Backup, r.KeysUnknown = cut.Remade, cmp.Or(cut.Keyless, cut.Count+1)-1, cut.Keyless == 0
	}
	s.Restorations = append(slices.Clone(s.Restorations), r)
	rc.log.Warn("an incarnation of this outpost has been closed", "keys_kept_to", r.Backup, "entries_recovered_to", r.Recovered, "entries_issued_to", r.Issued)
	return err
}

// heard raises a count and a time to the highest that a stream's watermarks and its pieces behind gaps have told of.
func (rc *recoverer) heard(stream entry.Outpost, least entry.Watermark) entry.Watermark {
	heard := rc.order.Heard[stream].Highest()
	heard.Count, heard.Time = max(heard.Count, least.Count), max(heard.Time, least.Time)
	for _, r := range rc.streams.view.Ahead(stream) {
		heard.Count = max(heard.Count, r.Last)
	}
	return heard
}

// answer is this outpost's part in a closing.
func (rc *recoverer) answer() closing.Answer {
	s := rc.state
	a := closing.Answer{
		State: s.Closing, Halted: s.Halted,
		Closings: len(s.Lineage), Lineage: s.Lineage.ID(), Root: s.Lineage.Root(), Extended: s.Lineage.Extended(),
	}
	if s.Closing.Recovering {
		a.Keyed, a.Keeps = s.KeysUpTo, rc.keeper.keepsAll()
	}
	if s.Tail != nil && s.Closing.Recovering {
		a.Tail, a.Keyed = s.Tail.Told, max(a.Keyed, s.Tail.Keyed)
	}
	if !a.HasPromised() {
		return a
	}
	a.Final, a.FinalStamp = rc.adviser.reliedOn()
	a.Settled, a.Frontier, a.Spendable = rc.streams.tip.Counts, max(s.Pinned, rc.streams.tip.Stamp), max(a.FinalStamp, s.Shown, s.CoveredBy)
	for stream := range entry.Outpost(rc.outposts) {
		heard := rc.heard(stream, entry.Watermark{Count: max(rc.streams.view.Count(stream), a.Final[stream])})
		if stream == rc.home {
			heard.Time = rc.order.Watermark
		}
		relied := cmp.Or(rc.order.Heard[stream].Broken, entry.Watermark{Count: rc.streams.view.Count(stream), Time: rc.order.Heard[stream].Usable})
		a.Heard, a.Relied, a.Clocks = append(a.Heard, heard), append(a.Relied, relied), append(a.Clocks, rc.order.Heard[stream].Clock)
		if a.Revoked = append(a.Revoked, token.Tally{}); s.Closing.Promised.Lives[stream] != 0 {
			a.Revoked[stream] = tallyOf(s.RevokedAt, stream)
		}
	}
	return a
}
