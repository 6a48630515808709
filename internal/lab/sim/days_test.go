package sim

import (
	"errors"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
)

// A deposed leader's disk ends with a close, which the restore makes again. It stands only if all that it books has kept its ids.
func TestACloseThatIsMadeAgainFromALastDiskBooksEachEntryOnce(t *testing.T) {
	for name, paysFirst := range map[string]bool{"the close begins the tail": false, "it follows a payment of the tail": true} {
		t.Run(name, func(t *testing.T) {
			w := CalmWorld(t)
			w.opened = nil
			w.Converge()
			closeDay := func(r *replica.Replica, day uint64) {
				r.ControlAsync(ledger.Control{CloseDay: &ledger.DayClose{Day: day}}, func(error) {})
			}
			awaitDay := func(day uint64) {
				w.withLedger(Far, "a close", func(r *replica.Replica, l *ledger.Ledger) (bool, error) {
					closeDay(r, day)
					w.count[Far] = l.Count(Far)
					return l.Days().Last().Day == day, nil
				})
			}
			payer := w.RichAccount(Far)
			pay := func() *ledger.Batch {
				return &ledger.Batch{Requests: []ledger.Request{w.Payment(payer, w.RichAccount(Near), 31)}}
			}
			awaitDay(1)
			w.Converge()
			w.Blackout(Far, true)
			w.payUnchecked(Far, pay())
			w.Sim.Run(time.Second)
			deposed, _, _ := w.Roles(Far)
			deposed.Isolate(true)
			if paysFirst {
				deposed.Replica.SubmitAsync(pay(), func(ledger.Receipt, error) {})
				w.Sim.Run(20 * ms)
			}
			closeDay(deposed.Replica, 2)
			w.Sim.Run(20 * ms)
			if !paysFirst {
				deposed.Replica.SubmitAsync(pay(), func(ledger.Receipt, error) {})
			}
			w.Sim.Run(100 * ms)
			got := w.rebuildFar(w.salvageLastDisk(deposed))
			awaitDay(3)
			w.requireOneLedger()

			l := w.ledgerOf(w.Leader(Far))
			second := l.Days().UpTo(2)
			w.Require(second.Day == 2 && second.ID.Incarnation != 0 && second.Superseded == paysFirst, "after %+v, day 2 is %+v", got, second)
			var booked []entry.Number
			var closing entry.Amount
			for day := range uint64(3) {
				_, page, err := l.DayStatement(payer, day+1, nil, 100)
				if paysFirst && day == 1 {
					err = w.Leader(Far).Replica.Check(err) // as a client gets it, who must not be told to try again
					w.Require(errors.Is(err, ledger.ErrRestored), "the superseded day gives %v", err)
					continue
				}
				w.Require(err == nil && page.Ends.Opening == closing, "day %d opens with %+v after %d: %v", day+1, page.Ends, closing, err)
				for _, row := range page.Rows {
					if row.Amount == 31 {
						booked = append(booked, row.Number)
					}
				}
				closing = page.Ends.Closing
			}
			w.Require(len(booked) == 2 && booked[0] != booked[1], "the days book the payments %v", booked)
			balance, err := l.Balance(payer)
			w.Require(err == nil && balance.Final == closing, "the last day closes with %d, and the account has %+v: %v", closing, balance, err)
		})
	}
}

func TestDaysAndPositionsAreReadFromArchivedFiles(t *testing.T) {
	longtest.Slow(t)
	w := boundedWorld(t, 1)
	m, payer := w.Leader(Far), w.oldRow(0).From
	m.Replica.ControlAsync(ledger.Control{CloseDay: &ledger.DayClose{Day: 1}}, w.Must)
	w.Await(time.Minute, "the close", func() bool { return w.ledgerOf(m).Days().Last().Day == 1 })
	w.count[Far] = w.ledgerOf(m).Count(Far)
	w.Converge()
	persist := func(read func(*ledger.Ledger) error) {
		w.Await(time.Minute, "old data", func() bool {
			err := read(w.ledgerOf(m))
			w.Require(err == nil || errors.Is(err, disk.ErrCold), "a read gave %v", err)
			return err == nil
		})
	}
	var sum entry.Amount
	var page ledger.Page
	for first := true; first || page.Next != nil; first = false {
		cursor := page.Next
		persist(func(l *ledger.Ledger) (err error) { _, page, err = l.DayStatement(payer, 1, cursor, 100); return err })
		for i := range page.Rows {
			sum += page.Rows[i].Change(payer)
		}
	}
	balance, err := w.ledgerOf(m).Balance(payer)
	w.Require(err == nil && sum == balance.Final, "the day books %d, and the account has %+v: %v", sum, balance, err)
	var s ledger.BankSettlement
	persist(func(l *ledger.Ledger) (err error) { s, err = l.BankSettlement(ledger.Period{}); return err })
	for _, b := range s.Banks {
		w.Require(b.Opening == 0 && b.Closing > 0, "the whole history gives %+v", b)
	}
	w.Require(len(s.Banks) == len(w.Outposts), "it gives %+v", s.Banks)
}
