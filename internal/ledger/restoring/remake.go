package restoring

import (
	"cmp"
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/order"
	"meridian.example/meridian/internal/ledger/recovery"
	"meridian.example/meridian/internal/ledger/request"
)

// tailPlace says how much of a tail the own stream has again, and under which numbers.
type tailPlace struct {
	*recovery.Tail
	// held entries of the tail are there, and the stream agrees with it up to number last.
	held int
	last entry.Number
	// moves leads their keys past the covers that lie before or among them. split is the first that lies among them, or 0.
	moves recovery.Drops
	split entry.Number
	// numbered has the accounts of Tail.Numbered.
	numbered map[entry.Account]bool
	// renumbered gives the new numbers of the accounts whose openings have been made again.
	renumbered map[entry.Account]entry.Account
	// ids names the held entries of home's stream, as closings does.
	ids      []entry.ID
	home     entry.Outpost
	closings closing.Closings
}

// next is the tail's next entry as it is made again. If that is an opening which needs a new number, it names no account.
func (p *tailPlace) next() entry.Entry {
	e := p.Entries[p.held]
	if e.Kind == entry.Open && p.numbered[e.To] {
		e.To = entry.NewAccount(e.To.Home(), 0)
	}
	if fields := e.Extras.Fields(); e.Kind == entry.Release { // the payments that it reached may get later stamps
		fields.Last = entry.AnyStamp
		e.Extras = fields.Pack()
	}
	relink(&e, p.home, p.After, p.ids)
	e.From, e.To = cmp.Or(p.renumbered[e.From], e.From), cmp.Or(p.renumbered[e.To], e.To)
	return e
}

// take notes that the stream's next entry is the tail's next, or else a cover.
func (p *tailPlace) take(e *entry.Entry) {
	if p.last++; e.Kind == p.Entries[p.held].Kind {
		if e.Kind == entry.Open {
			p.renumbered[p.Entries[p.held].To] = e.To
		}
		p.held, p.ids = p.held+1, append(p.ids, p.closings.Name(p.home, p.last))
		return
	}
	// The first move ends the run of numbers that an atomic batch can have, and the second begins the next.
	p.moves = append(p.moves, p.move(p.last-1, p.held), p.move(p.last, p.held))
	if p.held > 0 && p.split == 0 {
		p.split = p.last
	}
}

// move gives the number after kept to the key that follows so many of the tail's.
func (p *tailPlace) move(kept entry.Number, passed int) recovery.Dropped {
	return p.Drops.With(kept, p.After+entry.Number(passed))[len(p.Drops)]
}

// goesOn reports whether there is more to make again, after a stream of so many entries. That must end with what the rest follows.
func (p *tailPlace) goesOn(count entry.Number) bool {
	return p.last == count && p.held < p.Live()
}

// place finds the tail's entries among the own stream's first count, be it under their own ids or as an earlier life made them again.
func (rc *Restorer) place(t *recovery.Tail, count entry.Number) (*tailPlace, error) {
	p := &tailPlace{Tail: t, last: t.After, renumbered: map[entry.Account]entry.Account{}, home: rc.Home, closings: rc.State.Closings}
	p.numbered = make(map[entry.Account]bool, len(t.Numbered))
	for _, id := range t.Numbered {
		p.numbered[id] = true
	}
	for p.held < len(t.Entries) && p.last < count {
		entries, err := rc.Streams.View.Read(rc.Home, p.last+1)
		if err != nil || len(entries) == 0 {
			return p, err
		}
		entries = entries[:min(entry.Number(len(entries)), count-p.last)]
		for i := 0; i < len(entries) && p.held < len(t.Entries); i++ {
			e, want := entries[i], t.Entries[p.held]
			if e != want && rc.State.Closings.BeginsWithTail(rc.Home, p.last+1) {
				want = p.nextAs(&e)
			}
			if e != want && (e.Kind != entry.Cover || want.Kind == entry.Cover) {
				return p, nil
			}
			p.take(&e)
		}
	}
	return p, nil
}

// leftToWindUp reports whether an entry of a leaver fits only the state that it was made in. A tail is made again only up to there, and
// the wind-up writes the rest anew. Such are a batch that forwards dated credits, whose reach fits the credits that were waiting, and the
// last entry, which hands over the covers that were owed. Every other batch is of payments.
func (rc *Restorer) leftToWindUp(e *entry.Entry) bool {
	if e.Kind == entry.Roster && rc.Format.Get() >= formats.V6 {
		motion, err := entry.MotionOf(rc.Home, e.Memo)
		return err != nil || motion.Act == entry.Last
	}
	return e.Kind == entry.Release && e.Extras.More()
}

// TailAfter is closing.Leader's. It stops where remake would. An opening that is to get a new number has a stand-in for it.
func (rc *Restorer) TailAfter(c *closing.Closing) (rest []entry.Entry, _ error) {
	rc.Mu.RLock()
	defer rc.Mu.RUnlock()
	t, count := rc.State.Tail, c.Needs[rc.Home].Count
	if t == nil {
		return nil, nil
	}
	p, err := rc.place(t, count)
	if err != nil || !p.goesOn(count) {
		return nil, err
	}
	kept := make([]entry.Stamp, len(c.Needs)) // an opening beyond these may yet be dropped
	for s := range kept {
		last, _, err := rc.Streams.View.Get(entry.Outpost(s), c.Needs[s].Count)
		if kept[s] = last.Stamp; err != nil {
			return nil, err
		}
	}
	paid, spare := rc.Accounts.PaidButNotOpen(), entry.NewAccount(rc.Home, entry.MaxAccountNumber)
	used := map[entry.Account]bool{}
	for _, e := range t.Entries {
		used[e.To] = true
	}
	for ; p.held < t.Live(); p.held++ {
		e := p.next()
		if e.Kind == entry.Open && e.To.None() {
			for used[spare] || rc.Accounts.Known(spare) != nil || slices.Contains(paid, spare) {
				spare--
			}
			e.To, p.renumbered[t.Entries[p.held].To], used[spare] = spare, spare, true
		}
		payee := rc.Accounts.Known(e.To)
		if rc.leftToWindUp(&e) || e.Kind == entry.Open && (payee != nil || slices.Contains(paid, e.To)) ||
			e.Kind == entry.Payment && e.To.Home() != rc.Home && (payee == nil || payee.Opened > min(kept[e.To.Home()], e.Stamp-1)) {
			break
		}
		rest = append(rest, e)
	}
	return rest[:entry.WholeBatches(rest)], nil
}

// renumberTail gives the tail's next n entries as they are made again after c, but for their stamps. It needs the lock.
func (rc *Restorer) renumberTail(n int, c *closing.Closing) (entries []entry.Entry, _ error) {
	if n == 0 {
		return nil, nil
	}
	p, err := rc.place(rc.State.Tail, rc.Streams.OwnCount())
	p.closings = append(slices.Clone(p.closings), *c)
	for err == nil && len(entries) < n && p.held < p.Live() {
		e := p.next()
		if e.Kind == entry.Open && e.To.None() {
			e.To = rc.State.NumberAccount(rc.Accounts)
		}
		p.take(&e)
		entries = append(entries, e)
	}
	return entries, err
}

// EndTail gives the tail its keys back, as far as the stream agrees with it, and makes the rest of it again. It
// waits until the credits that the tail spends are final, or have cleared on arrival. It needs the lock, and authorize is that of new requests.
func (rc *Restorer) EndTail(authorize func(*request.Logged) request.Reason) error {
	s, t := rc.State, rc.State.Tail
	if t == nil || s.Closing.Frozen() || s.Shown != 0 || s.Summing || s.Halted || rc.Roster.Joining() {
		return nil
	}
	p, err := rc.place(t, rc.Streams.OwnCount())
	if err != nil {
		return err
	}
	s.Restorations = slices.Clone(s.Restorations)
	r, cut, found := &s.Restorations[len(s.Restorations)-1], rc.Streams.OwnCount(), p.held
	if found > 0 {
		r.Backup = min(p.last, r.Recovered)
		rc.Keys.Keyless.Rewind(t.After)
		rc.Keys.Keyless.Add(p.last, r.Recovered)
	}
	if p.goesOn(cut) {
		if err := rc.remake(p, authorize); err != nil {
			return err
		}
		r.Remade += entry.Number(p.held - found)
	}
	if p.split != 0 { // an atomic batch may lie on both sides, and only its guards can then stop its retry
		rc.Keys.Keyless.Add(p.split, max(p.last, cut))
	}
	if p.held > 0 {
		rc.Keys.Drops = slices.Concat(t.Drops, p.moves, recovery.Drops{p.move(p.last, len(t.Entries))})
	}
	rc.Log.Warn("the last disk's newest entries are settled", "entries", len(t.Entries), "kept", p.held, "made_again", r.Remade)
	if rc.Format.Get() >= formats.V7 && !s.Marked { // after a mark, the other replicas may have made more
		s.FirstNew = append(slices.Clip(s.FirstNew), s.Closings.Name(rc.Home, max(p.last, cut)+1))
	}
	rc.recordTail(p)
	s.Tail = nil
	rc.ReopenUnclaimed()
	return nil
}

// remake appends the rest of a tail, in whole batches. It stops where it can't tell who would get the money: at a payment to an
// account whose opening another outpost has lost, and at the opening of an account that was paid, perhaps as someone else's.
func (rc *Restorer) remake(p *tailPlace, authorize func(*request.Logged) request.Reason) error {
	var paid []entry.Account
	if rc.Format.Get() >= formats.V4 {
		paid = rc.Accounts.PaidButNotOpen()
	}
	earliest, err := rc.earliestDate(p)
	if err != nil {
		return err
	}
	for inBatch := false; p.held < p.Live(); {
		e := p.next()
		if rc.leftToWindUp(&e) || !inBatch && e.Extras.More() && !p.mayRemakeBatch(authorize) {
			return nil
		}
		again, extras := request.For(&e), e.Extras
		backing := request.Backing(&e)
		var reason request.Reason
		if e.Kind != entry.Cover && !e.Kind.OfOutpost() {
			reason = authorize(&backing)
		}
		if reason == request.InsufficientFunds && rc.Format.Get() >= formats.V4 { // it spent a credit that another outpost has lost
			again = request.Request{Kind: entry.Cover, To: e.From, Amount: backing.Amount - rc.Accounts.Known(e.From).Available, Memo: entry.CoverMemo}
			extras = entry.Extra{More: inBatch}.Pack()
		} else if reason != 0 || e.Kind == entry.Open && slices.Contains(paid, e.To) {
			return nil
		}
		earliest = min(max(earliest, e.AcceptedAt, entry.Time(rc.Order.NextStamp()).Add(time.Second-order.MaxStampAhead).Reading()), rc.Order.Reading)
		made, number := rc.Own.AppendDated(&again, extras, earliest)
		rc.Clearer.State.Note(rc.Home, number, made)
		p.take(made)
		inBatch = extras.More()
		if err := rc.Own.Releaser.CatchUp(); err != nil {
			return err
		}
	}
	return nil
}

// earliestDate bounds the dates of the entries that are made again. They keep their own if they can, so that a capture or an
// answer stays before its expiry. No peer has heard a later clock than the cut's, since none is reported while a tail remains.
func (rc *Restorer) earliestDate(p *tailPlace) (entry.Time, error) {
	since := p.closings
	if i, _ := p.closings.Opener(p.home, p.After); i >= 0 {
		since = since[i+1:]
	}
	first := slices.IndexFunc(since, func(c closing.Closing) bool { _, cut := c.Cut(p.home); return cut })
	if first < 0 || rc.Format.Get() < formats.V8 {
		return rc.Order.Reading, nil
	}
	last, _, err := rc.Streams.View.Get(rc.Home, rc.Streams.OwnCount())
	earliest := last.AcceptedAt
	for _, c := range since[first:] {
		if len(c.Cuts) > 1 || c.Cuts[0].Stream != p.home { // a credit that the tail spent may be lost, and a later one may fund it now
			return rc.Order.Reading, err
		}
		earliest = max(earliest, c.Cuts[0].Dated)
	}
	return earliest, err
}

// mayRemakeBatch reports whether every row of the atomic batch that comes next can be made again. Its rows
// are payments, so they change nothing for each other but funds, which a cover can make up.
func (p *tailPlace) mayRemakeBatch(authorize func(*request.Logged) request.Reason) bool {
	for ahead, more := *p, true; more; ahead.held++ {
		e := ahead.next()
		if row := request.Backing(&e); e.Kind != entry.Cover {
			if reason := authorize(&row); reason != 0 && reason != request.InsufficientFunds {
				return false
			}
		}
		more = e.Extras.More()
	}
	return true
}
