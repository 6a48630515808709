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
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/check"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/status"
)

const unclaimedAmount = 55

func (w *World) requestUnchecked(home entry.Outpost, r ledger.Request) ledger.Answer {
	r.Key = w.newKey()
	return w.payUnchecked(home, &ledger.Batch{Requests: []ledger.Request{r}})
}

// loseAPaidOpening has near pay an account of far. Both are then lost, and third has the payment but not the opening.
func (w *World) loseAPaidOpening() entry.Account {
	for _, from := range []entry.Outpost{Near, Far} {
		w.links[network.LinkID{From: from, To: Third}].Weather.Dark = true
	}
	kept := w.count[Far]
	payee := w.openUnchecked(Far)
	w.Await(10*time.Second, "the opening to be final", func() bool { return w.Leader(Near).Own().FinalPosition == w.total() })
	var sent [][]byte
	w.tap = func(id network.LinkID, datagram []byte) {
		if id == (network.LinkID{From: Near, To: Third}) {
			sent = append(sent, bytes.Clone(datagram))
		}
	}
	paid := w.requestUnchecked(Near, w.Payment(w.RichAccount(Near), payee, unclaimedAmount))
	w.Require(paid.Outcome == ledger.Accepted, "the payment got %+v", paid)
	w.Sim.Run(100 * ms)
	w.tap = nil
	w.destroy(Near)
	w.destroy(Far)
	for _, datagram := range sent {
		w.inject(Third, 0, datagram)
	}
	w.Sim.Run(time.Second)

	w.restore(Near, nil, ledger.Restore{})
	w.restore(Far, nil, ledger.Restore{})
	w.Heal()
	w.count[Near], w.count[Far] = w.recovered(Near).Recovered, w.recovered(Far).Recovered
	w.Require(w.count[Far] == kept, "the cut kept %d of far's entries, and should keep %d", w.count[Far], kept)
	w.Require(w.count[Near] == paid.Number, "the payment was cut")
	w.count[Far] = w.heldAt(Far, Far)
	w.requireOneLedger()
	return payee
}

// A survivor that pays an account holds its opening. That opening follows a payment whose credit is gone, and must be kept all the same.
func TestASurvivorsPaymentKeepsItsPayeesOpening(t *testing.T) {
	longtest.Slow(t)
	w := CalmWorld(t)
	for _, from := range []entry.Outpost{Near, Far} {
		w.links[network.LinkID{From: from, To: Third}].Weather.Dark = true
	}
	spender := entry.NewAccount(Far, 1)
	w.Wait(w.Pay(w.RichAccount(Near), spender, poor))
	w.Await(10*time.Second, "the credit to be final", func() bool { return w.Leader(Far).Own().FinalPosition == w.total() })
	sent := w.tapFar(Third)
	w.Wait(w.Pay(spender, w.RichAccount(Third), 2*poor))
	payee := w.openUnchecked(Far)
	w.Sim.Run(100 * ms)
	w.destroy(Near)
	w.destroy(Far)
	for _, datagram := range sent() {
		w.inject(Third, 0, datagram)
	}
	w.Sim.Run(time.Second)
	paid := w.requestUnchecked(Third, w.Payment(w.RichAccount(Third), payee, unclaimedAmount))
	w.Require(paid.Outcome == ledger.Accepted, "the survivor's payment got %+v", paid)

	w.restore(Near, nil, ledger.Restore{})
	w.restore(Far, nil, ledger.Restore{})
	w.Heal()
	w.recovered(Near)
	w.Require(w.recovered(Far).Recovered == w.count[Far], "the opening was cut")
	w.requireCovered(poor)
	for _, m := range w.Machines() {
		b, err := w.ledgerOf(m).Balance(payee)
		w.Require(err == nil && b.Final == unclaimedAmount && b.Name != entry.UnclaimedName && !m.Alarmed(status.AlarmUnclaimed), "%v shows %+v, %v", m, b, err)
	}
	w.Require(w.openUnchecked(Far) != payee, "its number was given out again")
	w.destroy(Third)
	w.restore(Third, nil, ledger.Restore{})
	w.Require(w.recovered(Third).Recovered == paid.Number, "a restore of the payer cut the payment")
	w.requireCovered(poor)
}

// requireVerified judges the history as `meridian verify` does.
func (w *World) requireVerified() {
	w.t.Helper()
	m, checker := w.Leader(Third), check.New(w.Net)
	packed := w.export(m)
	checker.Closings = w.ledgerOf(m).Summary().Closings
	_, err := checker.Histories(context.Background(), []check.History{{Outpost: Third, Length: w.total(), Open: func(context.Context) (io.ReadCloser, error) {
		return io.NopCloser(bytes.NewReader(packed)), nil
	}}})
	w.Require(err == nil && len(checker.Findings()) == 0, "verify finds %v, %v", checker.Findings(), err)
}

func (w *World) requireUnclaimed(payee entry.Account) {
	w.t.Helper()
	for _, m := range w.Machines() {
		b, err := w.ledgerOf(m).Balance(payee)
		w.Require(err == nil && b.Final == unclaimedAmount && b.Name == entry.UnclaimedName, "%v shows %+v, %v", m, b, err)
		named := slices.ContainsFunc(m.Own().Alarms, func(a status.Alarm) bool {
			return a.Kind == status.AlarmUnclaimed && strings.Contains(a.Detail, w.Net.FormatAccount(payee))
		})
		w.Require(named == (m.Home == Far), "%v has the alarms %v", m, m.Own().Alarms)
	}
}

func TestMoneyPaidToALostOpening(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, test := range map[string]func(w *World, payee entry.Account){
		"goes to nobody else": func(w *World, payee entry.Account) {
			w.Require(w.openUnchecked(Far) != payee, "its number was given out again")
			got := w.requestUnchecked(Far, ledger.Request{Kind: entry.Open, To: payee, Memo: "Somebody else"})
			w.Require(got.Reason == ledger.AccountExists, "opening its number got %+v", got)
		},
		"passes verify": func(w *World, _ entry.Account) { w.requireVerified() },
		"is shown until it is paid on": func(w *World, payee entry.Account) {
			w.requireUnclaimed(payee)
			got := w.requestUnchecked(Far, w.Payment(payee, w.openUnchecked(Far), unclaimedAmount))
			w.Require(got.Outcome == ledger.Accepted, "paying it on got %+v", got)
			w.requireOneLedger()
			for _, m := range w.Machines() {
				w.Require(!m.Alarmed(status.AlarmUnclaimed), "%v still has the alarm", m)
			}
			w.requireVerified()
		},
		"outlasts a restore of its home": func(w *World, payee entry.Account) {
			before := w.count[Far]
			w.rebuildFar(nil)
			w.Require(w.heldAt(Far, Far) == before, "the account was opened twice")
			w.requireOneLedger()
			w.requireUnclaimed(payee)
		},
		"does not hold up a restore of its payer": func(w *World, payee entry.Account) {
			w.destroy(Near)
			w.restore(Near, nil, ledger.Restore{})
			w.Require(w.recovered(Near).Recovered == w.count[Near], "the payment was cut")
			w.requireOneLedger()
			w.requireUnclaimed(payee)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := CalmWorld(t)
			test(w, w.loseAPaidOpening())
		})
	}
}
