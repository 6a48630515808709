package holding

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/calendar"
)

// These keep a step's work to a few milliseconds (journal/holds.md). They decide entries, so they are part of the format.
const (
	expiriesPerStep = 1024
	// Holds that expire together were mostly placed together, so one search finds the endings of a span of numbers.
	span, spansPerStep = 1024, 16
)

// Expire drafts a Void for the next holds whose time has come. The caller must make them all. more says that it had to stop short.
func (k *Keeper) Expire(r Records, now entry.Time) (voids []entry.Entry, more bool, _ error) {
	if k.unused() {
		return nil, false, nil
	}
	due, err := k.nextDue(r.Calendar, expiries, now)
	if len(due) == 0 || err != nil {
		return nil, false, err
	}
	sums, err := k.nextDue(r.Calendar, expiringSums, now)
	if err != nil {
		return nil, false, err
	}
	ended := map[entry.Number]*[span]bool{}
	for i, hold := range due {
		n := entry.Number(hold.Amount)
		if ended[n/span] == nil {
			if len(ended) == spansPerStep {
				return voids, true, nil
			}
			if ended[n/span], err = k.endedFrom(r.Calendar, n-n%span); err != nil {
				return nil, false, err
			}
		}
		if k.expired = hold.Place; !ended[n/span][n%span] {
			terms := entry.Extra{Other: r.Closings.Name(k.Home, n), Sum: sums[i].Amount, Until: hold.Time}
			voids = append(voids, entry.Entry{Kind: entry.Void, From: sums[i].Account, To: hold.Account, Memo: entry.ExpiryMemo, Extras: terms.Pack()})
		}
	}
	return voids, len(due) == expiriesPerStep, nil
}

func (k *Keeper) nextDue(v calendar.View, list calendar.List, now entry.Time) (due []calendar.Record, _ error) {
	for record, err := range v.Scan(calendar.Query{List: list, After: k.expired, UpTo: calendar.Place{At: int64(now), Stamp: entry.AnyStamp}}) {
		if err != nil || len(due) == expiriesPerStep {
			return due, err
		}
		due = append(due, *record)
	}
	return due, nil
}

// endedFrom says which own entries have a sequel, in the span that begins at a number.
func (k *Keeper) endedFrom(v calendar.View, first entry.Number) (*[span]bool, error) {
	ended, q := new([span]bool), sequelsIn(k.Home, entry.Range{First: first, Last: first + span - 1})
	for record, err := range v.Scan(q) {
		if err != nil {
			return nil, err
		}
		ended[record.At-q.After.At] = true
	}
	return ended, nil
}
