package sim

import (
	"errors"
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/check"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/booking"
	"meridian.example/meridian/internal/replica"
)

// bookedAccounts leaves out the numbers that openings get after a restore. Those lie millions apart, and each page would tally all the numbers between.
var bookedAccounts = entry.RangesOf(entry.AccountRange{First: 1, Last: 9999})

// keepBooks now and then gives the bank another name, closes a day, or reads an earlier day or the banks' positions.
func (b *bankClient) keepBooks(r *replica.Replica, l *ledger.Ledger) (err error) {
	last := l.Days().Last().Day
	switch n := b.rand.IntN(40); {
	case b.booksClosed:
	case n == 0:
		r.ControlAsync(ledger.Control{NameBank: &ledger.BankName{Name: pick(b.Sim, "ares", "boreal"), Accounts: b.Accounts}}, func(error) {})
	case n <= 2:
		r.ControlAsync(ledger.Control{CloseDay: &ledger.DayClose{Day: last + 1}}, func(error) {})
	case n == 3 && last > 0:
		var day check.Day
		if day, err = b.readDay(l, max(last-b.rand.Uint64N(3), 1)); err == nil {
			b.days.Read(day)
		} else if errors.Is(err, ledger.ErrRestored) || errors.Is(err, ledger.ErrNotFinal) || errors.Is(err, ledger.ErrNotFound) {
			b.Require(b.restores || last < 3, "a day has no statement: %v", err)
			return nil
		}
	case n == 4: // this fills the cache, which a restore must not leave stale
		_, err = l.BankSettlement(ledger.Period{})
	}
	return err
}

// readDay gives a day's statements of the bookedAccounts. One of them is read by itself too.
func (b *bankClient) readDay(l *ledger.Ledger, number uint64) (check.Day, error) {
	closed, cursor, err := l.DayCursor(number)
	day := check.Day{Number: number, ID: closed.ID, Statements: map[entry.Account]check.DayStatement{}}
	var accounts []entry.Account
	for err == nil && cursor != nil {
		var page ledger.BooksPage
		page, err = l.Books(b.days.Accounts, cursor, true, 5000)
		for _, a := range page.Accounts {
			was, is := booking.InTransit(a.Opening), booking.InTransit(a.Closing)
			day.Statements[a.ID], accounts = check.DayStatement{Opening: a.Opening + was, Closing: a.Closing + is, WasInTransit: was, InTransit: is}, append(accounts, a.ID)
		}
		for i := range page.Rows {
			for _, id := range slices.Compact([]entry.Account{page.Rows[i].From, page.Rows[i].To}) {
				if s, listed := day.Statements[id]; listed {
					s.Entries = append(s.Entries, page.Rows[i].ID())
					day.Statements[id] = s
				}
			}
		}
		cursor = page.Next
	}
	if err != nil || accounts == nil {
		return day, err
	}
	id := pick(b.Sim, accounts...)
	var ids []entry.ID
	for first := true; first || cursor != nil; first = false {
		_, page, err := l.DayStatement(id, number, cursor, 700)
		if err != nil {
			return day, err
		}
		s := day.Statements[id]
		b.Require(*page.Ends == ledger.Ends{Opening: s.Opening - s.WasInTransit, Closing: s.Closing - s.InTransit}, "day %d gives an account %+v, and the books %+v", number, page.Ends, s)
		for i := range page.Rows {
			ids = append(ids, page.Rows[i].ID())
		}
		cursor = page.Next
	}
	slices.Reverse(ids)
	b.Require(slices.Equal(ids, day.Statements[id].Entries), "day %d gives an account other entries than the books do", number)
	return day, nil
}

// withLedger runs f at an outpost until it succeeds.
func (w *World) withLedger(home entry.Outpost, what string, f func(*replica.Replica, *ledger.Ledger) (bool, error)) {
	done := false
	w.Await(2*time.Minute, what, func() bool {
		m := w.anyReplica(home)
		m.Receive(0, func(r *replica.Replica) {
			process := m.process
			r.ReadAsync(func(l *ledger.Ledger, err error) {
				if err == nil && m.process == process && !done {
					ok, err := f(r, l)
					done = r.Check(err) == nil && ok
				}
			})
		})
		w.Sim.Run(20 * ms)
		return done
	})
}

// closeLastDays follows a convergence. The first round of closes comes after any command that was on its way, and the second after every entry.
func (w *World) closeLastDays() {
	for range 2 {
		for _, b := range w.stayingBanks() {
			var day uint64
			w.withLedger(b.Home, "a last day", func(r *replica.Replica, l *ledger.Ledger) (bool, error) {
				last, banks := l.Days().Last().Day, l.Banks()
				if w.count[b.Home] = max(w.count[b.Home], l.Count(b.Home)); day == 0 && banks.With(b.Accounts) != nil {
					day = last + 2 // one more may be on its way
				}
				if last < day {
					r.ControlAsync(ledger.Control{CloseDay: &ledger.DayClose{Day: last + 1}}, func(error) {})
				}
				return day != 0 && last >= day, nil
			})
		}
		w.Converge()
	}
}

// settleBooks holds an outpost's days and the banks' figures against the whole history.
func (b *bankClient) settleBooks(history entry.Packed, whole *check.Summary) {
	b.withLedger(b.Home, "the days and the positions", func(_ *replica.Replica, l *ledger.Ledger) (bool, error) {
		var days []check.Day
		for c := l.Days().Before(l.Days().Last().Day + 1); c.Day > 0; c = l.Days().Before(c.Day) {
			day, err := b.readDay(l, c.Day)
			if err != nil {
				return false, err
			}
			days = append(days, day)
		}
		slices.Reverse(days)
		s, err := l.BankSettlement(ledger.Period{})
		if err != nil {
			return false, err
		}
		b.days.Settle(days, history)
		shown := check.Positions{}
		for _, p := range s.Banks {
			shown[p.Bank] = check.BankFigures{Opening: p.Opening, Funding: p.Funding, Covered: p.Covered, Moved: p.Moved, Closing: p.Closing, Paid: map[string]string{}}
		}
		for _, f := range s.Flows {
			if f.Gross != (entry.Total{}) {
				shown[f.From].Paid[f.To] = f.Gross.String()
			}
		}
		b.Checker.SawPositions(b.Home, whole, shown, nil)
		return true, nil
	})
}
