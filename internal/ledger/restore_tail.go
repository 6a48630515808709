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

// tailPlace says how much of a tail the own stream has again, and under which numbers.
type tailPlace struct {
	*tail
	// held entries of the tail are there, and the stream agrees with it up to number last.
	held int
	last entry.Number
	// moves leads their keys past the covers that lie before or among them. split is the first that lies among them, or 0.
	moves drops
	split entry.Number
}

// take notes that the stream's next entry is the tail's next, or else a cover.
func (p *tailPlace) take(kind entry.Kind) {
	if p.last++; kind == p.Entries[p.held].Kind {
		p.held++
		return
	}
	// The first move ends the run of numbers that an atomic batch can have, and the second begins the next.
	p.moves = append(p.moves, p.move(p.last-1, p.held), p.move(p.last, p.held))
	if p.held > 0 && p.split == 0 {
		p.split = p.last
	}
}

// move gives the number after kept to the key that follows so many of the tail's.
func (p *tailPlace) move(kept entry.Number, passed int) dropped {
	return p.Drops.with(kept, p.After+entry.Number(passed))[len(p.Drops)]
}

// placeTail finds the tail's entries in the stream, be it under their own ids or as an earlier life made them again.
func (rc *recoverer) placeTail(t *tail) (*tailPlace, error) {
	p := &tailPlace{tail: t, last: t.After}
	for p.held < len(t.Entries) {
		entries, err := rc.streams.view.Read(rc.home, p.last+1)
		if err != nil || len(entries) == 0 {
			return p, err
		}
		for i := 0; i < len(entries) && p.held < len(t.Entries); i++ {
			e, want := entries[i], t.Entries[p.held]
			if rc.state.Lineage.BeginsWithTail(rc.home, p.last+1) {
				want.Stamp, want.AcceptedAt = e.Stamp, e.AcceptedAt
			}
			if e != want && (e.Kind != entry.Cover || want.Kind == entry.Cover) {
				return p, nil
			}
			p.take(e.Kind)
		}
	}
	return p, nil
}

// followTail compares the tail with what has come back to a recovering outpost. If it leads up to
// entries that have come back behind a gap, then it was committed, and returns to the stream.
func (rc *recoverer) followTail() error {
	if rc.state.Tail == nil || rc.format.get() < Format4 {
		return nil
	}
	t, count := *rc.state.Tail, rc.streams.ownCount()
	p, err := rc.placeTail(&t)
	if err != nil {
		return err
	}
	rest, proved := t.Entries[p.held:], false
	if t.Told.Last = count + entry.Number(len(rest)); p.last != count || len(rest) == 0 {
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
		rc.putBack(rest)
		rc.keys.cameBack(count+1, len(rest))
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
	p, err := rc.placeTail(t)
	if err != nil {
		return err
	}
	s.Restorations = slices.Clone(s.Restorations)
	r, cut, found := &s.Restorations[len(s.Restorations)-1], rc.streams.ownCount(), p.held
	if found > 0 {
		r.Backup = min(p.last, r.Recovered)
		rc.keys.Keyless.rewind(t.After)
		rc.keys.Keyless.add(p.last, r.Recovered)
	}
	if p.last == cut { // only if the stream ends with what the rest follows
		rc.remake(p, authorize)
		r.Remade = entry.Number(p.held - found)
	}
	if p.split != 0 { // an atomic batch may lie on both sides, and only its guards can then stop its retry
		rc.keys.Keyless.add(p.split, max(p.last, cut))
	}
	if p.held > 0 {
		rc.keys.Drops = slices.Concat(t.Drops, p.moves, drops{p.move(p.last, len(t.Entries))})
	}
	rc.log.Warn("the last disk's newest entries are settled", "entries", len(t.Entries), "kept", p.held, "made_again", r.Remade)
	s.Tail = nil
	rc.reopenUnclaimed()
	return nil
}

// remake appends the rest of a tail. It stops where it can't tell who would get the money: at a payment to an
// account whose opening another outpost has lost, and at the opening of an account that was paid, perhaps as someone else's.
func (rc *recoverer) remake(p *tailPlace, authorize func(*loggedRequest) Reason) {
	var paid []entry.Account
	if rc.format.get() >= Format4 {
		paid = rc.accounts.PaidButNotOpen()
	}
	for p.held < len(p.Entries) {
		e := &p.Entries[p.held]
		request := loggedRequest{Request: Request{Kind: e.Kind, From: e.From, To: e.To, Amount: e.Amount, Memo: e.Memo}}
		var reason Reason
		if e.Kind != entry.Cover {
			reason = authorize(&request)
		}
		if reason == InsufficientFunds && rc.format.get() >= Format4 { // it spent a credit that another outpost has lost
			request.Request = Request{Kind: entry.Cover, To: e.From, Amount: e.Amount - rc.accounts.Known(e.From).Available, Memo: entry.CoverMemo}
		} else if reason != 0 || e.Kind == entry.Open && slices.Contains(paid, e.To) {
			return
		}
		rc.own.append(&request.Request)
		p.take(request.Kind)
	}
}
