package restoring

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/banking"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/ledger/intake"
	"meridian.example/meridian/internal/ledger/money"
	"meridian.example/meridian/internal/ledger/order"
	"meridian.example/meridian/internal/ledger/roster"
	"meridian.example/meridian/internal/storage/streamstore"
)

// RewindTo says how far to go back.
type RewindTo struct {
	// Keep is the most entries to keep of each stream, though the opening balances always
	// stay. It holds for what lies behind a gap too.
	Keep []entry.Number
	// Latest is the highest stamp that may stay final.
	Latest entry.Stamp
	// FinalStays is for an outpost that is serving. Keep must then include all that is final.
	FinalStays bool
}

// Rewind drops the ends of streams. It then moves the final history back until
// it has no dropped entry, and lacks no held entry that sorts before its end.
// Watermarks, promises and publishing a Summary are left to the caller.
//
// It runs between steps, without the lock, and costs little if it changes nothing.
// While entries may arrive that sort before the end of the history, it must
// run before every step that finalizes, or they would be merged out of order.
func (rc *Restorer) Rewind(to RewindTo) error {
	r, err := rc.prepareRewind(to)
	if err != nil {
		return err
	}
	rc.Mu.Lock()
	defer rc.Mu.Unlock()
	filed, kept := slices.Clone(rc.Streams.Tip.Counts), slices.Clone(r.tip.Counts)
	filed[rc.Home], kept[rc.Home] = rc.Streams.OwnCount(), r.suffixes[rc.Home].kept
	if err := rc.Own.Releaser.Rewind(rc.Streams.View, filed, kept); err != nil {
		return err
	}
	if err := rc.rewindTerms(r.suffixes); err != nil {
		return err
	}
	moved := r.tip.Position != rc.Streams.Tip.Position
	rc.Streams.Archive, rc.Streams.Tip = r.archive, r.tip
	rc.Accounts.Unsettle(r.unsettled)
	rc.Adviser.LowerHorizon()
	if rc.Adviser.Author.Forget(); rc.Adviser.Recount != nil && moved { // it may have been about to read what is dropped
		rc.Adviser.CountAgain()
	}
	for s := range entry.Outpost(rc.Outposts) {
		if to.Keep[s] == closing.Uncut {
			continue
		}
		keep := to.Keep[s]
		if rc.Format.Get() < formats.V4 {
			keep = 0
		}
		if err := rc.Streams.Store.DiscardParked(s, keep, rc.Accounts.Unpend); err != nil {
			return err
		}
		if err := rc.drop(s, &r.suffixes[s]); err != nil {
			return err
		}
	}
	rc.Streams.View = rc.Streams.Store.View()
	rc.Tokens.EndHoldersOf(r.suffixes[rc.Home].Opened)
	rc.Accounts.ReserveNamed()
	if r.work > 0 {
		*rc.Work += r.work
		rc.Streams.StartFinalizer(rc.Accounts) // the last one has read ahead
	}
	return nil
}

// distrust drops what a recovering outpost holds beyond keep, with the watermarks of those streams.
func (rc *Restorer) distrust(keep []entry.Number) error {
	if err := rc.Rewind(RewindTo{Keep: keep, Latest: history.Endless}); err != nil {
		return err
	}
	rc.Mu.Lock()
	defer rc.Mu.Unlock()
	s := rc.State
	rc.Order.Heard, s.KeysUpTo = slices.Clone(rc.Order.Heard), min(s.KeysUpTo, rc.Streams.OwnCount())
	for stream := range entry.Outpost(rc.Outposts) {
		if keep[stream] != closing.Uncut {
			rc.unhear(stream)
		}
	}
	return nil
}

// unhear forgets the watermarks of a stream that has been rewound. It needs the lock, and a Heard that nothing shares.
func (rc *Restorer) unhear(stream entry.Outpost) {
	s := rc.State
	rc.Order.Heard[stream], s.KeysUpTo = order.Heard{}, min(s.KeysUpTo, rc.Streams.OwnCount())
	s.SetUnchecked(stream, min(s.UncheckedOf(stream), rc.Streams.View.Count(stream)))
}

// CheckArrivals follows up what a step brought to a recovering outpost, given the pieces that were refused.
func (rc *Restorer) CheckArrivals(conflicts []intake.Conflict) error {
	if err := rc.doubtRefuted(conflicts); err != nil {
		return err
	}
	if err := rc.followTail(); err != nil {
		return err
	}
	// Entries may have come back that the backup's final history had passed over.
	return rc.Rewind(RewindTo{Keep: rc.Uncut(), Latest: history.Endless})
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

// suffix is the entries of a stream after kept.
type suffix struct {
	kept entry.Number
	money.Dropped
	cash    banking.Sums
	choices int  // how many are of that kind
	manages bool // some entry closes, renames, limits or freezes an account
}

func (rc *Restorer) prepareRewind(to RewindTo) (r rewinding, err error) {
	r = rewinding{suffixes: make([]suffix, rc.Outposts), archive: rc.Streams.Archive, tip: rc.Streams.Tip}
	kept := make([]entry.Number, rc.Outposts)
	for s := range entry.Outpost(rc.Outposts) {
		if r.suffixes[s], err = rc.suffixAfter(s, to.Keep[s]); err != nil {
			return r, err
		}
		kept[s] = r.suffixes[s].kept
		r.work += int(rc.Streams.View.Count(s) - kept[s])
	}
	if to.FinalStays {
		return r, nil
	}
	position, err := rc.Streams.SoundPosition(kept, to.Latest)
	if err != nil || position == rc.Streams.Tip.Position {
		return r, err
	}
	if r.archive, r.tip, err = rc.Streams.Archive.Rewind(rc.Streams.View, rc.Streams.Tip, position); err != nil {
		return r, err
	}
	var sums history.Flows
	for s := range entry.Outpost(rc.Outposts) {
		unsettled := entry.Range{First: r.tip.Counts[s] + 1, Last: rc.Streams.Tip.Counts[s]}
		if err := rc.Streams.View.Scan(s, unsettled, func(entries []entry.Entry) { sums.Add(s, entries) }); err != nil {
			return r, err
		}
	}
	r.unsettled, r.work = sums.Take(), r.work+int(rc.Streams.Tip.Position-position)
	rc.Log.Warn("the final history moves back", "from", rc.Streams.Tip.Position, "to", position)
	return r, nil
}

func (rc *Restorer) suffixAfter(s entry.Outpost, keep entry.Number) (x suffix, err error) {
	if x.kept = rc.Streams.View.Count(s); keep >= x.kept {
		return x, nil
	}
	// The opening balances are always kept. They are counted only if need be, since their segment may be cold (R28).
	dropped, _, err := rc.Streams.View.Get(s, keep+1)
	if end := entry.OpeningsEnd(rc.Genesis); err == nil && dropped.Stamp <= end {
		keep, err = rc.Streams.View.CountAt(s, end)
	}
	if err != nil {
		return x, err
	}
	x.kept, x.Frozen = keep, map[entry.Account]bool{}
	var sums history.Flows
	x.cash = banking.Sums{}
	err = rc.Streams.View.Scan(s, entry.Range{First: x.kept + 1, Last: rc.Streams.View.Count(s)}, func(entries []entry.Entry) {
		sums.Add(s, entries)
		rc.Own.Banks.Sum(x.cash, entries)
		for i := range entries {
			switch e := &entries[i]; e.Kind {
			case entry.Open:
				x.Opened, x.Deposited = append(x.Opened, e.To), x.Deposited+e.Amount
			case entry.Deposit:
				x.Deposited += e.Amount
			case entry.Cover:
				x.Deposited, x.Covered = x.Deposited+e.Amount, x.Covered+e.Amount
			case entry.Withdrawal:
				x.Settled += money.Settlement(e)
			case entry.Choice:
				x.choices++
			case entry.Close, entry.Rename, entry.Limit:
				x.manages = true
			case entry.Freeze, entry.Unfreeze:
				x.Frozen[e.From], x.manages = false, true
			}
		}
	})
	if x.Flows = sums.Take(); err != nil || s != rc.Home {
		return x, err
	}
	for id := range x.Frozen {
		if x.Frozen[id], err = frozenAfter(rc.Streams.View, id, x.kept); err != nil {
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

// drop removes a suffix that is not final, and undoes its effects. It needs the lock.
func (rc *Restorer) drop(s entry.Outpost, x *suffix) error {
	count := rc.Streams.View.Count(s)
	if x.kept == count {
		return nil
	}
	rc.Log.Warn("entries are dropped", "stream", rc.Names[s], "first", x.kept+1, "last", count)
	rc.Accounts.Drop(s, &x.Dropped)
	rc.Streams.Doubts.Cut(s, x.kept)
	if rc.Roster.Cut(s, x.kept); rc.Roster.Vacant.Has(rc.Home) { // nobody waits for it, so it must not serve
		rc.Roster.Stage = roster.Knocking
	}
	rc.Clearer.State.Cut(s, x.kept, x.choices)
	rc.Own.Books.Cut(s, x.kept)
	if s == rc.Home {
		rc.Keys.Rewind(x.kept, count)
		rc.Own.Banks.Dropped(x.cash)
	}
	return rc.Streams.Store.Rewind(s, x.kept)
}
