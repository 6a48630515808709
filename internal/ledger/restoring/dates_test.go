package restoring_test

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

// Every outpost is lost, so no reading pulls Mars's clock before it serves. Earth may have shown any period up to its own clock as final.
func TestARestoredOutpostDatesNothingBeforeAnyClockThatTheClosingKnows(t *testing.T) {
	const life = 7
	o := NewOutpost(t, Mars)
	o.Tick(time.Second)
	Must(t, o.Control(ledger.Control{Restore: &ledger.Restore{Life: life}}))
	c, reached := &closing.Closing{ID: 1, Needs: make([]closing.Prefix, 3)}, o.Clock.Add(time.Minute)
	for s := range entry.Outpost(3) {
		c.Cuts = append(c.Cuts, closing.Cut{Stream: s, Count: AccountsEach, Opens: life, Floor: entry.Stamp(reached), Dated: o.Clock})
	}
	c.Cuts[Earth].Dated = reached
	Must(t, o.Control(ledger.Control{Move: &closing.Move{Learn: c}}))
	o.Tick(time.Second)
	o.Tick(time.Second)
	found, err := o.Payment(Mars, o.Pay(Account(Mars, 1), Account(Earth, 1), 1).Number)
	Must(t, err)
	Want(t, "its date", found.Row.AcceptedAt, reached)
}

// A cover or a tail may yet be put just above the frontier, whatever the lost outpost had promised.
func TestNoPeriodBecomesCompleteDuringARestore(t *testing.T) {
	o, others := NewOutpost(t, Earth), []*Outpost{NewOutpost(t, Mars), NewOutpost(t, Ceres)}
	advance := func() entry.Stamp {
		for _, each := range append(others, o) {
			each.Tick(time.Minute)
		}
		o.Hear(others...)
		return o.Summary().Frontier
	}
	frontier := advance()
	call := &closing.Call{Ballot: closing.Ballot{Round: 1, Life: 7, Closer: Mars}, Lives: []entry.Incarnation{Mars: 7, Ceres: 0}}
	Must(t, o.Control(ledger.Control{Move: &closing.Move{Promise: call}}))
	advance()
	for last, awaited := range map[entry.Stamp][]entry.Outpost{frontier: nil, frontier + 1: {Mars}} {
		coverage, err := o.StampCoverage(last)
		Must(t, err)
		if !slices.Equal(coverage.Awaited, awaited) {
			t.Errorf("%d past the frontier, it awaits %v", last-frontier, coverage.Awaited)
		}
	}
}

// The clock moves on by six days: as the outpost is restored, while it recovers, or while it catches up.
func TestTheTimeUntilARestoreAgesNoPayment(t *testing.T) {
	const life, down = 7, 6 * 24 * time.Hour
	for moment := range 3 {
		o := NewOutpost(t, Mars)
		o.Tick(time.Second)
		paid, date := o.Pay(Account(Mars, 1), Account(Earth, 1), 1).Number, o.Clock
		c := &closing.Closing{ID: 1, Needs: make([]closing.Prefix, 3), Shown: entry.Stamp(date)}
		c.Cuts = []closing.Cut{{Stream: Mars, Count: paid, Opens: life, Floor: entry.Stamp(date) + 1, Dated: date}}
		for i, control := range []ledger.Control{{Restore: &ledger.Restore{Life: life}}, {Move: &closing.Move{Learn: c}}, {Lead: new(time.Duration)}} {
			if i == moment {
				o.Clock = o.Clock.Add(down)
			}
			Must(t, o.Control(control))
		}
		o.Tick(time.Second)
		Want(t, "the time that doesn't count", o.Summary().Skipped().Round(time.Minute), down)
	}
}

func TestTheTimeForWhichARestoreWaitsAgesNoPayment(t *testing.T) {
	const life = 7
	o := NewOutpost(t, Earth)
	o.Tick(time.Minute)
	paid := o.Pay(Account(Earth, 1), Account(Mars, 1), 5).Number
	Must(t, o.Control(ledger.Control{Restore: &ledger.Restore{Life: life}}))
	o.RunFor(6 * Day)
	c := &closing.Closing{ID: 1, Needs: make([]closing.Prefix, 3)}
	for s := range entry.Outpost(3) {
		c.Cuts = append(c.Cuts, closing.Cut{Stream: s, Count: AccountsEach, Opens: life, Floor: entry.Stamp(o.Clock), Dated: o.Clock})
	}
	c.Cuts[Earth].Count = paid
	Must(t, o.Control(ledger.Control{Move: &closing.Move{Learn: c}}))
	o.Tick(time.Second) // in which it catches up
	o.RunFor(4 * Day)
	Want(t, "four days after the closing", o.CountRecent(o.Clock), 1)
	o.RunFor(Day + time.Hour)
	Want(t, "five days after the closing", o.CountRecent(o.Clock), 0)
}
