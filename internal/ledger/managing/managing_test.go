package managing_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/ledger/request"
)

var leaver, neighbour, employer, heir = Account(Mars, 1), Account(Mars, 2), Account(Earth, 1), Account(Earth, 2)

func closeInto(from, to entry.Account) ledger.Request {
	return ledger.Request{Kind: entry.Close, From: from, To: to}
}

func settle(all []*Outpost) {
	for range 3 {
		Converge(all)
	}
}

func TestAClosedAccountForwardsWhatWasOnItsWay(t *testing.T) {
	all := NewFoundedOutposts(t)
	earth, mars := all[Earth], all[Mars]
	earth.Pay(employer, leaver, 200)
	earth.Request(ledger.Request{From: employer, To: leaver, Amount: 30, Release: ledger.ReleaseAfter(Day)})
	mars.Request(ledger.Request{Kind: entry.Hold, From: leaver, To: neighbour, Amount: 4, Release: ledger.ReleaseAfter(Day)})
	mars.Request(ledger.Request{Kind: entry.Freeze, From: leaver})
	Want(t, "closing into nobody", mars.Request(closeInto(leaver, Account(Earth, 99))).Reason, ledger.UnknownPayee)
	Want(t, "closing into itself", mars.Request(closeInto(leaver, leaver)).Reason, ledger.InvalidAccount)
	Want(t, "closing", mars.Request(closeInto(leaver, heir)).Outcome, ledger.Accepted)
	Want(t, "what is left at once", mars.BalanceOf(leaver).Available, 0)
	Want(t, "paying it at home", mars.Pay(neighbour, leaver, 1).Reason, request.PayeeClosed)
	Want(t, "paying from it", mars.Pay(leaver, neighbour, 1).Reason, request.AccountClosed)
	Want(t, "a deposit", mars.Request(ledger.Request{Kind: entry.Deposit, To: leaver, Amount: 1}).Reason, request.AccountClosed)
	settle(all)
	Want(t, "paying it from afar", earth.Pay(employer, leaver, 1).Reason, request.PayeeClosed)
	Want(t, "where it went", earth.BalanceOf(leaver).ClosedInto, heir)
	Want(t, "the heir's money", earth.BalanceOf(heir).Available, 2196)
	for _, o := range all {
		o.UntilSnapshot()
		o.Crash()
	}
	mars.Tick(Day)
	settle(all)
	Want(t, "with the dated and the held money", earth.BalanceOf(heir).Available, 2230)
}

func TestTwoAccountsThatAreClosedIntoEachOtherComeToRest(t *testing.T) {
	all := NewFoundedOutposts(t)
	earth, mars := all[Earth], all[Mars]
	mars.Request(closeInto(leaver, heir))
	earth.Request(closeInto(heir, leaver))
	settle(all)
	Want(t, "Mars's entries", mars.Summary().View.Count(Mars), AccountsEach+2)
	Want(t, "the account that is stuck", mars.Summary().Stuck[0], leaver)
	Want(t, "closing a third into one", mars.Request(closeInto(neighbour, heir)).Reason, request.PayeeClosed)
	mars.Request(closeInto(leaver, neighbour))
	mars.Tick(0)
	Want(t, "once another is named", mars.BalanceOf(neighbour).Available, 2000)
	Want(t, "how many are stuck", len(mars.Summary().Stuck), 0)
}

func TestADailyLimit(t *testing.T) {
	mars := NewFoundedOutposts(t)[Mars]
	mars.Request(ledger.Request{Kind: entry.Limit, From: leaver, Amount: 100})
	Want(t, "within it", mars.Pay(leaver, heir, 30).Outcome, ledger.Accepted)
	row := ledger.Request{From: leaver, To: heir, Amount: 40}
	Want(t, "an atomic batch", mars.Receipt(&ledger.Batch{Atomic: true, Key: "two", Requests: []ledger.Request{row, row}}).Batch.Reason, request.DailyLimit)
	id := mars.Request(ledger.Request{Kind: entry.Hold, From: leaver, To: heir, Amount: 70, Release: ledger.ReleaseAfter(Day)}).ID(Mars)
	Want(t, "beyond a hold", mars.Pay(leaver, heir, 1).Reason, request.DailyLimit)
	Want(t, "its capture", mars.Request(ledger.Request{Kind: request.Capture, From: leaver, To: heir, Amount: 50, Of: &id}).Outcome, ledger.Accepted)
	mars.UntilSnapshot()
	mars.Crash()
	Want(t, "more than the hold gave back", mars.Pay(leaver, heir, 21).Reason, request.DailyLimit)
	Want(t, "what it gave back", mars.Pay(leaver, heir, 20).Outcome, ledger.Accepted)
	mars.Tick(GenesisTime.Add(Day).Sub(mars.Clock) - time.Millisecond)
	Want(t, "just before midnight", mars.Pay(leaver, heir, 1).Reason, request.DailyLimit)
	mars.Tick(time.Millisecond)
	Want(t, "the next day", mars.Pay(leaver, heir, 100).Outcome, ledger.Accepted)
	mars.Request(ledger.Request{Kind: entry.Limit, From: leaver, Memo: entry.NoLimit})
	Want(t, "once it is lifted", mars.Pay(leaver, heir, 500).Outcome, ledger.Accepted)
}

func TestARewindBringsBackTheSettingsThatAreKept(t *testing.T) {
	changes := []ledger.Request{
		{Kind: entry.Limit, From: leaver, Amount: 50}, {Kind: entry.Rename, From: leaver, Memo: "First"}, {From: leaver, To: heir, Amount: 7},
		{Kind: entry.Limit, From: leaver, Memo: entry.NoLimit}, {Kind: entry.Rename, From: leaver, Memo: "Second"}, {From: leaver, To: heir, Amount: 70},
		{Kind: entry.Limit, From: leaver}, closeInto(leaver, heir), closeInto(leaver, neighbour),
	}
	for kept := range changes {
		all := NewFoundedOutposts(t)
		earth, mars := all[Earth], all[Mars]
		look := func() [2]ledger.Balance {
			return [2]ledger.Balance{earth.BalanceOf(leaver), mars.BalanceOf(leaver)}
		}
		var seen [][2]ledger.Balance
		var counts []entry.Number
		for i := 0; i <= len(changes); i++ {
			mars.Tick(time.Second)
			earth.Hear(mars)
			counts = append(counts, mars.Summary().View.Count(Mars))
			if seen = append(seen, look()); i < len(changes) {
				Want(t, "a change", mars.Request(changes[i]).Outcome, ledger.Accepted)
			}
		}
		Want(t, "the name elsewhere", earth.BalanceOf(leaver).Name, "Second")
		own := mars.Entries(AccountsEach + 1)
		for _, o := range all[:2] {
			Must(t, o.Hooks().Rewind(uint64(len(o.Log)), []entry.Number{closing.Uncut, counts[kept], closing.Uncut}))
		}
		Want(t, "after the rewind", look(), seen[kept])
		Must(t, mars.Hooks().ComeBack(own))
		Want(t, "once the entries have come back", look()[1], seen[len(changes)][1])
	}
}
