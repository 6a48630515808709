package sim

import (
	"bytes"
	"context"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/check"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
)

const unclaimedAmount = 55

func (w *world) requestUnchecked(home entry.Outpost, r ledger.Request) ledger.Answer {
	r.Key = w.newKey()
	return w.payUnchecked(home, &ledger.Batch{Requests: []ledger.Request{r}})
}

// loseAPaidOpening has near pay an account of far. Both are then lost, and third has the payment but not the opening.
func (w *world) loseAPaidOpening() entry.Account {
	for _, from := range []entry.Outpost{near, far} {
		w.links[network.LinkID{From: from, To: third}].Weather.Dark = true
	}
	kept := w.count[far]
	payee := w.openUnchecked(far)
	w.await(10*time.Second, "the opening to be final", func() bool { return w.leader(near).own().FinalPosition == w.total() })
	var sent [][]byte
	w.tap = func(id network.LinkID, datagram []byte) {
		if id == (network.LinkID{From: near, To: third}) {
			sent = append(sent, bytes.Clone(datagram))
		}
	}
	paid := w.requestUnchecked(near, w.payment(w.richAccount(near), payee, unclaimedAmount))
	w.require(paid.Outcome == ledger.Accepted, "the payment got %+v", paid)
	w.sim.Run(100 * ms)
	w.tap = nil
	w.destroy(near)
	w.destroy(far)
	for _, datagram := range sent {
		w.inject(third, 0, datagram)
	}
	w.sim.Run(time.Second)

	w.restore(near, nil, ledger.Restore{})
	w.restore(far, nil, ledger.Restore{})
	w.heal()
	w.count[near], w.count[far] = w.recovered(near).Recovered, w.recovered(far).Recovered
	w.require(w.count[far] == kept, "the cut kept %d of far's entries, and should keep %d", w.count[far], kept)
	w.require(w.count[near] == paid.Number, "the payment was cut")
	w.count[far] = w.heldAt(far, far)
	w.requireOneLedger()
	return payee
}

// A survivor that pays an account holds its opening. That opening follows a payment whose credit is gone, and must be kept all the same.
func TestASurvivorsPaymentKeepsItsPayeesOpening(t *testing.T) {
	w := calmWorld(t)
	for _, from := range []entry.Outpost{near, far} {
		w.links[network.LinkID{From: from, To: third}].Weather.Dark = true
	}
	spender := entry.NewAccount(far, 1)
	w.wait(w.pay(w.richAccount(near), spender, poor))
	w.await(10*time.Second, "the credit to be final", func() bool { return w.leader(far).own().FinalPosition == w.total() })
	sent := w.tapFar(third)
	w.wait(w.pay(spender, w.richAccount(third), 2*poor))
	payee := w.openUnchecked(far)
	w.sim.Run(100 * ms)
	w.destroy(near)
	w.destroy(far)
	for _, datagram := range sent() {
		w.inject(third, 0, datagram)
	}
	w.sim.Run(time.Second)
	paid := w.requestUnchecked(third, w.payment(w.richAccount(third), payee, unclaimedAmount))
	w.require(paid.Outcome == ledger.Accepted, "the survivor's payment got %+v", paid)

	w.restore(near, nil, ledger.Restore{})
	w.restore(far, nil, ledger.Restore{})
	w.heal()
	w.recovered(near)
	w.require(w.recovered(far).Recovered == w.count[far], "the opening was cut")
	w.requireCovered(poor)
	for _, m := range w.machines() {
		b, err := w.ledgerOf(m).Balance(payee)
		w.require(err == nil && b.Final == unclaimedAmount && b.Name != entry.UnclaimedName && !m.alarmed(replica.AlarmUnclaimed), "%v shows %+v, %v", m, b, err)
	}
	w.require(w.openUnchecked(far) != payee, "its number was given out again")
	w.destroy(third)
	w.restore(third, nil, ledger.Restore{})
	w.require(w.recovered(third).Recovered == paid.Number, "a restore of the payer cut the payment")
	w.requireCovered(poor)
}

// requireVerified judges the history as `meridian verify` does.
func (w *world) requireVerified() {
	w.t.Helper()
	m, checker := w.leader(third), check.New(w.net)
	packed := w.export(m)
	checker.Lineage = w.ledgerOf(m).Summary().Lineage
	_, err := checker.Histories(context.Background(), []check.History{{Outpost: third, Length: w.total(), Open: func(context.Context) (io.ReadCloser, error) {
		return io.NopCloser(bytes.NewReader(packed)), nil
	}}})
	w.require(err == nil && len(checker.Findings()) == 0, "verify finds %v, %v", checker.Findings(), err)
}

func (w *world) requireUnclaimed(payee entry.Account) {
	w.t.Helper()
	for _, m := range w.machines() {
		b, err := w.ledgerOf(m).Balance(payee)
		w.require(err == nil && b.Final == unclaimedAmount && b.Name == entry.UnclaimedName, "%v shows %+v, %v", m, b, err)
		named := slices.ContainsFunc(m.own().Alarms, func(a replica.Alarm) bool {
			return a.Kind == replica.AlarmUnclaimed && strings.Contains(a.Detail, w.net.FormatAccount(payee))
		})
		w.require(named == (m.home == far), "%v has the alarms %v", m, m.own().Alarms)
	}
}

func TestMoneyPaidToALostOpening(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]func(w *world, payee entry.Account){
		"goes to nobody else": func(w *world, payee entry.Account) {
			w.require(w.openUnchecked(far) != payee, "its number was given out again")
			got := w.requestUnchecked(far, ledger.Request{Kind: entry.Open, To: payee, Memo: "Somebody else"})
			w.require(got.Reason == ledger.AccountExists, "opening its number got %+v", got)
		},
		"passes verify": func(w *world, _ entry.Account) { w.requireVerified() },
		"is shown until it is paid on": func(w *world, payee entry.Account) {
			w.requireUnclaimed(payee)
			got := w.requestUnchecked(far, w.payment(payee, w.openUnchecked(far), unclaimedAmount))
			w.require(got.Outcome == ledger.Accepted, "paying it on got %+v", got)
			w.requireOneLedger()
			for _, m := range w.machines() {
				w.require(!m.alarmed(replica.AlarmUnclaimed), "%v still has the alarm", m)
			}
			w.requireVerified()
		},
		"outlasts a restore of its home": func(w *world, payee entry.Account) {
			before := w.count[far]
			w.rebuildFar(nil)
			w.require(w.heldAt(far, far) == before, "the account was opened twice")
			w.requireOneLedger()
			w.requireUnclaimed(payee)
		},
		"does not hold up a restore of its payer": func(w *world, payee entry.Account) {
			w.destroy(near)
			w.restore(near, nil, ledger.Restore{})
			w.require(w.recovered(near).Recovered == w.count[near], "the payment was cut")
			w.requireOneLedger()
			w.requireUnclaimed(payee)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := calmWorld(t)
			test(w, w.loseAPaidOpening())
		})
	}
}
