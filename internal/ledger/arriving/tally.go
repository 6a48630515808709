package arriving

import (
	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/radix"
	"meridian.example/meridian/internal/base/table"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/ledger/intake"
	"meridian.example/meridian/internal/storage/streamstore"
)

// tally sums a step's credits by account, so that the apply loop makes one change for each.
type tally struct {
	home entry.Outpost
	sums table.Table[entry.Total]
	paid []entry.Account
	// whole has the runs that clear to their ends, until addWhole.
	whole []streamstore.Run
}

// reset keeps the table for the next step, unless it has grown far beyond what a step needs.
func (t *tally) reset() {
	if t.sums.Len() > 4*len(t.paid)+1<<16 {
		*t = tally{home: t.home}
	}
	for _, id := range t.paid {
		*t.sums.At(id) = entry.Total{}
	}
	t.paid = t.paid[:0]
}

// counts reports whether another outpost's entry is a credit here, unless it is dated. It must agree with history.RemoteCredit.
func (t *tally) counts(kind entry.Kind, from, to entry.Account) bool {
	return to.Home() == t.home && !to.None() && (kind == entry.Cover || !from.None() && from.Home() != t.home)
}

func (t *tally) add(to entry.Account, amount entry.Total) {
	if amount == (entry.Total{}) {
		return
	}
	sum := t.sums.At(to)
	if *sum == (entry.Total{}) {
		t.paid = append(t.paid, to)
	}
	*sum = sum.Plus(amount)
}

// subtract undoes an add. No add may follow it.
func (t *tally) subtract(to entry.Account, amount entry.Total) {
	sum := t.sums.At(to)
	*sum = sum.Minus(amount)
}

// walk visits the credits among the entries that are stamped up to goal, and counts those entries.
func (t *tally) walk(entries entry.Packed, goal entry.Stamp, visit func(entry.Account, entry.Total)) (passed entry.Number) {
	for ; len(entries) > 0 && entries.First().Stamp() <= goal; passed++ {
		h := entries.First()
		if t.counts(h.Kind(), h.From(), h.To()) && !entries.FirstHasRelease() {
			visit(h.To(), entry.Total{Lo: uint64(h.Amount())})
		}
		entries = entries[h.Size():]
	}
	return passed
}

// addWhole ends a step's sums. The intake has listed all the entries that it saw, and in a catch-up those are nearly
// the ones that clear. Walking only the difference saves two thirds of the cost (journal/credit-on-arrival.md).
func (t *tally) addWhole(in *intake.Result) {
	type name struct {
		stream entry.Outpost
		first  entry.Number
		count  int
	}
	seen, shared := make(map[name]bool, len(in.Seen)), 0
	for _, run := range in.Seen {
		seen[name{run.Stream, run.First, run.Count}] = true
	}
	for _, run := range t.whole {
		if seen[name{run.Stream, run.First, run.Count}] {
			shared += run.Count
		}
	}
	byMoves := 2*shared > in.SeenEntries
	for _, run := range t.whole {
		if n := (name{run.Stream, run.First, run.Count}); byMoves && seen[n] {
			delete(seen, n)
		} else {
			t.walk(run.Entries, history.Endless, t.add)
		}
	}
	if t.whole = nil; !byMoves {
		return
	}
	for id, amount := range in.Moves.RemoteCredits(t.home) {
		t.add(id, amount)
	}
	for _, run := range in.Seen {
		if seen[name{run.Stream, run.First, run.Count}] {
			t.walk(run.Entries, history.Endless, t.subtract)
		}
	}
}

// list gives the sums in order of account, so that neighbouring rows are changed together.
func (t *tally) list() []advice.Credit {
	t.paid = radix.Sorted(t.paid)
	credits := make([]advice.Credit, len(t.paid))
	for i, id := range t.paid {
		credits[i] = advice.Credit{Account: id, Total: *t.sums.Find(id)}
	}
	return credits
}
