//go:build long

package trial

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/workload"
)

// Each outpost's bulk load has this many callers of each sort.
const batchCallers, singleCallers = 8, 16

// load starts every kind of caller, at about rate payments a wall second in
// all. The function that it returns stops them, and waits for their last answers.
func (tr *trial) load(rate float64) (stop func()) {
	ctx, cancel := context.WithCancel(tr.ctx)
	var callers sync.WaitGroup
	tr.t.Cleanup(func() { tr.giveUp(); callers.Wait() })
	every := func(period time.Duration, call func()) {
		callers.Go(func() {
			for due := time.Now().Add(rand.N(period)); sleep(ctx, time.Until(due)); due = due.Add(period) {
				call()
				if time.Since(due) > time.Second { // what an outage held up is not made up for
					due = time.Now()
				}
			}
		})
	}
	accounts := 0
	for _, s := range tr.sites {
		accounts += len(s.crowd)
	}
	for _, s := range tr.sites {
		share := rate * float64(len(s.crowd)) / float64(accounts)
		const singles, batchEvery = 0.1, 100 * time.Millisecond
		for range singleCallers {
			every(time.Duration(singleCallers*float64(time.Second)/(share*singles)), func() { tr.payCrowd(s, 1) })
		}
		for range batchCallers {
			every(batchEvery, func() { tr.payCrowd(s, 1+int(share*(1-singles)*batchEvery.Seconds()/batchCallers)) })
		}
		every(30*time.Millisecond, func() { tr.payWatched(s) })
		every(50*time.Millisecond, func() { tr.raceRetries(s) })
		every(50*time.Millisecond, func() { tr.raceForBalance(s) })
		every(100*time.Millisecond, func() { tr.payAtomically(s) })
		every(100*time.Millisecond, func() { tr.operate(s) })
		every(100*time.Millisecond, func() { tr.askAgain(s, s.anyKept()) })
		for _, r := range s.replicas {
			every(20*time.Millisecond, func() { tr.readBalance(s, r, pick(s.watched)); tr.readLatest(s, r) })
			every(100*time.Millisecond, func() { tr.readAnything(s, r) })
		}
		for _, account := range []entry.Account{s.poor[0], s.watched[len(s.watched)-1]} {
			f := tr.follow(s, account)
			every(200*time.Millisecond, func() { f.poll() })
		}
	}
	return func() { cancel(); callers.Wait() }
}

func (tr *trial) text(s string) string {
	if !tr.longTexts {
		return s
	}
	return workload.Longest(s)
}

func (tr *trial) payCrowd(s *site, count int) {
	rows := make([]fields, count)
	for i := range rows {
		payee := s
		if rand.IntN(10) < 3 {
			payee = pick(tr.sites)
		}
		rows[i] = fields{from: pick(s.crowd), to: pick(payee.crowd), amount: 1 + rand.Int64N(200)}
		if rows[i].to == rows[i].from {
			rows[i].to = s.watched[len(s.watched)-1]
		}
		if rand.IntN(10) == 0 {
			rows[i].memo = pick([]string{"rent", "氧气", "кофе ☕", "a,\"b\""})
		}
		rows[i].memo = tr.text(rows[i].memo)
	}
	tr.settle(tr.payments(s, rows...), s.leader)
}

// toWatched is a payment to another watched account, anywhere.
func (tr *trial) toWatched(from entry.Account, amount int64) fields {
	for {
		if to := pick(pick(tr.sites).watched); to != from {
			return fields{from: from, to: to, amount: amount}
		}
	}
}

func (tr *trial) payWatched(s *site) {
	from := pick(pick([][]entry.Account{s.watched, s.crowd}))
	tr.settle(tr.payments(s, tr.toWatched(from, 1+rand.Int64N(100))), pick(s.replicas).Client)
}

// raceRetries sends one payment to every replica at once.
func (tr *trial) raceRetries(s *site) {
	w := tr.payments(s, tr.toWatched(pick(s.watched), 1+rand.Int64N(100)))
	var racers sync.WaitGroup
	for _, r := range s.replicas {
		racers.Go(func() { tr.settle(w, r.Client) })
	}
	racers.Wait()
}

// raceForBalance tries to spend all that a poor account has, several times over, and a little more.
func (tr *trial) raceForBalance(s *site) {
	from := pick(s.poor)
	has := tr.readBalance(s, replica{s.name, s.leader}, from).GetAvailableMinor()
	var racers sync.WaitGroup
	for _, amount := range []int64{has + 1, max(has, 1), max(has, 1)} {
		racers.Go(func() { tr.settle(tr.payments(s, tr.toWatched(from, amount)), s.leader) })
	}
	racers.Wait()
}

func (tr *trial) payAtomically(s *site) {
	from, rows := pick(s.watched), make([]fields, 2+rand.IntN(5))
	for i := range rows {
		rows[i] = tr.toWatched(from, 1+rand.Int64N(50))
	}
	w := tr.payments(s, rows...)
	w.atomic = true
	tr.settle(w, pick(s.replicas).Client)
}

func (tr *trial) operate(s *site) {
	account, via := pick(s.watched), pick(s.replicas).Client
	switch rand.IntN(4) {
	case 0:
		tr.settle(tr.operation(s, fields{kind: entry.Deposit, to: account, amount: 1 + rand.Int64N(500)}), via)
	case 1:
		tr.settle(tr.operation(s, fields{kind: entry.Withdrawal, from: account, amount: 1 + rand.Int64N(500)}), via)
	case 2:
		tr.settle(tr.operation(s, fields{kind: entry.Freeze, from: account}), via)
		tr.settle(tr.payments(s, tr.toWatched(account, 1)), via)
		tr.settle(tr.operation(s, fields{kind: entry.Unfreeze, from: account}), via)
	case 3:
		answer := tr.settle(tr.operation(s, fields{kind: entry.Open, amount: 5, memo: tr.text("Newcomer")}), via)
		if opened, err := tr.lab.Network.ParseAccount(answer.GetAccount()); err == nil {
			payer := pick(tr.sites)
			w := tr.payments(payer, fields{from: pick(payer.crowd), to: opened, amount: 1})
			w.mayBeUnknown = payer != s
			tr.settle(w, payer.leader)
			if tr.longTexts {
				tr.settle(tr.operation(s, fields{kind: entry.Rename, from: opened, memo: tr.text(answer.Account)}), via)
			}
		}
	}
}

func (s *site) anyKept() *write {
	s.mu.Lock()
	defer s.mu.Unlock()
	return pick(s.kept)
}

// askAgain repeats a settled write, and then tries its key with another amount.
func (tr *trial) askAgain(s *site, w *write) {
	if tr.attempt(w, pick(s.replicas).Client) != nil || len(w.rows) > 1 || w.rows[0].kind != entry.Payment {
		return
	}
	other := &write{rows: slices.Clone(w.rows), keys: w.keys}
	other.rows[0].amount++
	if answers, _, err := tr.send(other, s.leader); !client.Unsettled(err) {
		tr.count("checked: reused keys", 1)
		tr.require(client.Reason(err) == api.ReasonKeyReused, once, "%s took the key %s with other fields: %v, %v", s.name, w.keys[0], answers, err)
	}
}
