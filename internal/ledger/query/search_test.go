package query_test

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/storage/block"
)

func TestFindPaymentsGivesRecentMatchesThatTheCallerSees(t *testing.T) {
	o := NewOutpost(t, Earth)
	ada, ben, payee := Account(Earth, 1), Account(Earth, 2), Account(Mars, 1)
	pay := func(from entry.Account, amount entry.Amount, memo string) entry.Number {
		return o.Request(ledger.Request{From: from, To: payee, Amount: amount, Memo: memo}).Number
	}
	// With a lead, the old payment is stamped inside the period.
	o.Step(ledger.Step{FileLead: 3 * time.Hour})
	pay(ada, 5, "Café 7")
	o.Tick(time.Hour)
	since := o.Clock
	var adas, all []entry.Number
	for range 3 {
		filler := &ledger.Batch{}
		for range 2*block.Size - 100 {
			filler.Requests = append(filler.Requests, ledger.Request{Key: o.NewKey(), From: ben, To: ben, Amount: 5})
		}
		o.Submit(filler)
		pay(ada, 6, "Café 7")
		pay(ada, 5, "Café 8")
		adas = append(adas, pay(ada, 5, "CAFE\u0301  007"))
		all = append(all, adas[len(adas)-1], pay(ben, 5, "Café 7"))
		o.Tick(time.Second)
	}
	for name, c := range map[string]struct {
		sees func(entry.Account) bool
		only entry.Account
		want []entry.Number
	}{
		"everything":      {func(entry.Account) bool { return true }, 0, all},
		"one payer":       {func(a entry.Account) bool { return a == ada }, ada, adas},
		"payees' outpost": {func(a entry.Account) bool { return a.Home() == Mars }, 0, all},
		"another outpost": {func(a entry.Account) bool { return a.Home() == Ceres }, 0, nil},
	} {
		search := ledger.Search{Stream: Earth, Since: since, Digests: []uint32{ledger.PaymentDigest(payee, 5, "Café 7")}, Sees: c.sees, Only: c.only}
		var got []entry.Number
		for cursor := []byte{}; cursor != nil; {
			page, err := o.FindPayments(search, cursor, 2)
			Must(t, err)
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
	Want(t, "digest", ledger.PaymentDigest(Account(Mars, 42), 310_00, "March salary"), 406725892)
}

func TestAPaymentDatedAtTheGenesisIsAsOldAsTheNextEntry(t *testing.T) {
	o, payee := NewOutpost(t, Earth), Account(Mars, 1)
	found := func(since entry.Time) int {
		page, err := o.FindPayments(ledger.Search{Stream: Earth, Since: since, Digests: []uint32{ledger.AnyMemoDigest(payee, 5)}, Sees: func(entry.Account) bool { return true }}, nil, 10)
		Must(t, err)
		return len(page.Rows)
	}
	o.Clock = GenesisTime.Reading()
	o.Request(ledger.Request{From: Account(Earth, 1), To: payee, Amount: 5})
	const week = 7 * 24 * time.Hour
	Want(t, "with the clock in doubt", found(GenesisTime.Add(week)), 1)
	o.Tick(2 * week)
	o.Request(ledger.Request{From: Account(Earth, 1), To: payee, Amount: 6})
	Want(t, "just after it is set", found(o.Clock.Add(-week)), 1)
	Want(t, "later", found(o.Clock.Add(time.Hour)), 0)
}

func TestAPaymentAgesOnlyWhileTheClockRuns(t *testing.T) {
	for name, start := range map[string]entry.Time{"dated at the genesis": GenesisTime.Reading(), "dated early": GenesisTime.Add(Day)} {
		o := NewOutpost(t, Earth)
		o.Clock = start
		o.Pay(Account(Earth, 1), Account(Mars, 1), 5)
		o.Tick(0)
		Want(t, name+", with a leap that is not committed", o.CountRecent(o.Clock.Add(6*Day)), 1)
		o.Tick(6 * Day)
		Want(t, name+", after a leap", o.CountRecent(o.Clock), 1)
		o.RunFor(2 * Day)
		Must(t, o.Control(ledger.Control{AcceptClock: true, Accepted: o.Clock.Add(30 * Day)}))
		o.Clock = o.Clock.Add(30 * Day)
		o.RunFor(2 * Day)
		o.UntilSnapshot()
		o.Crash()
		Want(t, name+", four days and a restart later", o.CountRecent(o.Clock), 1)
		o.RunFor(Day + 2*time.Hour)
		o.Crash()
		Want(t, name+", five days and a restart later", o.CountRecent(o.Clock), 0)
	}
}

// Nothing tells how long the outpost ran after its backup, nor whether its clock was behind when that was made.
func TestARestoreAgesNoPaymentOfItsBackup(t *testing.T) {
	const life = 7
	for name, lag := range map[string]time.Duration{"at the restore": 0, "at the closing": 6 * Day} {
		o := NewOutpost(t, Earth)
		o.Tick(time.Minute)
		paid := o.Pay(Account(Earth, 1), Account(Mars, 1), 5).Number
		o.Tick(time.Minute)
		reached := o.Clock.Add(6 * Day)
		o.Clock = reached.Add(-lag)
		Must(t, o.Control(ledger.Control{Restore: &ledger.Restore{Life: life}}))
		o.Tick(time.Second)
		c := &closing.Closing{ID: 1, Needs: make([]closing.Prefix, 3)}
		for s := range entry.Outpost(3) {
			c.Cuts = append(c.Cuts, closing.Cut{Stream: s, Count: AccountsEach, Opens: life, Floor: entry.Stamp(reached), Dated: reached})
		}
		c.Cuts[Earth].Count = paid
		Must(t, o.Control(ledger.Control{Move: &closing.Move{Learn: c}}))
		o.Clock = reached
		o.RunFor(4 * Day)
		Want(t, "four days after a leap "+name, o.CountRecent(o.Clock), 1)
		o.RunFor(Day + time.Hour)
		Want(t, "five days after a leap "+name, o.CountRecent(o.Clock), 0)
	}
}

func TestManyLeapsStillLeaveAPaymentRecent(t *testing.T) {
	o := NewOutpost(t, Earth)
	o.Tick(time.Minute)
	o.Pay(Account(Earth, 1), Account(Mars, 1), 5)
	for range 100 {
		o.Tick(Day)
		o.RunFor(time.Hour)
	}
	Want(t, "payments", o.CountRecent(o.Clock), 1)
	Want(t, "time skipped", o.Summary().Skipped(), 100*Day)
}
