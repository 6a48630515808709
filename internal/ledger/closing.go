package ledger

import (
	"cmp"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/history"
)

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
		return l.forget(m.Forget, m.Shared)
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
		l.reopenUnclaimed()
		s.skipLostNumbers()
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
	a := closing.Answer{
		State: s.Closing, Halted: s.Halted,
		Closings: len(s.Lineage), Lineage: s.Lineage.ID(), Root: s.Lineage.Root(), Extended: s.Lineage.Extended(),
	}
	if !a.HasPromised() {
		return a
	}
	a.Final, a.FinalStamp = l.tip.Counts, l.tip.Stamp
	for stream := range entry.Outpost(l.outposts) {
		heard := l.heard(stream, entry.Watermark{Count: l.view.Count(stream)})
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
	judged := make([]entry.Number, l.outposts)
	if n := len(at.lineage); n > 0 {
		for s, need := range at.lineage[n-1].Needs {
			judged[s] = need.Count
		}
	}
	return history.Rehearse(at.view, at.tip.Point, func(yield func(entry.Account, entry.Amount) bool) {
		for id, a := range accounts {
			if a.opened != 0 && !yield(id, a.final) {
				return
			}
		}
	}, counts, judged, lost)
}
