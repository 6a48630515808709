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
// Its body tells it from one that format 3 wrote, after which less is noted.
func TailMark() []byte { return append(header(Format1, tailCommand, 0, 1), byte(Format4)) }

// tailState is the replicated state of a last disk's tail.
type tailState struct {
	// Marked lasts from the TailMark until the Restore. FirstMarked is the first own entry made meanwhile, or 0.
	Marked      bool         `json:",omitempty"`
	FirstMarked entry.Number `json:",omitempty"`
	// TailMarks counts the marks of Format4, and Noting lasts from one until its Restore. Numbered lists
	// the accounts that the ledger has chosen numbers for meanwhile.
	TailMarks uint64          `json:",omitempty"`
	Noting    bool            `json:",omitempty"`
	Numbered  []entry.Account `json:",omitempty"`
	// Tail lasts from the Restore until the outpost serves again.
	Tail *tail `json:",omitempty"`
}

// tail is the entries that followed number After, and the drops that matched keys to them.
type tail struct {
	After   entry.Number
	Entries []entry.Entry
	Drops   drops
	// Numbered accounts get new numbers if their openings are made again, since the other replicas may have given theirs out too.
	Numbered []entry.Account `json:",omitempty"`
	// Told is what the closer must know of it. It is zero before Format4.
	Told closing.Tail `json:",omitzero"`
	// Keyed is the number up to which entries that come back will get their keys from it. It is 0 before Format4.
	Keyed entry.Number `json:",omitempty"`
	// Overlooked counts its last entries that a closing has gone on without. They only give keys back.
	Overlooked int `json:",omitempty"`
}

// live is how many of its entries may be made again.
func (t *tail) live() int { return len(t.Entries) - t.Overlooked }

func (t *tail) end() entry.Number { return t.After + entry.Number(len(t.Entries)) }

// mark applies a tail command with that body. It needs the lock.
func (s *tailState) mark(body []byte) {
	if s.Marked = true; len(body) > 0 {
		s.TailMarks, s.Noting = s.TailMarks+1, true
	}
}

// noteNumbered follows the choice of an account's number.
func (s *tailState) noteNumbered(id entry.Account) {
	if s.Noting {
		s.Numbered = append(slices.Clip(s.Numbered), id)
	}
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
	p, err := t.place(rc.streams.moment(rc.state.Lineage), count)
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
