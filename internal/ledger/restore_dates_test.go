package ledger_test

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
)

// Every outpost is lost, so no reading pulls Mars's clock before it serves. Earth may have shown any period up to its own clock as final.
func TestARestoredOutpostDatesNothingBeforeAnyClockThatTheClosingKnows(t *testing.T) {
	const life = 7
	o := newOutpost(t, mars)
	o.tick(time.Second)
	must(t, o.control(ledger.Control{Restore: &ledger.Restore{Life: life}}))
	c, reached := &closing.Closing{ID: 1, Needs: make([]closing.Prefix, 3)}, o.clock.Add(time.Minute)
	for s := range entry.Outpost(3) {
		c.Cuts = append(c.Cuts, closing.Cut{Stream: s, Count: accountsEach, Opens: life, Floor: entry.Stamp(reached), Dated: o.clock})
	}
	c.Cuts[earth].Dated = reached
	must(t, o.control(ledger.Control{Move: &closing.Move{Learn: c}}))
	o.tick(time.Second)
	o.tick(time.Second)
	found, err := o.Payment(mars, o.pay(account(mars, 1), account(earth, 1), 1).Number)
	must(t, err)
	want(t, "its date", found.Row.AcceptedAt, reached)
}

// A cover or a tail may yet be put just above the frontier, whatever the lost outpost had promised.
func TestNoPeriodBecomesCompleteDuringARestore(t *testing.T) {
	o, others := newOutpost(t, earth), []*outpost{newOutpost(t, mars), newOutpost(t, ceres)}
	advance := func() entry.Stamp {
		for _, each := range append(others, o) {
			each.tick(time.Minute)
		}
		o.hear(others...)
		return o.Summary().Frontier
	}
	frontier := advance()
	call := &closing.Call{Ballot: closing.Ballot{Round: 1, Life: 7, Closer: mars}, Lives: []entry.Incarnation{mars: 7, ceres: 0}}
	must(t, o.control(ledger.Control{Move: &closing.Move{Promise: call}}))
	advance()
	for last, awaited := range map[entry.Stamp][]entry.Outpost{frontier: nil, frontier + 1: {mars}} {
		coverage, err := o.StampCoverage(last)
		must(t, err)
		if !slices.Equal(coverage.Awaited, awaited) {
			t.Errorf("%d past the frontier, it awaits %v", last-frontier, coverage.Awaited)
		}
	}
}

// The clock moves on by six days: as the outpost is restored, while it recovers, or while it catches up.
func TestTheTimeUntilARestoreAgesNoPayment(t *testing.T) {
	const life, down = 7, 6 * 24 * time.Hour
	for moment := range 3 {
		o := newOutpost(t, mars)
		o.tick(time.Second)
		paid, date := o.pay(account(mars, 1), account(earth, 1), 1).Number, o.clock
		c := &closing.Closing{ID: 1, Needs: make([]closing.Prefix, 3), Shown: entry.Stamp(date)}
		c.Cuts = []closing.Cut{{Stream: mars, Count: paid, Opens: life, Floor: entry.Stamp(date) + 1, Dated: date}}
		for i, control := range []ledger.Control{{Restore: &ledger.Restore{Life: life}}, {Move: &closing.Move{Learn: c}}, {Lead: new(time.Duration)}} {
			if i == moment {
				o.clock = o.clock.Add(down)
			}
			must(t, o.control(control))
		}
		o.tick(time.Second)
		want(t, "the time that doesn't count", o.Summary().Skipped().Round(time.Minute), down)
	}
}

func TestTheTimeForWhichARestoreWaitsAgesNoPayment(t *testing.T) {
	const life = 7
	o := newOutpost(t, earth)
	o.tick(time.Minute)
	paid := o.pay(account(earth, 1), account(mars, 1), 5).Number
	must(t, o.control(ledger.Control{Restore: &ledger.Restore{Life: life}}))
	o.run(6 * day)
	c := &closing.Closing{ID: 1, Needs: make([]closing.Prefix, 3)}
	for s := range entry.Outpost(3) {
		c.Cuts = append(c.Cuts, closing.Cut{Stream: s, Count: accountsEach, Opens: life, Floor: entry.Stamp(o.clock), Dated: o.clock})
	}
	c.Cuts[earth].Count = paid
	must(t, o.control(ledger.Control{Move: &closing.Move{Learn: c}}))
	o.tick(time.Second) // in which it catches up
	o.run(4 * day)
	want(t, "four days after the closing", o.recent(o.clock), 1)
	o.run(day + time.Hour)
	want(t, "five days after the closing", o.recent(o.clock), 0)
}
