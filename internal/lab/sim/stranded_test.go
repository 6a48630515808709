package sim

import (
	"errors"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/request"
)

func (w *World) openUnchecked(home entry.Outpost) entry.Account {
	open := ledger.Request{Kind: entry.Open, To: entry.NewAccount(home, 0), Memo: "Newcomer", Key: w.newKey()}
	return w.payUnchecked(home, &ledger.Batch{Requests: []ledger.Request{open}}).Account
}

func TestRefusalInABackupGivesWayToALaterPayment(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	for name, atomic := range map[string]bool{"alone": false, "in an atomic batch": true} {
		t.Run(name, func(t *testing.T) {
			w := CalmWorld(t)
			payer := entry.NewAccount(Far, 1)
			paidLater := &ledger.Batch{Requests: []ledger.Request{w.Payment(payer, w.RichAccount(Near), poor+1)}}
			if atomic {
				paidLater.Atomic, paidLater.Key = true, w.newKey()
			}
			neverPaid := w.fromFar(100 * rich)
			w.payUnchecked(Far, paidLater)
			w.payUnchecked(Far, neverPaid)
			w.payUnchecked(Far, &ledger.Batch{Requests: []ledger.Request{w.Payment(w.RichAccount(Far), payer, 1)}})
			backup := w.backUp(Far)
			w.Converge()

			w.rebuildFar(nil)
			paid := w.payUnchecked(Far, paidLater)
			w.Require(paid.Outcome == ledger.Accepted, "a forgotten refusal was answered with %+v", paid)
			w.Converge()
			w.rebuildFar(backup)
			again := w.payUnchecked(Far, paidLater)
			w.Require(again.Reason == ledger.PossibleDuplicate && again.Number == paid.Number, "a request that is paid got %+v", again)
			found, err := w.ledgerOf(w.Leader(Far)).PaymentByKey(payer, paidLater.Requests[0].Key)
			w.Require(errors.Is(err, ledger.ErrNotFound), "its key has %+v, %v", found, err)
			again = w.payUnchecked(Far, neverPaid)
			w.Require(again.Reason == ledger.InsufficientFunds && again.Replayed && again.Number == 0, "a refusal in the backup became %+v", again)
		})
	}
}

func TestTwoRestoresKeepAPaymentWhosePayeeIsLost(t *testing.T) {
	w := CalmWorld(t)
	for _, from := range []entry.Outpost{Near, Far} {
		w.links[network.LinkID{From: from, To: Third}].Weather.Dark = true
	}
	payee := w.openUnchecked(Near)
	w.Await(10*time.Second, "the opening to arrive", func() bool { return w.heldAt(Far, Near) == w.count[Near] })
	sent := w.tapFar(Third)
	paid := w.payUnchecked(Far, &ledger.Batch{Requests: []ledger.Request{w.Payment(w.RichAccount(Far), payee, 5)}})
	w.Sim.Run(100 * ms)
	w.destroy(Near)
	w.destroy(Far)
	for _, datagram := range sent() {
		w.inject(Third, 0, datagram)
	}
	w.Sim.Run(time.Second)
	w.Require(w.heldAt(Third, Far) == paid.Number && w.heldAt(Third, Near) < w.count[Near], "the test did not part the payment from its payee")

	w.restore(Near, nil, ledger.Restore{})
	w.restore(Far, nil, ledger.Restore{})
	w.Heal()
	w.count[Near], w.count[Far] = w.recovered(Near).Recovered, w.recovered(Far).Recovered
	w.Require(w.count[Far] == paid.Number, "far kept %d entries, and third held %d", w.count[Far], paid.Number)
	w.requireCovered(0)
	b := w.balanceOf(payee)
	w.Require(b.Final == 5 && b.Name == entry.UnclaimedName, "the payee has %+v", b)
}

func TestASurvivorPaysNoAccountThatIsAboutToBeCut(t *testing.T) {
	w := CalmWorld(t)
	w.Blackout(Far, true)
	sent := w.tapFar(Near)
	payee, opening := w.openUnchecked(Far), w.count[Far]
	w.Sim.Run(100 * ms)
	w.destroy(Far)
	late := sent()
	w.Blackout(Far, false)
	w.restore(Far, nil, ledger.Restore{})
	l := w.inspect(w.Leader(Near))
	w.Await(time.Minute, "near to accept the cut", func() bool { return l.Summary().Answer.Accepted != nil })
	w.Blackout(Near, true)
	for _, datagram := range late {
		w.inject(Near, 0, datagram)
	}
	w.Await(200*ms, "the opening to arrive", func() bool { return l.Summary().View.Count(Far) == opening })
	payment := &ledger.Batch{Requests: []ledger.Request{w.Payment(w.RichAccount(Near), payee, 5)}}
	doomed := w.payUnchecked(Near, payment)
	w.Require(doomed.Reason == request.PayeeInDoubt, "a payment to an account that is about to be lost got %+v", doomed)
	w.Wait(w.Pay(w.RichAccount(Near), w.RichAccount(Far), 5))

	w.Heal()
	w.count[Far] = w.recovered(Far).Recovered
	w.Require(w.count[Far] < opening, "the opening was kept")
	w.requireOneLedger()
	doomed = w.payUnchecked(Near, payment)
	w.Require(doomed.Reason == ledger.UnknownPayee, "a payment to an account that is lost got %+v", doomed)
}
