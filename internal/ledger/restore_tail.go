package ledger

import (
	"slices"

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
func TailMark() []byte { return header(Format1, tailCommand, 0, 0) }

// tailState is the replicated state of a last disk's tail.
type tailState struct {
	// Marked lasts from the TailMark until the Restore. FirstMarked is the first own entry made meanwhile, or 0.
	Marked      bool         `json:",omitempty"`
	FirstMarked entry.Number `json:",omitempty"`
	// Tail lasts from the Restore until the outpost serves again.
	Tail *tail `json:",omitempty"`
}

// tail is the entries that followed number After, and the drops that matched keys to them.
type tail struct {
	After   entry.Number
	Entries []entry.Entry
	Drops   drops
	// Told is what the closer must know of it. It is zero before Format4.
	Told closing.Tail `json:",omitzero"`
}

func (t *tail) end() entry.Number { return t.After + entry.Number(len(t.Entries)) }

// noteMade follows the making of own entry n.
func (s *tailState) noteMade(n entry.Number) {
	if s.Marked && s.FirstMarked == 0 {
		s.FirstMarked = n
	}
}

// setTailAside takes the entries that were made since the TailMark out of the own stream.
func (rc *recoverer) setTailAside() error {
	s := &rc.state.tailState
	first := s.FirstMarked
	if s.Marked, s.FirstMarked = false, 0; first == 0 {
		return nil
	}
	t := &tail{After: first - 1, Drops: rc.keys.Drops}
	err := rc.streams.view.Scan(rc.home, entry.Range{First: first, Last: rc.streams.ownCount()}, func(entries []entry.Entry) {
		t.Entries = append(t.Entries, entries...)
	})
	if err != nil {
		return err
	}
	if rc.format.get() >= Format4 {
		t.Told = closing.Tail{Last: t.end(), Leads: t.end()}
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
func (rc *recoverer) tailOutlives(cut closing.Cut) {
	s := rc.state
	s.Restorations[len(s.Restorations)-1].Remade = cut.Remade
	if s.Tail != nil && (cut.Count < s.Tail.After || rc.format.get() < Format4) {
		rc.log.Warn("the last disk's newest entries are dropped, since an earlier restore went on without them", "entries", len(s.Tail.Entries))
		s.Tail = nil
	}
}

// tailHeld counts the entries of the tail that the stream has again, be it under their own ids or as
// an earlier life made them again. The rest can follow only if the stream ends with those.
func (rc *recoverer) tailHeld(t *tail) (held int, ends bool, err error) {
	ends = rc.streams.ownCount() >= t.After
	n := t.After
	err = rc.streams.view.Scan(rc.home, entry.Range{First: n + 1, Last: min(rc.streams.ownCount(), t.end())}, func(entries []entry.Entry) {
		for _, e := range entries {
			if n++; !ends {
				return
			}
			want := t.Entries[held]
			if rc.state.Lineage.BeginsWithTail(rc.home, n) {
				want.Stamp, want.AcceptedAt = e.Stamp, e.AcceptedAt
			}
			if ends = e == want; ends {
				held++
			}
		}
	})
	return held, ends && n == rc.streams.ownCount(), err
}

// followTail compares the tail with what has come back to a recovering outpost. If it leads up to
// entries that have come back behind a gap, then it was committed, and returns to the stream.
func (rc *recoverer) followTail() error {
	if rc.state.Tail == nil || rc.format.get() < Format4 {
		return nil
	}
	t, count := *rc.state.Tail, rc.streams.ownCount()
	held, ends, err := rc.tailHeld(&t)
	if err != nil {
		return err
	}
	rest, proved := t.Entries[held:], false
	if t.Told.Last = count + entry.Number(len(rest)); !ends || len(rest) == 0 {
		t.Told.Last = 0
	}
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
		rc.streams.store.Append(rc.home, rest)
		rc.streams.view = rc.streams.store.View()
		for i := range rest {
			rc.accounts.Pend(&rest[i])
		}
		rc.cameBack(count+1, rest)
	}
	return nil
}

// endTail gives the tail its keys back, as far as the stream agrees with it, and makes the rest of it again. It
// waits until the credits that the tail spends are final. It needs the lock, and authorize is that of new requests.
func (rc *recoverer) endTail(authorize func(*loggedRequest) Reason) error {
	s, t := rc.state, rc.state.Tail
	if t == nil || s.Closing.Frozen() || s.Shown != 0 || s.Halted {
		return nil
	}
	held, ends, err := rc.tailHeld(t)
	if err != nil {
		return err
	}
	cut, last := rc.streams.ownCount(), t.After+entry.Number(held)
	s.Restorations = slices.Clone(s.Restorations)
	r := &s.Restorations[len(s.Restorations)-1]
	if last > t.After {
		r.Backup = last
		rc.keys.Keyless.rewind(t.After)
		rc.keys.Keyless.add(last, cut)
	}
	for ; ends && last < t.end(); last++ {
		e := &t.Entries[last-t.After]
		request := loggedRequest{Request: Request{Kind: e.Kind, From: e.From, To: e.To, Amount: e.Amount, Memo: e.Memo}}
		if authorize(&request) != 0 { // it depends on an entry that another outpost lost
			break
		}
		rc.own.append(&request.Request)
		r.Remade++
	}
	if last > t.After {
		rc.keys.Drops = t.Drops.with(last, t.end())
	}
	rc.log.Warn("the last disk's newest entries are settled", "entries", len(t.Entries), "kept", last-t.After, "made_again", r.Remade)
	s.Tail = nil
	rc.reopenUnclaimed()
	return nil
}
