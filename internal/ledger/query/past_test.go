package query_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

// within is the rows of the whole history that a period selects.
func within(rows []ledger.Row, p ledger.Period) []ledger.Row {
	return slices.DeleteFunc(slices.Clone(rows), func(r ledger.Row) bool {
		return r.Position < p.Since.Position || p.Until.Position != 0 && r.Position > p.Until.Position ||
			r.Stamp < p.Since.Stamp || p.Until.Stamp != 0 && r.Stamp >= p.Until.Stamp
	})
}

// postingsOf is an account's rows, as statements and feeds show them once they are final.
func postingsOf(rows []ledger.Row, id entry.Account) (mine []ledger.Row) {
	for _, row := range rows {
		if row.Position = 0; row.From == id || row.To == id {
			mine = append(mine, row)
		}
	}
	return mine
}

// anyBound is near the end of what is final, or near a stamp that is still on its way.
func anyBound(rng *rand.Rand, o, other *Outpost) ledger.Bound {
	s := o.Summary()
	if rng.IntN(4) == 0 {
		return ledger.Bound{Position: entry.Position(max(int(s.Final.Position)-200+rng.IntN(250), 1))}
	}
	near := []entry.Stamp{s.Frontier, s.Final.Stamp, other.Summary().View.LastStamp(other.Self), entry.Stamp(o.Clock)}
	return ledger.Bound{Stamp: near[rng.IntN(len(near))] + entry.Stamp(rng.IntN(7)-4)}
}

// readPeriod makes every read of a period. Its result judges them, given the whole history.
func readPeriod(t *testing.T, o *Outpost, period ledger.Period, id entry.Account) func(rows []ledger.Row) {
	settlement, err := o.Settlement(period)
	Must(t, err)
	var complete bool
	if until := period.Until.Stamp; until != 0 {
		coverage, err := o.StampCoverage(until - 1)
		Must(t, err)
		Want(t, "the coverage is final", coverage.Final, settlement.Complete)
		complete = len(coverage.Awaited) == 0
	}
	listed := o.Rows(period)
	var statement []ledger.Row
	page := ledger.Page{Next: []byte{}}
	for ; page.Next != nil; statement = append(statement, page.Rows...) {
		if page, err = o.Statement(id, period, page.Next, 37); !errors.Is(err, ledger.ErrNotFinal) {
			Must(t, err)
		}
	}
	stated := err == nil
	slices.Reverse(statement)
	cursor, err := o.FeedCursor(period.Since)
	if !errors.Is(err, ledger.ErrNotFinal) {
		Must(t, err)
	}
	return func(rows []ledger.Row) {
		inside := within(rows, period)
		final := slices.DeleteFunc(slices.Clone(inside), func(r ledger.Row) bool { return r.Position > settlement.FinalPosition })
		Want(t, "a complete period has it all", !settlement.Complete || len(final) == len(inside), true)
		Want(t, "history", slices.Equal(listed, final), true)
		var gross entry.Total
		for _, row := range final {
			if row.Kind == entry.Payment && row.Outpost == Mars && row.To.Home() == Earth {
				gross.Add(row.Amount)
			}
		}
		Want(t, "gross", settlement.Gross[Mars][Earth], gross)
		if stated {
			done, all := postingsOf(final, id), postingsOf(inside, id)
			Want(t, "a complete statement has it all", !complete || len(statement) == len(all), true)
			Want(t, "the statement's final rows", len(statement) >= len(done) && slices.Equal(statement[:len(done)], done), true)
			for _, row := range statement {
				row.State = ledger.StateFinal
				i := slices.Index(all, row)
				Want(t, "a row is of the period, in order and there once", i >= 0, true)
				all = all[i+1:]
			}
		}
		if cursor != nil {
			page, err := o.Feed(id, cursor, len(rows))
			Must(t, err)
			Want(t, "feed", slices.Equal(page.Rows, postingsOf(within(rows, ledger.Period{Since: period.Since}), id)), true)
		}
	}
}

// Reads are made while leads change, promises are out and entries wait behind gaps.
func TestReadsAtTheFrontierAgreeWithWhatBecomesFinal(t *testing.T) {
	longtest.Slow(t)
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 1))
			var verdicts []func([]ledger.Row)
			all := busyNetwork(t, rng, func(all []*Outpost) {
				o, other := all[rng.IntN(3)], all[rng.IntN(3)]
				switch rng.IntN(20) {
				case 0:
					Must(t, o.Control(ledger.Control{Lead: new(time.Duration(rng.IntN(8)) * time.Millisecond)}))
				case 1:
					Must(t, o.Control(ledger.Control{Plan: new(ledger.NewPlan(max(o.Clock, o.Summary().Reading), 5*time.Millisecond, 0, 0))}))
				}
				period := ledger.Period{Since: anyBound(rng, o, other), Until: anyBound(rng, o, other)}
				if rng.IntN(2) == 0 {
					period.Since = ledger.Bound{Position: entry.Position(max(int(o.FinalPosition())-rng.IntN(500), 1))}
				}
				verdicts = append(verdicts, readPeriod(t, o, period, Account(other.Self, 1)))
			})
			rows := all[Earth].Rows(ledger.Period{})
			for _, verdict := range verdicts {
				verdict(rows)
			}
		})
	}
}
