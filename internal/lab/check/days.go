package check

import (
	"maps"
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// dayReplay follows one outpost's closes of days.
type dayReplay struct {
	// closed is the last day that has been closed.
	closed uint64
	// booked has the latest booking of each stream.
	booked [entry.MaxOutposts]entry.Number
}

// closeDay judges one booking of a day's close.
func (r *replay) closeDay(e *record) {
	b, err := entry.ParseBooking(string(e.memo))
	if err != nil || e.amount != 0 || !e.from.None() || !e.to.None() {
		r.fail(RuleFormat, "%s is no close of a day", r.id(e))
		return
	}
	s := &r.streams[e.stream]
	earlier := &s.days.booked[b.UpTo.Stream]
	switch {
	case b.Day != s.days.closed+1:
		r.fail(RuleDay, "%s closes day %d after day %d", r.id(e), b.Day, s.days.closed)
	case b.UpTo.Number < *earlier && len(r.Closings) == 0: // a restore may have superseded that day
		r.fail(RuleDay, "%s books less of %s than the day before did", r.id(e), r.network.Name(b.UpTo.Stream))
	case b.UpTo.Stream == e.stream && b.UpTo.Number >= s.count:
		r.fail(RuleDay, "%s books entries that follow it", r.id(e))
	}
	if *earlier = b.UpTo.Number; b.UpTo.Stream == e.stream {
		s.days.closed = b.Day
	}
}

// DayStatement is what an outpost showed of one account on one day.
type DayStatement struct {
	Opening, Closing entry.Amount
	// WasInTransit is the line that the day reverses, and InTransit the one that it books.
	WasInTransit, InTransit entry.Amount
	Entries                 []entry.ID
}

// Day is one close, with the statements of all the Accounts.
type Day struct {
	Number     uint64
	ID         entry.ID
	Statements map[entry.Account]DayStatement
}

// Days judges the statements of one outpost's days. It is for one goroutine, and keeps them all.
type Days struct {
	checker *Checker
	home    entry.Outpost
	// Accounts are those whose statements are read.
	Accounts entry.AccountRanges
	first    map[entry.ID]Day
}

// NewDays returns a Days that has read nothing.
func (c *Checker) NewDays(home entry.Outpost, accounts entry.AccountRanges) *Days {
	return &Days{checker: c, home: home, Accounts: accounts, first: map[entry.ID]Day{}}
}

func (d *Days) fail(day *Day, account entry.Account, what string) {
	d.checker.Fail(RuleDay, "day %d of %s: the statement of %s %s", day.Number, d.checker.network.Name(d.home), d.checker.network.FormatAccount(account), what)
}

// Read takes a day as it was read at any time. It must be the same each time.
func (d *Days) Read(day Day) {
	first, known := d.first[day.ID]
	if !known {
		d.first[day.ID] = day
		return
	}
	for _, account := range slices.Sorted(maps.Keys(mergedKeys(first.Statements, day.Statements))) {
		a, b := first.Statements[account], day.Statements[account]
		if a.Opening != b.Opening || a.Closing != b.Closing || a.InTransit != b.InTransit || !slices.Equal(a.Entries, b.Entries) {
			d.fail(&day, account, "has changed")
		}
	}
}

func mergedKeys(a, b map[entry.Account]DayStatement) map[entry.Account]DayStatement {
	both := maps.Clone(a)
	maps.Copy(both, b)
	return both
}

// Settle takes all the days that are not superseded, in order, and the whole history. The last day must have been closed once the
// outpost held every entry of its accounts. Each of those must then be booked once, and each day must open as the one before it closed.
func (d *Days) Settle(days []Day, history entry.Packed) {
	type posting struct {
		account entry.Account
		id      entry.ID
	}
	unbooked := map[posting]entry.Amount{}
	var counts [entry.MaxOutposts]entry.Number
	entries := history.Unpack(nil)
	for h := range history.Headers() {
		e := &entries[0]
		entries = entries[1:]
		counts[h.Stream()]++
		for _, account := range []entry.Account{e.From, e.To} {
			if account.Home() == d.home && d.Accounts.Has(account.Number()) {
				unbooked[posting{account, d.checker.Closings.Name(h.Stream(), counts[h.Stream()])}] = e.Change(account)
			}
		}
	}
	before := map[entry.Account]DayStatement{}
	for i := range days {
		day := &days[i]
		d.Read(*day)
		for _, account := range slices.Sorted(maps.Keys(mergedKeys(before, day.Statements))) {
			s := day.Statements[account]
			sum := s.Opening - s.WasInTransit + s.InTransit
			for _, id := range s.Entries {
				change, due := unbooked[posting{account, id}]
				if delete(unbooked, posting{account, id}); !due {
					d.fail(day, account, "books "+d.checker.network.FormatID(id)+", which is booked already, or is no entry of that account")
				}
				sum += change
			}
			switch was := before[account]; {
			case s.Opening != was.Closing || s.WasInTransit != was.InTransit:
				d.fail(day, account, "doesn't open as the last one closed")
			case sum != s.Closing:
				d.fail(day, account, "doesn't add up to its closing balance")
			case s.Closing < 0 || s.InTransit < 0 || s.InTransit > 0 && s.Closing > 0:
				d.fail(day, account, "has the wrong sum in transit")
			}
		}
		before = day.Statements
	}
	for p, change := range unbooked {
		if change != 0 { // a statement leaves out a hold for the earlier holder of its account's number
			d.checker.Fail(RuleDay, "no day of %s books %s", d.checker.network.FormatAccount(p.account), d.checker.network.FormatID(p.id))
		}
	}
}
