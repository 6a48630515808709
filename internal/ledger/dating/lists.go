package dating

import (
	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/storage/calendar"
	"meridian.example/meridian/internal/storage/streamstore"
)

// The calendar has two lists for each outpost, one by payee, and two more for this outpost.

// paymentsTo lists the dated payments to an outpost's accounts, by release time.
func paymentsTo(home entry.Outpost) calendar.List { return calendar.List(home) }

// releasesBy lists an outpost's Release entries, newest first.
func releasesBy(home entry.Outpost) calendar.List { return entry.MaxOutposts + calendar.List(home) }

// overdue lists, by stamp, the payments that the Reach passed before it took in their stamps.
const overdue calendar.List = 2 * entry.MaxOutposts

func recordOf(d *history.Dated) calendar.Record {
	if d.To.None() {
		return calendar.Record{List: releasesBy(d.Stream), Place: calendar.Place{At: -int64(d.Stamp), Stamp: d.Stamp}, Stream: d.Stream}
	}
	return calendar.Record{
		List: paymentsTo(d.To.Home()), Place: calendar.Place{At: int64(d.Release), Stamp: d.Stamp},
		Stream: d.Stream, Time: d.Release, Account: d.To, Amount: d.Amount,
	}
}

func datedOf(stream entry.Outpost, e *entry.Entry) *history.Dated {
	return &history.Dated{Stamp: e.Stamp, Release: e.Extras.Fields().Release, Amount: e.Amount, To: e.To, Stream: stream}
}

func asOverdue(payment calendar.Record) calendar.Record {
	payment.List, payment.At = overdue, 0
	return payment
}

func placeOf(r entry.Reach) calendar.Place { return calendar.Place{At: int64(r.Time), Stamp: r.Last} }

func releases(r entry.Reach, payment *calendar.Record) bool {
	return r.Releases(payment.Time, payment.Stamp, payment.Stream == payment.Account.Home())
}

func isOverdue(r entry.Reach, payment *calendar.Record) bool {
	return r.Passed(payment.Time, payment.Stamp) && !releases(r, payment)
}

// each visits the records of some queries, one after another.
func each(v calendar.View, visit func(*calendar.Record), queries ...calendar.Query) error {
	for _, q := range queries {
		for r, err := range v.Scan(q) {
			if err != nil {
				return err
			}
			visit(r)
		}
	}
	return nil
}

// eachWaiting visits the payments to an outpost's accounts that a Reach doesn't release, up to a place that is not before it.
func eachWaiting(v calendar.View, home entry.Outpost, r entry.Reach, upTo calendar.Place, visit func(*calendar.Record)) error {
	return each(v,
		func(payment *calendar.Record) {
			if !releases(r, payment) {
				visit(payment)
			}
		},
		calendar.Query{List: paymentsTo(home), After: calendar.Start, UpTo: placeOf(r), StampedAfter: r.Final},
		calendar.Query{List: paymentsTo(home), After: placeOf(r), UpTo: upTo})
}

// reachAt gives the Reach of an outpost's newest Release up to a stamp.
func reachAt(v calendar.View, held *streamstore.View, home entry.Outpost, stamp entry.Stamp) (entry.Reach, error) {
	for r, err := range v.Scan(calendar.Query{List: releasesBy(home), After: calendar.Place{At: -int64(stamp)}, UpTo: calendar.End}) {
		if err != nil {
			return entry.Reach{}, err
		}
		return readReach(held, home, r.Stamp)
	}
	return entry.Reach{}, nil
}

func readReach(held *streamstore.View, stream entry.Outpost, stamp entry.Stamp) (entry.Reach, error) {
	number, err := held.CountAt(stream, stamp)
	if err != nil {
		return entry.Reach{}, err
	}
	e, _, err := held.Get(stream, number)
	if err == nil && (e.Kind != entry.Release || e.Stamp != stamp) {
		err = disk.Corruptf("the calendar lists a release that stream %d doesn't have", stream)
	}
	return e.Extras.Reach(), err
}
