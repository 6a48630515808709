package banking_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/banking"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

func TestBanksShareNoKeys(t *testing.T) {
	o := NewOutpost(t, Earth)
	senders := []entry.Bank{o.Charter("1,100-101"), o.Charter("2,200-201"), {}}
	for _, again := range []bool{false, true} {
		for i, bank := range senders {
			row := ledger.Request{From: Account(Earth, uint32(i+1)), To: Account(Earth, 4), Amount: 1}
			ofRun := row
			ofRun.Key = "01900000-0000-8000-8000-000000000000"
			answers := o.Submit(
				&ledger.Batch{Bank: bank, Requests: []ledger.Request{{Kind: entry.Open, To: Account(Earth, 0), Key: "k"}}},
				&ledger.Batch{Bank: bank, AnyPayer: true, Atomic: true, Key: "k", Requests: []ledger.Request{row}},
				&ledger.Batch{Bank: bank, RunKeys: true, Requests: []ledger.Request{ofRun}},
			)
			Want(t, "the account", answers[0].Account.Number(), []uint32{100, 200, 202}[i])
			for _, a := range answers {
				Want(t, "the outcome", a.Outcome, ledger.Accepted)
				Want(t, "replayed", a.Replayed, again)
			}
		}
		o.UntilSnapshot()
		o.Crash()
	}
	otherPayer := []ledger.Request{{From: Account(Earth, 100), To: Account(Earth, 4), Amount: 1}}
	Want(t, "a bank's batch from another payer", o.Submit(&ledger.Batch{Bank: senders[0], AnyPayer: true, Atomic: true, Key: "k", Requests: otherPayer})[0].Reason, ledger.KeyReused)
	otherPayer[0].Key = "01900000-0000-8000-8000-000000000001"
	Want(t, "a bank's reference from another payer", o.Submit(&ledger.Batch{Bank: senders[0], RunKeys: true, Requests: otherPayer})[0].Reason, ledger.PayerChanged)
	opening := []ledger.Request{{Kind: entry.Open, To: Account(Earth, 0), Key: "last"}, {Kind: entry.Open, To: Account(Earth, 0), Key: "another"}}
	Want(t, "an opening with no number left", o.Submit(&ledger.Batch{Bank: senders[1], Requests: opening})[1].Reason, ledger.NoAccountNumbers)
}

func TestOpeningBalancesCountTowardsTheLimit(t *testing.T) {
	o := NewOutpost(t, Earth)
	bank := o.Charter("100-199")
	Must(t, o.Control(ledger.Control{Part: banking.Part.Command(banking.Command{Limit: &banking.Limit{Bank: bank, Amount: 100}})}))
	b := &ledger.Batch{Bank: bank}
	for _, amount := range []entry.Amount{60, 60, 40, 0} {
		b.Requests = append(b.Requests, ledger.Request{Kind: entry.Open, To: Account(Earth, 0), Amount: amount, Key: o.NewKey()})
	}
	for i, a := range o.Submit(b) {
		Want(t, "refused for the limit", a.Reason == ledger.DepositLimit, i == 1)
	}
}

func TestNetDepositsFollowTheStreamThroughRewindsAndPowerCuts(t *testing.T) {
	o, chance := NewRewindable(t, Earth), rand.New(rand.NewPCG(1, 2))
	for round := range 30 {
		o.Trade(chance, 40)
		o.Tick(time.Second)
		if accounts := map[int]string{2: "1-2", 5: "3,20-24", 11: "1-2,5-12"}[round]; accounts != "" {
			o.Charter(accounts)
		}
		if count := o.Count(Earth); chance.IntN(3) == 0 {
			o.Cut(Earth, count-entry.Number(chance.Uint64N(min(uint64(count), 90))))
		}
		if chance.IntN(3) == 0 {
			o.LosePower(chance)
		}
		for _, bank := range o.Banks().Banks {
			var net entry.Amount
			for _, e := range o.Held()[Earth][AccountsEach:] {
				if e.From.None() && bank.Accounts.Has(e.To.Number()) {
					net += e.Amount
				} else if e.To.None() && bank.Accounts.Has(e.From.Number()) {
					net -= e.Amount
				}
			}
			Want(t, "the net deposits of "+bank.Accounts.String(), bank.Net, net)
		}
	}
	Want(t, "banks", len(o.Banks().Banks), 2)
}
