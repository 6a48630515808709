package ledger

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/closing"
)

// The log of an outpost's last disk ends in commands that the disk doesn't know to be committed.
// Their entries may have been acknowledged, so they must be kept. Or the other replicas may have given
// the same ids to other payments, so they must not keep their ids. A restore therefore takes them out
// of the stream, where no peer sees them. Those that the peers give back were committed after all,
// and so were those that the peers' later entries follow from. The rest are made again, with their
// keys, as the first entries of the new incarnation (R14).

// TailMark is the command that a restore puts before the first one that may not have been
// committed. It has the oldest version, so that those after it are applied as they would have been.
// Its body tells it from one that format 3 wrote, after which less is noted.
func TailMark() []byte { return append(header(Format1, tailCommand, 0, 1), byte(Format4)) }

// setTailAside takes the entries that were made since the TailMark out of the own stream.
func (rc *recoverer) setTailAside() error {
	s := &rc.state.tailState
	first, numbered := s.FirstMarked, s.Numbered
	rc.mu.Lock()
	*s = tailState{TailMarks: s.TailMarks, Tail: s.Tail}
	rc.mu.Unlock()
	if first == 0 {
		return nil
	}
	t := &tail{After: first - 1, Drops: rc.keys.Drops, Numbered: numbered}
	err := rc.streams.view.Scan(rc.home, entry.Range{First: first, Last: rc.streams.ownCount()}, func(entries []entry.Entry) {
		t.Entries = append(t.Entries, entries...)
	})
	if err != nil {
		return err
	}
	if rc.format.get() >= Format4 {
		t.Told, t.Keyed = closing.Tail{Last: t.end(), Leads: t.end()}, t.end()
		if relied := rc.accounts.Relied; relied != nil {
			t.Told.Advised = relied.Through
		}
	}
	rc.mu.Lock()
	s.Tail = t
	rc.mu.Unlock()
	keep := rc.uncut()
	keep[rc.home] = t.After
	return rc.distrust(keep)
}

// tailOutlives follows a cut that opened another life than this one. That life may have come from
// the same disk, so the tail stays as long as the entries that it follows do. It needs the lock.
// What that life lacked of it has been called lost, and may have been covered, so it is never made again.
// Unless told is set, the cut doesn't say what that was, and has no covers.
func (rc *recoverer) tailOutlives(cut closing.Cut, told bool) {
	s := rc.state
	if s.Tail != nil && told && cut.Count+cut.Remade < s.Tail.After+entry.Number(s.Tail.live()) {
		t := *s.Tail
		more := t.live() - int(max(cut.Count+cut.Remade, t.After)-t.After)
		if t.Overlooked += more; t.live() == 0 || t.Told.Last == 0 {
			t.Told.Last = 0
		} else {
			t.Told.Last -= entry.Number(more)
		}
		s.Tail = &t
	}
	if s.Tail != nil && (cut.Count < s.Tail.After || rc.format.get() < Format4) {
		rc.log.Warn("the last disk's newest entries are dropped, since an earlier restore went on without them", "entries", len(s.Tail.Entries))
		s.Tail = nil
	}
}

// followTail compares the tail with what has come back to a recovering outpost. If it leads up to
// entries that have come back behind a gap, then it was committed, and returns to the stream.
func (rc *recoverer) followTail() error {
	if rc.state.Tail == nil || rc.format.get() < Format4 {
		return nil
	}
	t, count := *rc.state.Tail, rc.streams.ownCount()
	p, err := rc.place(&t, count)
	if err != nil {
		return err
	}
	rest, proved := t.Entries[p.held:max(p.held, t.live())], false
	if t.Told.Last = count + entry.Number(len(rest)); !p.goesOn(count) {
		t.Told.Last = 0
	}
	t.Keyed = max(p.last, t.Told.Last)
	if ahead := rc.streams.view.Ahead(rc.home); len(ahead) > 0 && t.Told.Bridges(count, ahead[0].First) {
		rest = rest[:ahead[0].First-1-count]
		if proved, err = rc.streams.view.Bridges(rc.home, rest); err != nil {
			return err
		} else if !proved {
			t.Told.Leads = ahead[0].First - 2
		}
	}
	rc.mu.Lock()
	defer rc.mu.Unlock()
	if rc.state.Tail = &t; proved {
		rc.putBack(rest)
		rc.keys.cameBack(count+1, len(rest))
	}
	return nil
}
