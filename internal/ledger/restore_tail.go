package ledger

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// The log of an outpost's last disk ends in commands that the disk doesn't know to be committed.
// Their entries may have been acknowledged, so they must be kept. Or the other replicas may have given
// the same ids to other payments, so they must not keep their ids. A restore therefore takes them out
// of the stream, where no peer sees them. Those that the peers give back were committed after all.
// The rest are made again, with their keys, as the first entries of the new incarnation (R14).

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
}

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
	rc.mu.Lock()
	s.Tail = t
	rc.mu.Unlock()
	keep := rc.uncut()
	keep[rc.home] = t.After
	return rc.distrust(keep)
}

// endTail gives the tail its keys back, as far as the stream agrees with it, and makes the rest of it again. It
// waits until the credits that the tail spends are final. It needs the lock, and authorize is that of new requests.
func (rc *recoverer) endTail(authorize func(*loggedRequest) Reason) error {
	s, t := rc.state, rc.state.Tail
	if t == nil || s.Closing.Frozen() || s.Shown != 0 || s.Halted {
		return nil
	}
	cut, end := rc.streams.ownCount(), t.After+entry.Number(len(t.Entries))
	last := t.After
	for ; last < min(cut, end); last++ {
		if back, _, err := rc.streams.view.Get(rc.home, last+1); err != nil {
			return err
		} else if back != t.Entries[last-t.After] {
			break
		}
	}
	s.Restorations = slices.Clone(s.Restorations)
	r := &s.Restorations[len(s.Restorations)-1]
	if last > t.After {
		r.Backup = last
		rc.keys.Keyless.rewind(t.After)
		rc.keys.Keyless.add(last, cut)
	}
	for ; last == cut+r.Remade && last < end; last++ { // only if the stream ends with what the tail follows
		e := &t.Entries[last-t.After]
		request := loggedRequest{Request: Request{Kind: e.Kind, From: e.From, To: e.To, Amount: e.Amount, Memo: e.Memo}}
		if authorize(&request) != 0 { // it depends on an entry that another outpost lost
			break
		}
		rc.own.append(&request.Request)
		r.Remade++
	}
	if last > t.After {
		rc.keys.Drops = t.Drops.with(last, end)
	}
	rc.log.Warn("the last disk's newest entries are settled", "entries", len(t.Entries), "kept", last-t.After, "made_again", r.Remade)
	s.Tail = nil
	rc.reopenUnclaimed()
	return nil
}
