package sim

import (
	"errors"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
)

func (w *world) openUnchecked(home entry.Outpost) entry.Account {
	open := ledger.Request{Kind: entry.Open, To: entry.NewAccount(home, 0), Memo: "Newcomer", Key: w.newKey()}
	return w.payUnchecked(home, &ledger.Batch{Requests: []ledger.Request{open}}).Account
}

func TestRefusalInABackupGivesWayToALaterPayment(t *testing.T) {
	t.Parallel()
	for name, atomic := range map[string]bool{"alone": false, "in an atomic batch": true} {
		t.Run(name, func(t *testing.T) {
			w := calmWorld(t)
			payer := entry.NewAccount(far, 1)
			paidLater := &ledger.Batch{Requests: []ledger.Request{w.payment(payer, w.richAccount(near), poor+1)}}
			if atomic {
				paidLater.Atomic, paidLater.Key = true, w.newKey()
			}
			neverPaid := w.fromFar(100 * rich)
			w.payUnchecked(far, paidLater)
			w.payUnchecked(far, neverPaid)
			w.payUnchecked(far, &ledger.Batch{Requests: []ledger.Request{w.payment(w.richAccount(far), payer, 1)}})
			backup := w.backUp(far)
			w.converge()

			w.rebuildFar(nil)
			paid := w.payUnchecked(far, paidLater)
			w.require(paid.Outcome == ledger.Accepted, "a forgotten refusal was answered with %+v", paid)
			w.converge()
			w.rebuildFar(backup)
			again := w.payUnchecked(far, paidLater)
			w.require(again.Reason == ledger.PossibleDuplicate && again.Number == paid.Number, "a request that is paid got %+v", again)
			found, err := w.ledgerOf(w.leader(far)).PaymentByKey(payer, paidLater.Requests[0].Key)
			w.require(errors.Is(err, ledger.ErrNotFound), "its key has %+v, %v", found, err)
			again = w.payUnchecked(far, neverPaid)
			w.require(again.Reason == ledger.InsufficientFunds && again.Replayed && again.Number == 0, "a refusal in the backup became %+v", again)
		})
	}
}

func TestTwoRestoresKeepAPaymentWhosePayeeIsLost(t *testing.T) {
	w := calmWorld(t)
	for _, from := range []entry.Outpost{near, far} {
		w.links[network.LinkID{From: from, To: third}].Weather.Dark = true
	}
	payee := w.openUnchecked(near)
	w.await(10*time.Second, "the opening to arrive", func() bool { return w.heldAt(far, near) == w.count[near] })
	sent := w.tapFar(third)
	paid := w.payUnchecked(far, &ledger.Batch{Requests: []ledger.Request{w.payment(w.richAccount(far), payee, 5)}})
	w.sim.Run(100 * ms)
	w.destroy(near)
	w.destroy(far)
	for _, datagram := range sent() {
		w.inject(third, 0, datagram)
	}
	w.sim.Run(time.Second)
	w.require(w.heldAt(third, far) == paid.Number && w.heldAt(third, near) < w.count[near], "the test did not part the payment from its payee")

	w.restore(near, nil, ledger.Restore{})
	w.restore(far, nil, ledger.Restore{})
	w.heal()
	w.count[near], w.count[far] = w.recovered(near).Recovered, w.recovered(far).Recovered
	w.require(w.count[far] == paid.Number, "far kept %d entries, and third held %d", w.count[far], paid.Number)
	w.requireCovered(0)
	b := w.balanceOf(payee)
	w.require(b.Final == 5 && b.Name == entry.UnclaimedName, "the payee has %+v", b)
}

func TestASurvivorPaysNoAccountThatIsAboutToBeCut(t *testing.T) {
	w := calmWorld(t)
	w.blackout(far, true)
	sent := w.tapFar(near)
	payee, opening := w.openUnchecked(far), w.count[far]
	w.sim.Run(100 * ms)
	w.destroy(far)
	late := sent()
	w.blackout(far, false)
	w.restore(far, nil, ledger.Restore{})
	l := w.inspect(w.leader(near))
	w.await(time.Minute, "near to accept the cut", func() bool { return l.Summary().Answer.Accepted != nil })
	w.blackout(near, true)
	for _, datagram := range late {
		w.inject(near, 0, datagram)
	}
	w.await(200*ms, "the opening to arrive", func() bool { return l.Summary().View.Count(far) == opening })
	doomed := w.payUnchecked(near, &ledger.Batch{Requests: []ledger.Request{w.payment(w.richAccount(near), payee, 5)}})
	w.require(doomed.Reason == ledger.UnknownPayee, "a payment to an account that is lost got %+v", doomed)
	w.wait(w.pay(w.richAccount(near), w.richAccount(far), 5))

	w.heal()
	w.count[far] = w.recovered(far).Recovered
	w.require(w.count[far] < opening, "the opening was kept")
	w.requireOneLedger()
}
