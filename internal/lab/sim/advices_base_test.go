package sim

import (
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger"
)

// listed is how many accounts an outpost's newest advice for Far has, or -1 if there is none.
func (w *World) listed(author entry.Outpost) int {
	for _, chunks := range w.ledgerOf(w.Leader(author)).Summary().Advices {
		if chunks[0].Receiver == Far {
			_, credits, err := advice.Read(chunks[0].Encoded, len(w.Outposts))
			w.Must(err)
			return len(credits)
		}
	}
	return -1
}

// missAWage has Far miss one more credit, so that only an advice can bring it.
func (w *World) missAWage(earner entry.Account) {
	w.Blackout(Far, true)
	b := w.Bulk(Near, 200)
	for i := range b.Requests {
		b.Requests[i].To = w.RichAccount(Third)
	}
	b.Requests = append(b.Requests, w.Payment(w.RichAccount(Near), earner, wage))
	b.Requests[len(b.Requests)-1].Memo = "missed" // after a restore, the same fields would pass for a retry of an earlier wage
	w.Wait(w.Submit(b))
	w.pass(5 * time.Minute)
	w.Blackout(Far, false)
}

func TestAnAdviceListsOnlyWhoWasPaidSinceTheReceiverConfirmed(t *testing.T) {
	longtest.Slow(t)
	w := CalmWorld(t)
	w.Watch()
	first, second := w.behind(), entry.NewAccount(Far, 2)
	w.pass(5 * time.Minute)
	w.Require(w.listed(Near) == 0, "with nobody paid, the advice lists %d accounts", w.listed(Near))
	before := w.balanceOf(second).Available
	w.missAWage(second)
	w.Require(w.listed(Near) == 1, "with one account paid, the advice lists %d", w.listed(Near))
	w.Await(w.Net.Wall(2*time.Minute), "the wage to clear", func() bool { return w.balanceOf(second).Available == before+wage })
	through := w.balanceOf(second).Ahead.Through
	b := w.balanceOf(first)
	w.Require(b.Ahead.Unspent == 2*wage && b.Ahead.Through >= through, "an account that the advice left out has %+v", b)
	w.Finish()
}

// Far has confirmed a stamp past its first account's wages. A restore then takes them back,
// while advices that leave the account out are still on their way.
func TestARestoreTakesAnAdvicesBaseAway(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	for _, lost := range []entry.Outpost{Near, Far, Third} {
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			w := CalmWorld(t)
			w.opened = nil
			earner := w.behind()
			w.pass(5 * time.Minute)
			paid := w.balanceOf(earner).Ahead
			w.Require(paid.Unspent == 2*wage && w.listed(Near) == 0 && w.listed(Third) == 0, "the wages were not confirmed")
			w.destroy(lost)
			w.restore(lost, nil, ledger.Restore{})
			truthful := func(available entry.Amount) func() bool {
				return func() bool {
					b, err := w.ledgerOf(w.Leader(Far)).Balance(earner)
					w.Must(err)
					w.Require(b.Ahead.Through < paid.Through || b.Available == poor+2*wage, "all is said to have cleared, but the account has %+v", b)
					return b.Available == available
				}
			}
			if lost != Far { // which would answer no read
				w.Await(time.Minute, "the wages to be taken back", truthful(poor))
				for range 20 { // the closing can't end until Far has its backlog
					w.pass(10 * time.Second)
					w.Require(truthful(poor)(), "the wages cleared during the closing")
				}
				clear(w.stalled)
				w.Await(time.Minute, "the wages to clear again", truthful(poor+2*wage))
			}
			clear(w.stalled)
			w.count[lost] = w.recovered(lost).Recovered

			w.stall(Far)
			w.missAWage(earner)
			w.Await(w.Net.Wall(2*time.Minute), "a new wage to clear ahead", func() bool { return w.balanceOf(earner).Ahead.Unspent == wage })
			w.Require(w.balanceOf(earner).Available == poor+3*wage, "the account has %+v", w.balanceOf(earner))
			clear(w.stalled)
			w.requireCovered(0)
		})
	}
}
