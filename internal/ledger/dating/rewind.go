package dating

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/storage/calendar"
	"meridian.example/meridian/internal/storage/streamstore"
)

// Rewind takes back what was filed beyond kept entries of each stream, of which so many are filed now. It must come
// while those are still held. An own payment to an own account is left available, since that is how the accounts will drop it.
func (r *Releaser) Rewind(held *streamstore.View, filed, kept []entry.Number) error {
	if r.unused() || slices.Equal(filed, kept) {
		return nil
	}
	if err := r.CatchUp(); err != nil {
		return err
	}
	upTo := slices.Repeat([]entry.Stamp{history.Endless}, len(kept))
	for s := range entry.Outpost(len(kept)) {
		if kept[s] < filed[s] {
			last, _, err := held.Get(s, kept[s])
			if upTo[s] = last.Stamp; err != nil {
				return err
			}
		}
	}
	if err := r.reachBack(held, upTo[r.Home]); err != nil {
		return err
	}
	r.final, r.undated = 0, true
	err := each(r.calendar.View, func(payment *calendar.Record) {
		if payment.Stamp <= upTo[payment.Stream] {
			return
		}
		if !releases(r.reach, payment) {
			r.free(payment.Account, payment.Amount)
		}
		if payment.Stream != r.Home {
			r.Accounts.Spend(0, payment.Account, -payment.Amount)
		}
	}, calendar.Query{List: paymentsTo(r.Home), After: calendar.Start, UpTo: calendar.End, StampedAfter: slices.Min(upTo)})
	if err != nil {
		return err
	}
	return r.calendar.Cut(upTo)
}

// reachBack undoes the own Releases after a stamp.
func (r *Releaser) reachBack(held *streamstore.View, stamp entry.Stamp) error {
	from := r.reach
	to, err := reachAt(r.calendar.View, held, r.Home, stamp)
	if err != nil || to == from {
		return err
	}
	r.reach, r.booked = to, to
	return eachWaiting(r.calendar.View, r.Home, to, placeOf(from), func(payment *calendar.Record) {
		if releases(from, payment) {
			r.free(payment.Account, -payment.Amount)
		}
		if isOverdue(to, payment) {
			r.calendar.Add(asOverdue(*payment))
		}
	})
}
