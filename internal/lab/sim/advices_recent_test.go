package sim

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger"
)

// writesRecentAdvice reports whether an outpost has a recent advice beside a whole one.
func (w *World) writesRecentAdvice(author entry.Outpost) bool {
	return slices.ContainsFunc(w.summaryAt(author).Advices, func(chunks []advice.Chunk) bool { return chunks[0].Recent })
}

// Far never gets the entries, and its reports are lost, so the whole advice stays large. Its accounts' numbers are scattered.
func TestRecentAdvicesCountEachCreditOnceThroughRestarts(t *testing.T) {
	longtest.Only(t)
	const workers, batch = 17_000, 1000
	w := CalmWorld(t)
	w.opened = nil
	worker := func(i int) entry.Account { return entry.NewAccount(Far, uint32(100+i*900)) }
	forAll := func(home entry.Outpost, request func(entry.Account) ledger.Request) {
		for first := 0; first < workers; first += batch {
			b := new(ledger.Batch)
			for i := range batch {
				b.Requests = append(b.Requests, request(worker(first+i)))
			}
			w.Require(w.payUnchecked(home, b).Outcome == ledger.Accepted, "a batch was refused")
		}
	}
	forAll(Far, func(id entry.Account) ledger.Request {
		return ledger.Request{Kind: entry.Open, To: id, Memo: "Worker", Key: w.newKey()}
	})
	w.Converge()
	w.Blackout(Far, true)
	w.stall(Far)
	forAll(Near, func(id entry.Account) ledger.Request { return w.Payment(w.RichAccount(Near), id, 5) })
	w.pass(3 * time.Minute)
	w.darkenLink(Near, Far, false)
	w.darkenLink(Third, Far, false)

	last := worker(workers - 1)
	payAndAwait := func(total entry.Amount) {
		w.payUnchecked(Third, &ledger.Batch{Requests: []ledger.Request{w.Payment(w.RichAccount(Third), last, wage)}})
		w.Await(w.Net.Wall(10*time.Minute), "the wage to clear", func() bool { return w.balanceOf(last).Ahead.Total() == entry.Total{Lo: uint64(total)} })
		w.Await(w.Net.Wall(10*time.Minute), "a recent advice", func() bool { return w.writesRecentAdvice(Near) })
	}
	payAndAwait(5 + wage)
	spent := w.payUnchecked(Far, &ledger.Batch{Requests: []ledger.Request{w.Payment(last, w.RichAccount(Near), 5+wage)}})
	w.Require(spent.Outcome == ledger.Accepted, "spending the wages gets %+v", spent)
	for _, home := range []entry.Outpost{Near, Far} {
		leader := w.Leader(home)
		leader.CutPower()
		leader.Start()
		w.Roles(home)
	}
	payAndAwait(5 + 2*wage)
	w.requireOneLedger()
	for id, want := range map[entry.Account]entry.Amount{worker(0): 5, last: wage} {
		b := w.balanceOf(id)
		w.Require(b.Available == want && b.Final == want, "account %d ends with %+v, want %d", id, b, want)
	}
}
