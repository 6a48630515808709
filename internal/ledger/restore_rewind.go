package ledger

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/ledger/money"
	"meridian.example/meridian/internal/ledger/order"
	"meridian.example/meridian/internal/storage/streamstore"
)

// rewindTo says how far to go back.
type rewindTo struct {
	// Keep is the most entries to keep of each stream, though the opening balances always
	// stay. It holds for what lies behind a gap too.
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
func (rc *recoverer) rewind(to rewindTo) error {
	r, err := rc.planRewind(to)
	if err != nil {
		return err
	}
	rc.mu.Lock()
	defer rc.mu.Unlock()
	moved := r.tip.Position != rc.streams.tip.Position
	rc.streams.archive, rc.streams.tip = r.archive, r.tip
	rc.accounts.Unsettle(r.unsettled)
	if rc.adviser.author.Forget(); rc.adviser.recount != nil && moved { // it may have been about to read what is dropped
		rc.adviser.countAgain()
	}
	for s := range entry.Outpost(rc.outposts) {
		if to.Keep[s] == closing.Uncut {
			continue
		}
		keep := to.Keep[s]
		if rc.format.get() < Format4 {
			keep = 0
		}
		if err := rc.streams.store.DiscardParked(s, keep, rc.accounts.Unpend); err != nil {
			return err
		}
		if err := rc.drop(s, &r.suffixes[s]); err != nil {
			return err
		}
	}
	rc.streams.view = rc.streams.store.View()
	rc.tokens.EndHoldersOf(r.suffixes[rc.home].Opened)
	rc.accounts.ReserveNamed()
	if r.work > 0 {
		*rc.work += r.work
		rc.streams.startFinalizer(rc.accounts) // the last one has read ahead
	}
	return nil
}

// distrust drops what a recovering outpost holds beyond keep, with the watermarks of those streams.
func (rc *recoverer) distrust(keep []entry.Number) error {
	if err := rc.rewind(rewindTo{Keep: keep, Latest: history.Endless}); err != nil {
		return err
	}
	rc.mu.Lock()
	defer rc.mu.Unlock()
	s := rc.state
	rc.order.Heard, s.KeysUpTo = slices.Clone(rc.order.Heard), min(s.KeysUpTo, rc.streams.ownCount())
	for stream := range entry.Outpost(rc.outposts) {
		if keep[stream] != closing.Uncut {
			rc.order.Heard[stream] = order.Heard{}
			s.setUnchecked(stream, min(s.unchecked(stream), rc.streams.view.Count(stream)))
		}
	}
	return nil
}

// checkArrivals follows up what a step brought to a recovering outpost, given the pieces that were refused.
func (rc *recoverer) checkArrivals(conflicts []conflict) error {
	if err := rc.doubtRefuted(conflicts); err != nil {
		return err
	}
	if err := rc.followTail(); err != nil {
		return err
	}
	// Entries may have come back that the backup's final history had passed over.
	return rc.rewind(rewindTo{Keep: rc.uncut(), Latest: history.Endless})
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
}

func (rc *recoverer) planRewind(to rewindTo) (r rewinding, err error) {
	r = rewinding{suffixes: make([]suffix, rc.outposts), archive: rc.streams.archive, tip: rc.streams.tip}
	kept := make([]entry.Number, rc.outposts)
	for s := range entry.Outpost(rc.outposts) {
		if r.suffixes[s], err = rc.suffixAfter(s, to.Keep[s]); err != nil {
			return r, err
		}
		kept[s] = r.suffixes[s].kept
		r.work += int(rc.streams.view.Count(s) - kept[s])
	}
	if to.FinalStays {
		return r, nil
	}
	position, err := rc.streams.soundPosition(kept, to.Latest)
	if err != nil || position == rc.streams.tip.Position {
		return r, err
	}
	if r.archive, r.tip, err = rc.streams.archive.Rewind(rc.streams.view, rc.streams.tip, position); err != nil {
		return r, err
	}
	var sums history.Flows
	for s := range entry.Outpost(rc.outposts) {
		unsettled := entry.Range{First: r.tip.Counts[s] + 1, Last: rc.streams.tip.Counts[s]}
		if err := rc.streams.view.Scan(s, unsettled, func(entries []entry.Entry) { sums.Add(s, entries) }); err != nil {
			return r, err
		}
	}
	r.unsettled, r.work = sums.Take(), r.work+int(rc.streams.tip.Position-position)
	rc.log.Warn("the final history moves back", "from", rc.streams.tip.Position, "to", position)
	return r, nil
}

func (rc *recoverer) suffixAfter(s entry.Outpost, keep entry.Number) (x suffix, err error) {
	if x.kept = rc.streams.view.Count(s); keep >= x.kept {
		return x, nil
	}
	openings, err := rc.streams.view.CountAt(s, entry.OpeningsEnd(rc.genesis))
	if err != nil {
		return x, err
	}
	x.kept, x.Frozen = max(keep, openings), map[entry.Account]bool{}
	var sums history.Flows
	err = rc.streams.view.Scan(s, entry.Range{First: x.kept + 1, Last: rc.streams.view.Count(s)}, func(entries []entry.Entry) {
		sums.Add(s, entries)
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
			case entry.Freeze, entry.Unfreeze:
				x.Frozen[e.From] = false
			}
		}
	})
	if x.Flows = sums.Take(); err != nil || s != rc.home {
		return x, err
	}
	for id := range x.Frozen {
		if x.Frozen[id], err = frozenAfter(rc.streams.view, id, x.kept); err != nil {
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
func (rc *recoverer) drop(s entry.Outpost, x *suffix) error {
	count := rc.streams.view.Count(s)
	if x.kept == count {
		return nil
	}
	rc.log.Warn("entries are dropped", "stream", rc.names[s], "first", x.kept+1, "last", count)
	rc.accounts.Drop(s, &x.Dropped)
	if s == rc.home {
		rc.keys.rewind(x.kept, count)
	}
	return rc.streams.store.Rewind(s, x.kept)
}
