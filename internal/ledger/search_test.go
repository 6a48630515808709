package ledger_test

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/storage/block"
)

func TestFindPaymentsGivesRecentMatchesThatTheCallerSees(t *testing.T) {
	o := newOutpost(t, earth)
	ada, ben, payee := account(earth, 1), account(earth, 2), account(mars, 1)
	pay := func(from entry.Account, amount entry.Amount, memo string) entry.Number {
		return o.request(ledger.Request{From: from, To: payee, Amount: amount, Memo: memo}).Number
	}
	// With a lead, the old payment is stamped inside the period.
	o.step(ledger.Step{FileLead: 3 * time.Hour})
	pay(ada, 5, "Café 7")
	o.tick(time.Hour)
	since := o.clock
	var adas, all []entry.Number
	for range 3 {
		filler := &ledger.Batch{}
		for range 2*block.Size - 100 {
			filler.Requests = append(filler.Requests, ledger.Request{Key: o.newKey(), From: ben, To: ben, Amount: 5})
		}
		o.submit(filler)
		pay(ada, 6, "Café 7")
		pay(ada, 5, "Café 8")
		adas = append(adas, pay(ada, 5, "CAFE\u0301  007"))
		all = append(all, adas[len(adas)-1], pay(ben, 5, "Café 7"))
		o.tick(time.Second)
	}
	for name, c := range map[string]struct {
		sees func(entry.Account) bool
		only entry.Account
		want []entry.Number
	}{
		"everything":      {func(entry.Account) bool { return true }, 0, all},
		"one payer":       {func(a entry.Account) bool { return a == ada }, ada, adas},
		"payees' outpost": {func(a entry.Account) bool { return a.Home() == mars }, 0, all},
		"another outpost": {func(a entry.Account) bool { return a.Home() == ceres }, 0, nil},
	} {
		search := ledger.Search{Stream: earth, Since: since, Digests: []uint32{ledger.PaymentDigest(payee, 5, "Café 7")}, Sees: c.sees, Only: c.only}
		var got []entry.Number
		for cursor := []byte{}; cursor != nil; {
			page, err := o.FindPayments(search, cursor, 2)
			must(t, err)
			for _, row := range page.Rows {
				got = append(got, row.Number)
			}
			cursor = page.Next
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

// Clients work digests out for themselves, from docs/formats/runs.md.
func TestPaymentDigestsNeverChange(t *testing.T) {
	want(t, "digest", ledger.PaymentDigest(account(mars, 42), 310_00, "March salary"), 406725892)
}

func TestAPaymentDatedAtTheGenesisIsAsOldAsTheNextEntry(t *testing.T) {
	o, payee := newOutpost(t, earth), account(mars, 1)
	found := func(since entry.Time) int {
		page, err := o.FindPayments(ledger.Search{Stream: earth, Since: since, Digests: []uint32{ledger.AnyMemoDigest(payee, 5)}, Sees: func(entry.Account) bool { return true }}, nil, 10)
		must(t, err)
		return len(page.Rows)
	}
	o.clock = genesis.Reading()
	o.request(ledger.Request{From: account(earth, 1), To: payee, Amount: 5})
	const week = 7 * 24 * time.Hour
	want(t, "with the clock in doubt", found(genesis.Add(week)), 1)
	o.tick(2 * week)
	o.request(ledger.Request{From: account(earth, 1), To: payee, Amount: 6})
	want(t, "just after it is set", found(o.clock.Add(-week)), 1)
	want(t, "later", found(o.clock.Add(time.Hour)), 0)
}

// run commits a step every hour.
func (o *outpost) run(d time.Duration) {
	for range d / time.Hour {
		o.tick(time.Hour)
	}
}

// recent counts the payments of 5 to mars:1 in the five days before now.
func (o *outpost) recent(now entry.Time) int {
	search := ledger.Search{Stream: earth, Digests: []uint32{ledger.AnyMemoDigest(account(mars, 1), 5)}, Sees: func(entry.Account) bool { return true }}
	o.Recent(&search, now, 5*day)
	page, err := o.FindPayments(search, nil, 10)
	must(o.t, err)
	return len(page.Rows)
}

func TestAPaymentAgesOnlyWhileTheClockRuns(t *testing.T) {
	for name, start := range map[string]entry.Time{"dated at the genesis": genesis.Reading(), "dated early": genesis.Add(day)} {
		o := newOutpost(t, earth)
		o.clock = start
		o.pay(account(earth, 1), account(mars, 1), 5)
		o.tick(0)
		want(t, name+", with a leap that is not committed", o.recent(o.clock.Add(6*day)), 1)
		o.tick(6 * day)
		want(t, name+", after a leap", o.recent(o.clock), 1)
		o.run(2 * day)
		must(t, o.control(ledger.Control{AcceptClock: true, Accepted: o.clock.Add(30 * day)}))
		o.clock = o.clock.Add(30 * day)
		o.run(2 * day)
		o.untilSnapshot()
		o.crash()
		want(t, name+", four days and a restart later", o.recent(o.clock), 1)
		o.run(day + 2*time.Hour)
		o.crash()
		want(t, name+", five days and a restart later", o.recent(o.clock), 0)
	}
}

// Nothing tells how long the outpost ran after its backup, nor whether its clock was behind when that was made.
func TestARestoreAgesNoPaymentOfItsBackup(t *testing.T) {
	const life = 7
	for name, lag := range map[string]time.Duration{"at the restore": 0, "at the closing": 6 * day} {
		o := newOutpost(t, earth)
		o.tick(time.Minute)
		paid := o.pay(account(earth, 1), account(mars, 1), 5).Number
		o.tick(time.Minute)
		reached := o.clock.Add(6 * day)
		o.clock = reached.Add(-lag)
		must(t, o.control(ledger.Control{Restore: &ledger.Restore{Life: life}}))
		o.tick(time.Second)
		c := &closing.Closing{ID: 1, Needs: make([]closing.Prefix, 3)}
		for s := range entry.Outpost(3) {
			c.Cuts = append(c.Cuts, closing.Cut{Stream: s, Count: accountsEach, Opens: life, Floor: entry.Stamp(reached), Dated: reached})
		}
		c.Cuts[earth].Count = paid
		must(t, o.control(ledger.Control{Move: &closing.Move{Learn: c}}))
		o.clock = reached
		o.run(4 * day)
		want(t, "four days after a leap "+name, o.recent(o.clock), 1)
		o.run(day + time.Hour)
		want(t, "five days after a leap "+name, o.recent(o.clock), 0)
	}
}

func TestManyLeapsStillLeaveAPaymentRecent(t *testing.T) {
	o := newOutpost(t, earth)
	o.tick(time.Minute)
	o.pay(account(earth, 1), account(mars, 1), 5)
	for range 100 {
		o.tick(day)
		o.run(time.Hour)
	}
	want(t, "payments", o.recent(o.clock), 1)
	want(t, "time skipped", o.Summary().Skipped(), 100*day)
}
