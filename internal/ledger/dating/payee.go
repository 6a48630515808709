package dating

import (
	"iter"
	"math"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/calendar"
	"meridian.example/meridian/internal/storage/streamstore"
)

// byPayee lists every dated payment by its payee and stamp, so that a feed finds its account's releases without reading all others.
const byPayee = ownReleases + 1

func underPayee(payment calendar.Record) calendar.Record {
	payment.List, payment.At = byPayee, int64(payment.Account)
	return payment
}

// Used reports whether any dated payment has been filed.
func (s *State) Used() bool { return !s.unused() }

// ReleasedTo gives the filed payments to an account that the Reach to releases and from doesn't. They come in final order, from a stamp on.
func ReleasedTo(v calendar.View, payee entry.Account, from, to entry.Reach, first entry.Stamp) iter.Seq2[*calendar.Record, error] {
	return releasedTo(v, payee, from, to, first, func(page calendar.Outline) bool {
		due := page.Next != calendar.End && to.Passed(entry.Time(page.Next.At), page.Next.Stamp)
		becameFinal := from.Final < to.Final && page.Last.Stamp > from.Final && page.First.Stamp <= to.Final
		return !due && !becameFinal
	})
}

// NextRelease gives a time no later than the first at which the clock alone releases a filed payment to an account, or 0 if it releases none.
func NextRelease(v calendar.View, payee entry.Account, now entry.Reach) (next entry.Time, _ error) {
	note := func(due calendar.Place) {
		if due != calendar.End && (next == 0 || entry.Time(due.At) < next) {
			next = entry.Time(due.At)
		}
	}
	noteUnread := func(page calendar.Outline) bool {
		note(page.Next)
		return true
	}
	for payment, err := range releasedTo(v, payee, now, entry.Reach{Time: math.MaxInt64, Final: now.Final}, 0, noteUnread) {
		if err != nil {
			return 0, err
		}
		note(payment.Due())
	}
	return next, nil
}

func releasedTo(v calendar.View, payee entry.Account, from, to entry.Reach, first entry.Stamp, skip func(calendar.Outline) bool) iter.Seq2[*calendar.Record, error] {
	return func(yield func(*calendar.Record, error) bool) {
		q := calendar.Query{
			List: byPayee, After: calendar.Place{At: int64(payee), Stamp: first - 1}, UpTo: calendar.Place{At: int64(payee), Stamp: entry.AnyStamp},
			DueAfter: placeOf(from), Skip: skip,
		}
		for payment, err := range v.Scan(q) {
			if (err != nil || releases(to, payment) && !releases(from, payment)) && !yield(payment, err) {
				return
			}
		}
	}
}

// ReachAfter gives the Reach of the newest filed Release among the first count entries of an outpost.
func ReachAfter(v calendar.View, held *streamstore.View, home entry.Outpost, count entry.Number) (entry.Reach, error) {
	last, _, err := held.Get(home, min(count, held.Count(home)))
	if err != nil {
		return entry.Reach{}, err
	}
	return reachAt(v, held, home, last.Stamp)
}
