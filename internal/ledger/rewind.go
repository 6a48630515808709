package ledger

import (
	"cmp"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/storage/streamstore"
)

// rewindTo says how far to go back.
type rewindTo struct {
	// Keep is the most entries to keep of each stream, though the opening balances always
	// stay. Unless it is closing.Uncut, what lies behind the stream's gaps goes too.
	Keep []entry.Number
	// Latest is the highest stamp that may stay final.
	Latest entry.Stamp
	// FinalStays is for an outpost that is serving. Keep must then cover all that is final.
	FinalStays bool
}

// rewind drops the ends of streams. It then moves the final history back until
// it has no dropped entry, and lacks no held entry that sorts before its end.
// Watermarks, promises and publishing a Summary are left to the caller.
//
// It runs between steps, without the lock, and costs little if it changes nothing.
// While entries may arrive that sort before the end of the history, it must
// run before every step that finalizes, or they would be merged out of order.
func (l *Ledger) rewind(to rewindTo) error {
	r, err := l.planRewind(to)
	if err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.archive, l.tip = r.archive, r.tip
	l.accounts.unsettle(r.unsettled)
	for s := range entry.Outpost(l.outposts) {
		if to.Keep[s] == closing.Uncut {
			continue
		}
		if err := l.store.DiscardParked(s, l.accounts.unpend); err != nil {
			return err
		}
		if err := l.drop(s, &r.suffixes[s]); err != nil {
			return err
		}
	}
	l.view = l.store.View()
	l.state.dropHoldersOf(r.suffixes[l.home].opened)
	// A peer may have paid an account whose opening is lost. Its number must not go to someone else.
	ids, _ := l.accounts.Slices()
	for _, id := range ids {
		if id.Home() == l.home {
			l.state.HighestAccount = max(l.state.HighestAccount, id.Number())
		}
	}
	if r.work > 0 {
		l.work += r.work
		l.startFinalizer() // the last one has read ahead
	}
	return nil
}

// rewinding is all that a rewind changes. It is worked out without the lock,
// and its size grows with accounts, never with entries.
type rewinding struct {
	suffixes []suffix // by stream
	archive  *history.Archive
	tip      history.Tip
	// unsettled sums the entries that are final no longer.
	unsettled []history.Flow
	work      int
}

// suffix sums up the entries that a stream drops.
type suffix struct {
	kept   entry.Number
	flows  []history.Flow
	opened []entry.Account
	// These are for the outpost's own stream. frozen is as the kept entries leave it.
	deposited entry.Amount
	frozen    map[entry.Account]bool
}

func (l *Ledger) planRewind(to rewindTo) (r rewinding, err error) {
	r = rewinding{suffixes: make([]suffix, l.outposts), archive: l.archive, tip: l.tip}
	kept := make([]entry.Number, l.outposts)
	for s := range entry.Outpost(l.outposts) {
		if r.suffixes[s], err = l.suffixAfter(s, to.Keep[s]); err != nil {
			return r, err
		}
		kept[s] = r.suffixes[s].kept
		r.work += int(l.view.Count(s) - kept[s])
	}
	if to.FinalStays {
		return r, nil
	}
	position, err := l.current().soundPosition(kept, to.Latest)
	if err != nil || position == l.tip.Position {
		return r, err
	}
	if r.archive, r.tip, err = l.archive.Rewind(l.view, l.tip, position); err != nil {
		return r, err
	}
	var sums history.Flows
	for s := range entry.Outpost(l.outposts) {
		if err := l.view.Scan(s, entry.Range{First: r.tip.Counts[s] + 1, Last: l.tip.Counts[s]}, sums.Add); err != nil {
			return r, err
		}
	}
	r.unsettled, r.work = sums.Take(), r.work+int(l.tip.Position-position)
	l.log.Warn("the final history moves back", "from", l.tip.Position, "to", position)
	return r, nil
}

func (l *Ledger) suffixAfter(s entry.Outpost, keep entry.Number) (x suffix, err error) {
	if x.kept = l.view.Count(s); keep >= x.kept {
		return x, nil
	}
	openings, err := l.view.CountAt(s, entry.OpeningsEnd(l.config.Genesis))
	if err != nil {
		return x, err
	}
	x.kept, x.frozen = max(keep, openings), map[entry.Account]bool{}
	var sums history.Flows
	err = l.view.Scan(s, entry.Range{First: x.kept + 1, Last: l.view.Count(s)}, func(entries []entry.Entry) {
		sums.Add(entries)
		for i := range entries {
			switch e := &entries[i]; e.Kind {
			case entry.Open:
				x.opened, x.deposited = append(x.opened, e.To), x.deposited+e.Amount
			case entry.Deposit:
				x.deposited += e.Amount
			case entry.Freeze, entry.Unfreeze:
				x.frozen[e.From] = false
			}
		}
	})
	if x.flows = sums.Take(); err != nil || s != l.home {
		return x, err
	}
	for id := range x.frozen {
		if x.frozen[id], err = frozenAfter(l.view, id, x.kept); err != nil {
			break
		}
	}
	return x, err
}

// frozenAfter reports whether an account was frozen after entry n of its home's
// stream. A dropped freeze doesn't tell, since an account can be frozen twice.
func frozenAfter(view *streamstore.View, id entry.Account, n entry.Number) (bool, error) {
	for m, err := range view.Postings(id.Home(), id, entry.Range{First: 1, Last: n}, true) {
		if kind := m.Entry.Kind; err != nil || kind == entry.Freeze || kind == entry.Unfreeze {
			return kind == entry.Freeze, err
		}
	}
	return false, nil
}

// soundPosition is how much of the final history stays right if each stream ends at kept, and no stamp above latest is final.
func (m moment) soundPosition(kept []entry.Number, latest entry.Stamp) (entry.Position, error) {
	// The history is right up to the first entry that it has and must not, or lacks and must have.
	var wrong []Row
	if m.tip.Stamp > latest {
		wrong = append(wrong, Row{Entry: entry.Entry{Stamp: latest + 1}})
	}
	for s := range entry.Outpost(len(kept)) {
		if kept[s] == m.tip.Counts[s] {
			continue
		}
		next, err := m.view.Read(s, min(kept[s], m.tip.Counts[s])+1)
		if err != nil {
			return 0, err
		}
		if next[0].Stamp <= m.tip.Stamp {
			wrong = append(wrong, Row{Entry: next[0], Outpost: s})
		}
	}
	if len(wrong) == 0 {
		return m.tip.Position, nil
	}
	first := slices.MinFunc(wrong, func(a, b Row) int { return cmp.Compare(a.Stamp, b.Stamp) }) // the lowest outpost wins a tie
	var position entry.Position
	for s := range entry.Outpost(len(kept)) {
		before := first.Stamp
		if s >= first.Outpost {
			before--
		}
		count, err := m.view.CountAt(s, before)
		if err != nil {
			return 0, err
		}
		position += entry.Position(min(count, m.tip.Counts[s]))
	}
	return position, nil
}

// drop removes a suffix that is not final, and undoes its effects. It needs the lock.
func (l *Ledger) drop(s entry.Outpost, x *suffix) error {
	count := l.view.Count(s)
	if x.kept == count {
		return nil
	}
	l.log.Warn("entries are dropped", "stream", l.config.Names[s], "first", x.kept+1, "last", count)
	for i := range x.flows {
		f := &x.flows[i]
		a := l.accounts.At(f.Account)
		a.in, a.out = a.in.Minus(f.In), a.out.Minus(f.Out)
		if s == l.home && f.Account.Home() == l.home {
			a.available -= f.Net()
		}
	}
	for _, id := range x.opened {
		l.accounts.At(id).opened = 0
	}
	if s == l.home {
		for id, frozen := range x.frozen {
			l.accounts.At(id).frozen = frozen
		}
		l.state.Deposited -= x.deposited
		l.state.Drops = l.state.Drops.with(x.kept, count)
		l.state.Keyless.rewind(x.kept)
	}
	return l.store.Rewind(s, x.kept)
}

// unsettle undoes settle.
func (as *accounts) unsettle(flows []history.Flow) {
	for i := range flows {
		f := &flows[i]
		a := as.At(f.Account)
		a.final -= f.Net()
		a.in, a.out = a.in.Plus(f.In), a.out.Plus(f.Out)
		if f.Account.Home() == as.home {
			a.available -= f.RemoteIn
		}
	}
}
