package restoring

import (
	"cmp"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/ledger/order"
	"meridian.example/meridian/internal/ledger/recovery"
	"meridian.example/meridian/internal/ledger/revoking"
)

// Move applies a step of the closing protocol, unless it is out of date.
func (rc *Restorer) Move(m *closing.Move) error {
	s, m := rc.State, m.Widened(rc.Outposts)
	switch {
	case s.Halted || !s.Closing.Allows(m, s.Closings) || m.Staged != 0 && m.Staged != rc.Staged.Hash():
		return nil
	case m.Learn != nil:
		return rc.learn(m)
	case m.Doubt != nil:
		held, same, err := m.Doubt.Compare(rc.Streams.View)
		if err != nil || !held || same {
			return err
		}
		return rc.doubt(m.Doubt.Stream, m.Doubt.Count)
	case m.Forget != 0:
		return rc.forget(m.Forget, m.Shared)
	}
	rc.Mu.Lock()
	defer rc.Mu.Unlock()
	if m.Uncommitted != 0 {
		rc.Log.Warn("the last disk's newest entries were never committed, as another outpost can tell, so they are dropped", "first", m.Uncommitted)
		rc.overlookAfter(m.Uncommitted - 1)
	}
	switch {
	case m.Promise != nil:
		s.Pinned, _ = s.Frontier(rc.Order)
		if !s.Closing.Recovering { // covers may lie up to this watermark, on which a lost outpost may have spent
			rc.leaveRoom()
		}
		s.Closing.Promised = *m.Promise
		s.Closing.AtPromise = entry.Watermark{Count: rc.Streams.OwnCount(), Time: rc.Order.Watermark}
		if s.Closing.Recovering && rc.Format.Get() >= formats.V4 {
			s.HeldAtPromise = rc.Streams.Counts()
		}
		s.DeferFork()
		rc.Adviser.Withdraw()
		rc.Clearer.Withdraw()
	case m.Accept != nil:
		s.Closing.Accepted = m.Accept
	case m.Superseded:
		s.Halt(superseded)
	case m.Missed != 0:
		s.Halt("the other outposts have been through a restore that this one knows nothing of, so its disks are from the past")
	}
	for _, stream := range m.Trust {
		s.SetUnchecked(stream, 0)
	}
	s.Rank = max(s.Rank, m.Rank)
	return nil
}

// leaveRoom moves the own watermark on by the room for covers. It needs the lock.
func (rc *Restorer) leaveRoom() {
	if rc.Format.Get() >= formats.V5 {
		rc.Order.Pass(rc.Order.Watermark + rc.Order.Room.Stamps())
	}
}

const superseded = "another copy of this outpost has been restored, so this one must not go on"

// learn gives effect to the next closing. A survivor is an outpost that is not being restored.
func (rc *Restorer) learn(m *closing.Move) error {
	s, c := rc.State, m.Learn
	keep, floor, survivor := rc.Uncut(), history.Endless, !s.Closing.Recovering
	relied, _ := rc.Adviser.ReliedOn()
	if c.Spendable != nil { // it makes up for what was relied on
		relied = rc.Streams.Tip.Counts
	}
	for _, cut := range c.Cuts {
		keep[cut.Stream], floor = cut.Count, min(floor, cmp.Or(cut.OpensAfter, cut.Floor))
		if survivor && (cut.Stream == rc.Home || cut.Count < relied[cut.Stream]) {
			rc.Mu.Lock()
			defer rc.Mu.Unlock()
			s.Halt(superseded) // a live outpost's answer would have kept either from happening
			return nil
		}
	}
	// A closing leaves a newcomer out only if nobody holds its join. So any of its entries here come from a copy that the closing overrules.
	var unjoined entry.Outposts
	for o := range c.Absent.All() {
		joined := int(o) < rc.Founders || rc.Roster.First(entry.Join, o).Within(keep)
		if !joined && c.Needs[o].Count == 0 && !survivor && len(rc.Streams.View.Ahead(o))+int(rc.Streams.View.Count(o)) > 0 {
			keep[o], unjoined = 0, unjoined|1<<o
		}
	}
	rc.reportGivenUp(c)
	// A backup may have made entries final on a watermark that nobody else heard.
	if err := rc.Rewind(RewindTo{Keep: keep, Latest: floor, FinalStays: survivor}); err != nil {
		return err
	}
	sound, err := rc.Streams.SoundPosition(rc.Streams.Counts(), history.Endless)
	if err != nil {
		return err
	}
	rc.Mu.Lock()
	defer rc.Mu.Unlock()
	if s.Suspects != 0 && sound != rc.Streams.Tip.Position {
		s.RaiseFork("the final history here holds entries that a restore has contradicted")
	}
	rc.Order.Heard = slices.Clone(rc.Order.Heard)
	for o := range unjoined.All() {
		rc.unhear(o)
	}
	for _, cut := range c.Cuts {
		rc.Order.Heard[cut.Stream] = heardAfter(cut, rc.Streams.View.Count(cut.Stream))
		s.SetUnchecked(cut.Stream, min(s.UncheckedOf(cut.Stream), cut.Count))
		s.Suspects &^= 1 << cut.Stream
	}
	if s.Suspects == 0 && sound == rc.Streams.Tip.Position {
		s.Fork = "" // any other cause raises it again
	}
	if cut, ok := c.Cut(rc.Home); ok {
		if err := rc.closeOwn(c, cut); err != nil {
			return err
		}
		if s.Closing.Opens(c, rc.Home) {
			rc.Keeper.Confirm(cut.Revoked)
			rc.overlookUntoldTail(cut)
		} else {
			rc.tailOutlives(cut, c.KnowsTails())
			rc.Keeper.Follow(cut)
		}
	}
	if s.Closing.Opens(c, rc.Home) {
		s.Shown, s.Unchecked, s.Doubts, s.Excused = max(c.Shown, 1), nil, 0, 0
		s.Summing = c.OnArrival&(1<<rc.Home) != 0
		if rc.Format.Get() >= formats.V6 { // only a restore that waits is compared by it, and every step hashes it
			s.From = nil
		}
		s.SkipLostNumbers(rc.Accounts, rc.Own.Banks.Reserved())
		if err := rc.openWith(m); err != nil {
			return err
		}
		rc.leaveRoom() // or all that it must show again might not become final before its clock has passed the floor
		rc.ReopenUnclaimed()
	}
	if survivor && rc.Format.Get() >= formats.V8 {
		last, _, err := rc.Streams.View.Get(rc.Home, min(c.Needs[rc.Home].Count, rc.Streams.OwnCount()))
		if err != nil {
			return err
		}
		s.Needed = append(slices.Clip(s.Needed), recovery.Needed{Closing: c.ID, Stamp: last.Stamp})
	}
	rc.Adviser.FollowCovers(c)
	s.Closing.Learn(c, rc.Home)
	s.HeldAtPromise = nil
	s.Closings, s.Pinned, rc.Streams.LinkCursor, rc.Streams.Refuted = append(slices.Clone(s.Closings), *c), 0, nil, 0
	return nil
}

// ForgetOverduePlans keeps a promise from going out as the recovery ends. Its plan may have been cancelled
// since the copy was made, and the operator would have no time to say so. If every outpost was lost the clock
// may still be the copy's, so this lasts until the clock is in no doubt. It needs the lock.
func (rc *Restorer) ForgetOverduePlans() {
	if rc.Order.ForgetOverdue(rc.Streams.Doubts.Lasts(rc.Home)) > 0 {
		rc.Log.Warn("a conjunction whose promise fell due before the restore ended has been dropped; plan it again if it is still to come")
	}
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
func (rc *Restorer) openWith(m *closing.Move) error {
	tail, err := rc.renumberTail(m.Tail, m.Learn)
	if err == nil && m.Staged != 0 {
		m.Covers, err = rc.Staged.Covers()
	}
	if *rc.Staged = (closing.Staged{}); err != nil || len(tail)+len(m.Covers) == 0 {
		return err
	}
	cut, _ := m.Learn.Cut(rc.Home)
	entries := cut.Opening(tail, m.Covers)
	relinkAround(entries, m.Covers, entry.ID{Stream: rc.Home, Number: rc.Streams.OwnCount() + 1, Incarnation: cut.Opens})
	rc.Order.Observe(entries[len(entries)-1].AcceptedAt)
	rc.putBack(entries)
	rc.State.Restorations[len(rc.State.Restorations)-1].Remade = entry.Number(len(tail))
	rc.Log.Warn("credits that had been spent were missing", "covers", len(m.Covers), "made_again", len(tail))
	return nil
}

// closeOwn ends an incarnation of the outpost's own stream. It needs the lock.
func (rc *Restorer) closeOwn(c *closing.Closing, cut closing.Cut) error {
	s := rc.State
	rc.Order.Heard[rc.Home] = order.Heard{}
	rc.Order.Pass(cut.Floor)
	rc.Order.Promise = entry.Watermark{}
	s.KeysUpTo = min(s.KeysUpTo, cut.Count)
	last, _, err := rc.Streams.View.Get(rc.Home, cut.Count)
	// Times of acceptance never fall within a stream, and any lost outpost may have shown periods as final up to its clock.
	rc.Order.Observe(last.AcceptedAt)
	rc.Order.Running.ReachBack(last.AcceptedAt, rc.Genesis)
	for _, each := range c.Cuts {
		rc.Order.Observe(each.Dated)
	}
	r := recovery.Restoration{Ended: rc.Order.Reading, Backup: s.KeysUpTo, Recovered: cut.Count, Issued: cut.Issued}
	if rc.Format.Get() >= formats.V4 {
		r.Proposed = c.Proposed
	}
	if rc.Format.Get() >= formats.V4 && !s.Closing.Opens(c, rc.Home) { // what that restore cost is not this one's
		r.Remade, r.Backup, r.KeysUnknown = cut.Remade, cmp.Or(cut.Keyless, cut.Count+1)-1, cut.Keyless == 0
	}
	s.Restorations = append(slices.Clone(s.Restorations), r)
	rc.Log.Warn("an incarnation of this outpost has been closed", "keys_kept_to", r.Backup, "entries_recovered_to", r.Recovered, "entries_issued_to", r.Issued)
	return err
}

// heard raises a count and a time to the highest that a stream's watermarks and its pieces behind gaps have told of.
func (rc *Restorer) heard(stream entry.Outpost, least entry.Watermark) entry.Watermark {
	heard := rc.Order.Heard[stream].Highest()
	heard.Count, heard.Time = max(heard.Count, least.Count), max(heard.Time, least.Time)
	for _, r := range rc.Streams.View.Ahead(stream) {
		heard.Count = max(heard.Count, r.Last)
	}
	return heard
}

// Answer is this outpost's part in a closing.
func (rc *Restorer) Answer() closing.Answer {
	s := rc.State
	a := closing.Answer{
		State: s.Closing, Halted: s.Halted,
		Closings: len(s.Closings), LastClosing: s.Closings.ID(), Root: s.Closings.Root(), Extended: s.Closings.Extended(),
	}
	a.Roster = closing.Roster{Vacant: rc.Roster.Unreported(), Gone: rc.Roster.Gone(rc.Streams.Tip.Counts), Aside: rc.Roster.Joining() || rc.Roster.Left.Has(rc.Home)}
	if s.Closing.Recovering {
		a.Keyed, a.Keeps = s.KeysUpTo, rc.Keeper.KeepsAll()
	}
	if s.Tail != nil && s.Closing.Recovering {
		a.Tail, a.Keyed = s.Tail.Told, max(a.Keyed, s.Tail.Keyed)
	}
	if !a.HasPromised() {
		return a
	}
	a.OnArrival, a.Arrived = rc.Clearer.State.EverChosen(), rc.Clearer.State.Reached
	if s.Tail != nil && slices.ContainsFunc(s.Tail.Entries, func(e entry.Entry) bool { return e.Kind == entry.Choice }) {
		a.OnArrival |= 1 << rc.Home
	}
	a.Final, a.FinalStamp = rc.Adviser.ReliedOn()
	a.Settled, a.Frontier, a.Spendable = rc.Streams.Tip.Counts, max(s.Pinned, rc.Streams.Tip.Stamp), max(a.FinalStamp, s.Shown, s.CoveredBy)
	for stream := range entry.Outpost(rc.Outposts) {
		heard := rc.heard(stream, entry.Watermark{Count: max(rc.Streams.View.Count(stream), a.Final[stream])})
		if stream == rc.Home {
			heard.Time = rc.Order.Watermark
		}
		relied := cmp.Or(rc.Order.Heard[stream].Broken, entry.Watermark{Count: rc.Streams.View.Count(stream), Time: rc.Order.Heard[stream].Usable})
		a.Heard, a.Relied, a.Clocks = append(a.Heard, heard), append(a.Relied, relied), append(a.Clocks, rc.Order.Heard[stream].Clock)
		if a.Revoked = append(a.Revoked, token.Tally{}); s.Closing.Promised.Lives[stream] != 0 {
			a.Revoked[stream] = revoking.TallyOf(s.RevokedAt, stream)
		}
	}
	return a
}
