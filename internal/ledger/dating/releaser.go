package dating

import (
	"cmp"
	"math"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/ledger/money"
	"meridian.example/meridian/internal/storage/calendar"
)

// defaultPerStep takes a few milliseconds among a million accounts, for which acknowledgements wait (journal/dated-payments.md).
const defaultPerStep = 4096

// Options sizes the releaser. Zero values are the defaults.
type Options struct {
	// PerStep is about the most payments that one Release takes from each of two lists. It decides
	// entries, so it is part of the format, and only tests may set it.
	PerStep  int
	Calendar calendar.Options
}

// Releaser files dated payments, and moves their money between waiting and available.
type Releaser struct {
	*State
	Home     entry.Outpost
	Accounts *money.Accounts
	perStep  int
	// FirstElsewhere is the earliest release among the last Install's payments to other outposts from outside them, or 0.
	FirstElsewhere entry.Time
}

// Open opens the calendar's files, after any snapshot has been loaded. The lock must exclude changes.
func (r *Releaser) Open(fs vfs.FS, dir string, options Options, lock sync.Locker) (err error) {
	r.calendar, err = calendar.Open(fs, dir, options.Calendar, r.manifest)
	r.perStep, r.lock, r.manifest = cmp.Or(options.PerStep, defaultPerStep), lock, nil
	return err
}

// Close closes the files, if they were opened.
func (r *Releaser) Close() error {
	if r.calendar == nil {
		return nil
	}
	return r.calendar.Close()
}

// Checkpoint captures the files that go with a Freeze at the same moment.
func (r *Releaser) Checkpoint() *calendar.Checkpoint { return r.calendar.Checkpoint() }

// Book follows the accounts' booking of an own entry. A Release frees its money at the next CatchUp.
func (r *Releaser) Book(e *entry.Entry, format formats.Format) {
	switch {
	case e.Kind == entry.Release:
		r.booked = e.Extras.Reach()
		if r.undated = format >= formats.V6; !r.undated {
			r.calendar.Add(ownRelease(r.booked, r.Home, e.Stamp, e.AcceptedAt))
		}
	case !e.Dated():
		return
	}
	d := datedOf(r.Home, e)
	record := recordOf(d)
	r.filedSum += hashOf(d)
	r.calendar.Add(record)
	if e.Dated() {
		r.calendar.Add(underPayee(record))
	}
	if record.List == paymentsTo(r.Home) && !releases(r.reach, &record) {
		r.free(e.To, -e.Amount)
	}
}

// free moves money from waiting to available, and a negative amount moves it back.
func (r *Releaser) free(id entry.Account, amount entry.Amount) {
	r.addWaiting(id, -amount)
	r.Accounts.Spend(0, id, amount)
}

// Filed is the result of filing what a step has made final.
type Filed struct {
	filed calendar.Filed
	sum   uint64
	dated []history.Dated
}

// Begin gives a step's work, which runs without the lock. Its result is nil if there was none.
func (r *Releaser) Begin() func(final []history.Dated) (*Filed, error) {
	file, reach, unused := r.calendar.Begin(), r.reach, r.unused()
	return func(final []history.Dated) (_ *Filed, err error) {
		if unused && len(final) == 0 {
			return nil, nil
		}
		f, records := &Filed{dated: final}, make([]calendar.Record, 0, len(final))
		for i := range final {
			if d := &final[i]; d.Stream != r.Home {
				record := recordOf(d)
				f.sum, records = f.sum+hashOf(d), append(records, record)
				if !d.To.None() {
					records = append(records, underPayee(record))
				}
				if record.List == paymentsTo(r.Home) && isOverdue(reach, &record) {
					records = append(records, asOverdue(record))
				}
			}
		}
		f.filed, err = file(records)
		return f, err
	}
}

// Install gives effect to that work, once all up to the stamp reached is final, and then calls CatchUp.
func (r *Releaser) Install(f *Filed, reached entry.Stamp) error {
	if r.FirstElsewhere = 0; f != nil {
		r.calendar.Install(f.filed)
		r.filedSum, r.final = r.filedSum+f.sum, max(r.final, reached)
		for i := range f.dated {
			if d := &f.dated[i]; d.Stream != r.Home && !d.To.None() && d.To.Home() == r.Home {
				r.addWaiting(d.To, d.Amount)
				if r.reach.Releases(d.Release, d.Stamp, false) { // its Release has come back first, after a restore
					r.free(d.To, d.Amount)
				}
			} else if !d.To.None() && d.To.Home() != d.Stream {
				r.FirstElsewhere = min(cmp.Or(r.FirstElsewhere, d.Release), d.Release)
			}
		}
	}
	return r.CatchUp()
}

// between asks for all that may be released by to and not by from, each once.
func (r *Releaser) between(from, to entry.Reach) (late, due calendar.Query) {
	return calendar.Query{List: overdue, After: calendar.Place{Stamp: from.Final}, UpTo: calendar.Place{Stamp: to.Final}},
		calendar.Query{List: paymentsTo(r.Home), After: placeOf(from), UpTo: placeOf(to)}
}

// Due gives the Reach of the Release that is due at a clock reading, or the zero Reach. more says that it had to stop short.
func (r *Releaser) Due(now entry.Time) (to entry.Reach, more bool, err error) {
	return r.due(now, r.perStep)
}

// Ahead gives a Reach that releases the next few waiting payments whatever their times, and those payments. It is for an outpost that leaves.
func (r *Releaser) Ahead(most int) (to entry.Reach, payments []calendar.Record, err error) {
	if to, _, err = r.due(math.MaxInt64, most); err != nil || to == (entry.Reach{}) {
		return to, nil, err
	}
	if to.Final < r.final { // it would pass payments without releasing them, and Due would then free those as overdue, with no date
		return entry.Reach{}, nil, nil
	}
	late, due := r.between(r.reach, to)
	to.Time, to.Last = r.reach.Time, r.reach.Last
	err = each(r.calendar.View, func(payment *calendar.Record) {
		if payment.List != overdue {
			to.Time, to.Last = entry.Time(payment.At), payment.Stamp
		}
		if (payment.List != overdue || isOverdue(r.reach, payment)) && releases(to, payment) {
			payments = append(payments, *payment)
		}
	}, late, due)
	return to, payments, err
}

func (r *Releaser) due(now entry.Time, most int) (to entry.Reach, more bool, err error) {
	if r.unused() {
		return to, false, nil
	}
	if to = r.reach; now >= to.Time {
		to.Time, to.Last = now, entry.AnyStamp
	}
	to.Final = max(to.Final, r.final)
	late, due := r.between(r.reach, to)
	lastLate, moreLate, err := r.firstOf(late, most)
	if err != nil {
		return to, false, err
	}
	lastDue, moreDue, err := r.firstOf(due, most)
	if err != nil || lastLate.Stamp == 0 && lastDue.Stamp == 0 {
		return entry.Reach{}, false, err
	}
	if moreLate {
		to.Final = lastLate.Stamp
	}
	if moreDue {
		to.Time, to.Last = entry.Time(lastDue.At), lastDue.Stamp
	}
	return to, moreLate || moreDue, nil
}

// firstOf gives the place where one step's share of a query ends, which is zero if there are no records.
func (r *Releaser) firstOf(q calendar.Query, most int) (last calendar.Place, more bool, _ error) {
	n := 0
	for payment, err := range r.calendar.Scan(q) {
		if err != nil || n == most {
			return last, true, err
		}
		last, n = payment.Place, n+1
	}
	return last, false, nil
}

// CatchUp frees the money of the Releases that have been booked. No step's work may be running.
func (r *Releaser) CatchUp() error {
	from, to := r.reach, r.booked
	if from == to {
		return nil
	}
	r.reach = to
	late, due := r.between(from, to)
	return each(r.calendar.View, func(payment *calendar.Record) {
		switch {
		case payment.List == overdue && !isOverdue(from, payment): // the Release that passed it has been dropped
		case releases(to, payment):
			r.free(payment.Account, payment.Amount)
		default:
			r.calendar.Add(asOverdue(*payment))
		}
	}, late, due)
}
