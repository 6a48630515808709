package ledger

import (
	"cmp"
	"errors"
	"slices"

	"meridian.example/meridian/internal/closing"
	"meridian.example/meridian/internal/entry"
	"meridian.example/meridian/internal/history"
)

// ErrHalted is the error of a call at an outpost whose state can't be trusted yet, or any longer.
var ErrHalted = errors.New("this outpost is recovering from a backup, or has found a fork; see the alarms in `meridian status`")

// Restore is the first command of an outpost that was restored, from a backup or from the genesis.
type Restore struct {
	// Life is random, and not 0. It names the incarnation that the outpost will open.
	Life entry.Incarnation `json:",omitempty"`
	// Rank should exceed that of every earlier restore. If a peer knows better, the leader raises it.
	Rank uint64 `json:",omitempty"`
	// Revoke lists tokens that were revoked after the backup was made.
	Revoke []TokenID `json:",omitempty"`
	// Era is set in place of Life by format 1.
	Era uint64 `json:",omitempty"`
}

// Restoration is what one restore cost this outpost.
type Restoration struct {
	// Ended is the outpost's clock when it learned of the cut.
	Ended entry.Time
	// Entries after Backup, up to Recovered, came back from peers without their keys.
	Backup, Recovered entry.Number
	// Entries after Recovered, up to Issued, are known to have been acknowledged
	// and are lost. So are any later ones, of which no peer had heard.
	Issued entry.Number
}

// recovery is the replicated state of restores and closings (R14).
type recovery struct {
	Closing closing.State `json:",omitzero"`
	// Rank orders this outpost's lives for its peers. It decides nothing but whose reports they read.
	Rank uint64 `json:",omitempty"`
	// Pinned is the frontier at which finality stopped, while Closing is frozen.
	Pinned entry.Stamp `json:",omitempty"`
	// Shown is how far the final history must reach before a reopened outpost serves again, or 0.
	Shown entry.Stamp `json:",omitempty"`
	// Unchecked is by stream: the entries from the backup that no survivor has borne
	// out yet. Doubts counts the times that one has contradicted them.
	Unchecked []entry.Number `json:",omitempty"`
	Doubts    int            `json:",omitempty"`
	// Suspects has a bit for each outpost that a fork has been laid to.
	Suspects uint64 `json:",omitempty"`
}

// recovering reports whether the outpost's own stream is closed to it, and open to what its peers send back.
func (l *Ledger) recovering() bool {
	return l.state.Closing.Recovering || l.state.Format == Format1 && l.state.era(l.home).recovering()
}

// unfit reports whether an answer from this outpost could leave out what it has acknowledged or shown.
func (l *Ledger) unfit() bool { return l.recovering() || l.state.Shown != 0 || l.state.Halted }

// Serves reports whether reads and payments may be answered.
func (l *Ledger) Serves() bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return !l.unfit()
}

// betweenSteps gives the last step its effect, makes a change that needs the
// streams and the history to stand still, and publishes it at once.
func (l *Ledger) betweenSteps(index uint64, change func() error) error {
	if err := l.install(); err != nil {
		return err
	}
	l.step.Store(nil)
	if err := change(); err != nil {
		return err
	}
	l.publish(index)
	return nil
}

func (l *Ledger) restore(r *Restore) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := &l.state
	for stream := range entry.Outpost(l.outposts) { // peers send again whatever is sound
		if err := l.store.DiscardParked(stream, l.accounts.unpend); err != nil {
			return err
		}
	}
	l.view = l.store.View()
	if !l.recovering() { // a backup made during a recovery lacks the same keys as the one before
		s.KeysUpTo = l.view.Count(l.home)
	}
	// A plan may have been cancelled since, and its promise could not be taken back.
	s.Plans = slices.DeleteFunc(slices.Clone(s.Plans), func(p Plan) bool { return !p.Promised })
	s.LinkCursor = nil
	for _, id := range r.Revoke {
		s.revoke(id)
	}
	if r.Life == 0 {
		s.beginEra(l.home, r.Era)
	} else {
		l.beginLife(r.Life, r.Rank)
	}
	return nil
}

// beginLife forgets every promise and watermark of the life that the state comes from. It needs the lock.
func (l *Ledger) beginLife(life entry.Incarnation, rank uint64) {
	s := &l.state
	// Two restores at one instant must not have one rank.
	rank = max(rank, l.rank()+1) + uint64(life)%(1<<20)
	s.recovery = recovery{Closing: closing.State{Life: life, Recovering: true}, Rank: rank}
	for stream := range entry.Outpost(l.outposts) {
		s.Unchecked = append(s.Unchecked, l.view.Count(stream))
	}
	s.Marks, s.Halted, s.Fork = make([]marks, l.outposts), false, ""
}

func (l *Ledger) rank() uint64 { return max(l.state.Rank, l.state.era(l.home).ID) }

// move applies a step of the closing protocol, unless it is out of date.
func (l *Ledger) move(m *closing.Move) error {
	s := &l.state
	switch {
	case s.Halted || !s.Closing.Allows(m, s.Lineage):
		return nil
	case m.Learn != nil:
		return l.learn(m.Learn)
	case m.Doubt != nil:
		held, same, err := m.Doubt.Compare(l.view)
		if err != nil || !held || same {
			return err
		}
		return l.doubt(m.Doubt.Stream, m.Doubt.Count)
	case m.Forget != 0:
		return l.forget(m.Forget)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case m.Promise != nil:
		s.Pinned, _ = s.frontier(l.home)
		s.Closing.Promised = *m.Promise
		s.Closing.AtPromise = entry.Watermark{Count: l.view.Count(l.home), Time: s.Watermark}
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

func (s *state) halt(why string) { s.Fork, s.Halted = why, true }

// learn gives effect to the next closing.
func (l *Ledger) learn(c *closing.Closing) error {
	s := &l.state
	keep, floor, survivor := l.uncut(), history.Endless, !s.Closing.Recovering
	for _, cut := range c.Cuts {
		keep[cut.Stream], floor = cut.Count, min(floor, cut.Floor)
		if survivor && (cut.Stream == l.home || cut.Count < l.tip.Counts[cut.Stream]) {
			l.mu.Lock()
			defer l.mu.Unlock()
			s.halt(superseded) // a live outpost's answer would have kept either from happening
			return nil
		}
	}
	// A backup may have made entries final on a watermark that nobody else heard.
	if err := l.rewind(rewindTo{Keep: keep, Latest: floor, FinalStays: survivor}); err != nil {
		return err
	}
	sound, err := l.current().soundPosition(l.counts(), history.Endless)
	if err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	s.Marks = slices.Clone(s.Marks)
	for _, cut := range c.Cuts {
		s.Marks[cut.Stream] = marks{Usable: cut.Floor}
		if l.view.Count(cut.Stream) < cut.Count {
			s.Marks[cut.Stream] = marks{Waiting: []entry.Watermark{{Count: cut.Count, Time: cut.Floor}}}
		}
		s.setUnchecked(cut.Stream, min(s.unchecked(cut.Stream), cut.Count))
		s.Suspects &^= 1 << cut.Stream
	}
	if s.Suspects == 0 && sound == l.tip.Position {
		s.Fork = "" // any other cause raises it again
	}
	if cut, ok := c.Cut(l.home); ok {
		if err := l.closeOwn(cut); err != nil {
			return err
		}
	}
	if s.Closing.Opens(c, l.home) {
		s.Shown, s.Unchecked, s.Doubts = max(c.Shown, 1), nil, 0
	}
	s.Closing.Learn(c, l.home)
	s.Lineage, s.Pinned, s.LinkCursor = append(slices.Clone(s.Lineage), *c), 0, nil
	return nil
}

// mayBeCut reports whether the closing under way may drop an account's opening.
func (l *Ledger) mayBeCut(id entry.Account, a *account) bool {
	c := &l.state.Closing
	return c.HasPromised() && c.Promised.Lives[id.Home()] != 0 && a.opened > max(l.state.Pinned, l.tip.Stamp)
}

// closeOwn ends an incarnation of the outpost's own stream. It needs the lock.
func (l *Ledger) closeOwn(cut closing.Cut) error {
	s := &l.state
	s.Marks[l.home] = marks{}
	s.Watermark, s.Promise = max(s.Watermark, cut.Floor), entry.Watermark{}
	s.KeysUpTo = min(s.KeysUpTo, cut.Count)
	last, _, err := l.view.Get(l.home, cut.Count)
	s.observe(last.AcceptedAt) // times of acceptance never fall within a stream
	r := Restoration{Ended: s.Reading, Backup: s.KeysUpTo, Recovered: cut.Count, Issued: cut.Issued}
	s.Restorations = append(slices.Clone(s.Restorations), r)
	l.log.Warn("an incarnation of this outpost has been closed", "keys_kept_to", r.Backup, "entries_recovered_to", r.Recovered, "entries_issued_to", r.Issued)
	return err
}

// firstDoubt is how far a stream is taken back when a survivor first contradicts the backup.
const firstDoubt = 16

// doubt drops the end of a stream that came from the backup, and is wrong at or
// before a number. A chain doesn't say where two streams part, so each further
// contradiction takes it back 16 times as far.
func (l *Ledger) doubt(stream entry.Outpost, wrongAt entry.Number) error {
	s := &l.state
	if s.unchecked(stream) == 0 {
		return nil
	}
	keep := l.uncut()
	wrongAt = min(wrongAt, l.view.Count(stream))
	keep[stream] = wrongAt - min(wrongAt, firstDoubt<<min(4*s.Doubts, 56))
	s.Doubts++
	l.log.Warn("the other outposts contradict the backup", "stream", l.config.Names[stream], "by_entry", wrongAt)
	return l.distrust(keep)
}

// forget gives up a lineage that the other outposts don't share, and all that was stamped under it.
func (l *Ledger) forget(life entry.Incarnation) error {
	s := &l.state
	if !s.Closing.Recovering {
		return nil
	}
	keep := l.uncut()
	for stream := range keep {
		keep[stream] = s.Lineage.Kept(entry.Outpost(stream))
	}
	if err := l.distrust(keep); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	s.Lineage, s.Forgotten = nil, s.Forgotten+len(s.Lineage)
	l.beginLife(life, 0)
	return nil
}

// distrust drops what a recovering outpost holds beyond keep, with the watermarks of those streams.
func (l *Ledger) distrust(keep []entry.Number) error {
	if err := l.rewind(rewindTo{Keep: keep, Latest: history.Endless}); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	s := &l.state
	s.Marks, s.KeysUpTo = slices.Clone(s.Marks), min(s.KeysUpTo, l.view.Count(l.home))
	for stream := range entry.Outpost(l.outposts) {
		if keep[stream] != closing.Uncut {
			s.Marks[stream] = marks{}
			s.setUnchecked(stream, min(s.unchecked(stream), l.view.Count(stream)))
		}
	}
	return nil
}

// checkArrivals follows up what a step brought to a recovering outpost, given the pieces that were refused.
func (l *Ledger) checkArrivals(conflicts []conflict) error {
	for _, c := range conflicts {
		if err := l.doubt(c.stream, c.number); err != nil {
			return err
		}
	}
	l.mu.Lock()
	for stream := range entry.Outpost(l.outposts) {
		if l.view.Count(stream) > l.state.unchecked(stream) { // a piece has extended its chain
			l.state.setUnchecked(stream, 0)
		}
	}
	l.mu.Unlock()
	// Entries may have come back that the backup's final history had passed over.
	return l.rewind(rewindTo{Keep: l.uncut(), Latest: history.Endless})
}

func (r *recovery) unchecked(stream entry.Outpost) entry.Number {
	if r.Unchecked == nil {
		return 0
	}
	return r.Unchecked[stream]
}

func (r *recovery) setUnchecked(stream entry.Outpost, count entry.Number) {
	if r.unchecked(stream) != count {
		r.Unchecked = slices.Clone(r.Unchecked)
		r.Unchecked[stream] = count
	}
}

func (l *Ledger) uncut() []entry.Number {
	return slices.Repeat([]entry.Number{closing.Uncut}, l.outposts)
}

func (l *Ledger) counts() (counts []entry.Number) {
	for stream := range entry.Outpost(l.outposts) {
		counts = append(counts, l.view.Count(stream))
	}
	return counts
}

// forkEnding reports whether a fork is laid only to outposts that the closing under way restores.
func (s *state) forkEnding() bool {
	left := s.Suspects
	for o, life := range s.Closing.Promised.Lives {
		if life != 0 {
			left &^= 1 << o
		}
	}
	return s.Suspects != 0 && left == 0 && !s.Halted
}

// answer is this outpost's part in a closing.
func (l *Ledger) answer() closing.Answer {
	s := &l.state
	a := closing.Answer{State: s.Closing, Closings: len(s.Lineage), Lineage: s.Lineage.ID(), Root: s.Lineage.Root(), Halted: s.Halted}
	if !a.HasPromised() {
		return a
	}
	a.Final, a.FinalStamp = l.tip.Counts, l.tip.Stamp
	for stream := range entry.Outpost(l.outposts) {
		heard := entry.Watermark{Count: l.view.Count(stream), Time: s.Marks[stream].Highest()}
		for _, w := range s.Marks[stream].Waiting {
			heard.Count = max(heard.Count, w.Count)
		}
		for _, r := range l.view.Ahead(stream) {
			heard.Count = max(heard.Count, r.Last)
		}
		if stream == l.home {
			heard.Time = s.Watermark
		}
		relied := cmp.Or(s.Marks[stream].Broken, entry.Watermark{Count: l.view.Count(stream), Time: s.Marks[stream].Usable})
		a.Heard, a.Relied = append(a.Heard, heard), append(a.Relied, relied)
	}
	return a
}

// Rehearse is history.Rehearse from the end of the final history. It may take as long as making those entries final.
func (l *Ledger) Rehearse(counts []entry.Number, lost []entry.Outpost) ([]entry.Number, error) {
	l.mu.RLock()
	at, accounts := l.moment(), l.accounts.Copy()
	l.mu.RUnlock()
	return history.Rehearse(at.view, at.tip.Point, func(yield func(entry.Account, entry.Amount) bool) {
		for id, a := range accounts {
			if a.opened != 0 && !yield(id, a.final) {
				return
			}
		}
	}, counts, lost)
}
