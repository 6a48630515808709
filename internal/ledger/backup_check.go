package ledger

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/history"
)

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

// forget gives up the closings that follow the shared ones, and all that was stamped under them.
func (l *Ledger) forget(life entry.Incarnation, shared int) error {
	s := &l.state
	keep := l.uncut()
	for stream := range keep {
		keep[stream] = s.Lineage[shared:].Kept(entry.Outpost(stream))
	}
	if err := l.distrust(keep); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	s.Lineage = append(closing.Lineage(nil), s.Lineage[:shared]...)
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
		if !c.againstHeld {
			continue
		}
		if err := l.doubt(c.stream, c.number); err != nil {
			return err
		}
	}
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
