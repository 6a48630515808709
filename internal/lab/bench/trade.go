package bench

import (
	"fmt"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/lab/check"
)

// tradeAmount is all the money that the traders have between them.
const tradeAmount = 100_00

// trade is two accounts at different outposts that pass one sum to and fro, so that each payment spends the one before.
type trade struct {
	rig          *rig
	payer, payee entry.Account
	turns        int
	took         durations
}

// newTrade also gives the openings of its accounts, which lie outside the workload's.
func (r *rig) newTrade(from, to entry.Outpost) (t *trade, openings []network.Opening) {
	spare := func(home entry.Outpost) entry.Account {
		return entry.NewAccount(home, uint32(len(r.population.Accounts(home))+1))
	}
	t = &trade{rig: r, payer: spare(from), payee: spare(to), took: newDurations()}
	return t, []network.Opening{{Account: t.payer, Name: "Trader", Balance: tradeAmount}, {Account: t.payee, Name: "Trader"}}
}

// run trades until the time end. Each turn waits for its credit, so it needs credit on arrival to get far in a blackout.
func (t *trade) run(end time.Time) error {
	r, waits := t.rig, t.rig.newCreditWaits()
	for ; time.Now().Before(end); t.payer, t.payee = t.payee, t.payer {
		due := time.Now()
		answer, err := r.pay(check.Fields{From: t.payer, To: t.payee, Amount: tradeAmount})
		if err == nil && !answer.Accepted() {
			err = fmt.Errorf("%s was refused a credit that was shown as spendable: %s", r.network.FormatAccount(t.payer), answer.Reason)
		}
		if err != nil || !waits.await(sample{due: due, home: t.payer.Home(), payee: t.payee.Home(), number: answer.Number}) {
			return err
		}
		t.took.add(r.network.Mission(time.Since(due)), 1)
		if t.turns++; t.turns == 2 {
			r.say("%s has spent the %s that it got from %s, though neither payment is final", r.network.FormatAccount(t.payer),
				words.Amount(entry.Amount(tradeAmount)), r.network.FormatAccount(t.payee))
		}
	}
	return nil
}

// pay makes one payment beside the load, and shows it to the checker.
func (r *rig) pay(fields check.Fields) (check.Answer, error) {
	home := fields.From.Home()
	payment := &api.Payment{Key: client.NewKey(), From: r.network.FormatAccount(fields.From), To: r.network.FormatAccount(fields.To), AmountMinor: int64(fields.Amount)}
	var message *api.Answer
	if err := r.persist(func() (err error) { message, err = r.clients[home].Pay(r.ctx, payment); return err }); err != nil {
		return check.Answer{}, fmt.Errorf("pay from %s: %w", payment.From, err)
	}
	answer, err := r.readAnswer(home, message)
	if err == nil && answer.Accepted() {
		receipt := check.Receipt{Number: answer.Number, Fields: fields}
		r.checker.Acknowledged(home, check.Reach{Final: answer.Final, Cleared: answer.Cleared}, receipt)
		r.sites[home].acknowledged(receipt)
		r.accepted.Add(1)
	}
	return answer, err
}
