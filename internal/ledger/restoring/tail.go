package restoring

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/recovery"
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
func TailMark() []byte {
	return append(wire.Int([]byte{byte(formats.V1), formats.TailCommand}, entry.Time(0)), byte(formats.V4))
}

// setTailAside takes the entries that were made since the TailMark out of the own stream.
func (rc *Restorer) setTailAside() error {
	s := &rc.State.TailState
	first, numbered := s.FirstMarked, s.Numbered
	rc.Mu.Lock()
	*s = recovery.TailState{TailMarks: s.TailMarks, Tail: s.Tail, FirstNew: s.FirstNew}
	rc.Mu.Unlock()
	if first == 0 {
		return nil
	}
	t := &recovery.Tail{After: first - 1, Drops: rc.Keys.Drops, Numbered: numbered}
	err := rc.Streams.View.Scan(rc.Home, entry.Range{First: first, Last: rc.Streams.OwnCount()}, func(entries []entry.Entry) {
		t.Entries = append(t.Entries, entries...)
	})
	if err != nil {
		return err
	}
	if rc.Format.Get() >= formats.V4 {
		t.Told, t.Keyed = closing.Tail{Last: t.End(), Leads: t.End()}, t.End()
		if relied := rc.Accounts.Relied; relied != nil {
			t.Told.Advised = relied.Through
		}
	}
	rc.Mu.Lock()
	s.Tail = t
	rc.Mu.Unlock()
	keep := rc.Uncut()
	keep[rc.Home] = t.After
	return rc.distrust(keep)
}

// tailOutlives follows a cut that opened another life than this one. That life may have come from
// the same disk, so the tail stays as long as the entries that it follows do. It needs the lock.
// What that life lacked of it has been called lost, and may have been covered, so it is never made again.
// Unless told is set, the cut doesn't say what that was, and only an operator can.
func (rc *Restorer) tailOutlives(cut closing.Cut, told bool) {
	s := rc.State
	if told {
		rc.overlookAfter(cut.Count + cut.Remade)
	} else if s.Tail != nil && s.Tail.Doubted == 0 && rc.Format.Get() >= formats.V5 {
		t := *s.Tail
		t.Doubted, s.Tail = cut.Count+1, &t
		rc.followRuling()
	}
	if s.Tail != nil && (cut.Count < s.Tail.After || rc.Format.Get() < formats.V4) {
		rc.Log.Warn("the last disk's newest entries are dropped, since an earlier restore went on without them", "entries", len(s.Tail.Entries))
		rc.recordDropped(s.Tail, 0)
		s.Tail = nil
	}
}

// overlookAfter keeps the tail's entries after a number from being made again. It needs the lock.
func (rc *Restorer) overlookAfter(last entry.Number) {
	s := rc.State
	if s.Tail == nil || last >= s.Tail.After+entry.Number(s.Tail.Live()) {
		return
	}
	t := *s.Tail
	more := t.Live() - int(max(last, t.After)-t.After)
	if t.Overlooked += more; t.Live() == 0 || t.Told.Last == 0 {
		t.Told.Last = 0
	} else {
		t.Told.Last -= entry.Number(more)
	}
	s.Tail = &t
}

// TailEntry is closing.Leader's. It gives none before Format8, which can't log that a tail was never committed.
func (rc *Restorer) TailEntry(n entry.Number) (_ entry.Entry, found bool) {
	rc.Mu.RLock()
	defer rc.Mu.RUnlock()
	t := rc.State.Tail
	if t == nil || n <= t.After || n > t.After+entry.Number(t.Live()) || rc.Format.Get() < formats.V8 {
		return entry.Entry{}, false
	}
	return t.Entries[n-t.After-1], true
}

// followRuling drops the doubted entries if the operator has said so. It needs the lock.
func (rc *Restorer) followRuling() {
	if t := rc.State.Tail; t != nil && t.Doubted != 0 && rc.State.Ruling == recovery.Drop {
		rc.overlookAfter(t.Doubted - 1)
	}
}

// overlookUntoldTail follows a cut that opens this life. A tail that was contradicted may fit the stream again, since the
// entries in its place may have been dropped as part of an atomic batch. It was never committed, and is not made. It needs the lock.
func (rc *Restorer) overlookUntoldTail(cut closing.Cut) {
	if s := rc.State; s.Tail != nil && s.Tail.Told.Last == 0 && cut.Remade == 0 && rc.Format.Get() >= formats.V5 {
		t := *s.Tail
		t.Overlooked, s.Tail = len(t.Entries), &t
	}
}

// followTail compares the tail with what has come back to a recovering outpost. If it leads up to
// entries that have come back behind a gap, then it was committed, and returns to the stream.
func (rc *Restorer) followTail() error {
	if rc.State.Tail == nil || rc.Format.Get() < formats.V4 {
		return nil
	}
	t, count := *rc.State.Tail, rc.Streams.OwnCount()
	p, err := rc.place(&t, count)
	if err != nil {
		return err
	}
	rest, proved := t.Entries[p.held:max(p.held, t.Live())], false
	if t.Told.Last = count + entry.Number(len(rest)); !p.goesOn(count) {
		t.Told.Last = 0
	}
	t.Keyed = max(p.last, t.Told.Last)
	if ahead := rc.Streams.View.Ahead(rc.Home); len(ahead) > 0 && t.Told.Bridges(count, ahead[0].First) {
		rest = rest[:ahead[0].First-1-count]
		if proved, err = rc.Streams.View.Bridges(rc.Home, rest); err != nil {
			return err
		} else if !proved {
			t.Told.Leads = ahead[0].First - 2
		}
	}
	rc.Mu.Lock()
	defer rc.Mu.Unlock()
	if rc.State.Tail = &t; proved {
		rc.putBack(rest)
		rc.Keys.CameBack(count+1, len(rest))
	}
	return nil
}
