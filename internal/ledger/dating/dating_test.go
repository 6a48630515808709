package dating_test

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/history"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

var employer, worker, shop = Account(Earth, 1), Account(Mars, 1), Account(Mars, 2)

func payIn(o *Outpost, from, to entry.Account, amount entry.Amount, wait time.Duration) ledger.Answer {
	return o.Request(ledger.Request{From: from, To: to, Amount: amount, Release: ledger.ReleaseAt(o.Clock.Add(wait))})
}

func wantMoney(o *Outpost, id entry.Account, available, dated entry.Amount) {
	o.T.Helper()
	b := o.BalanceOf(id)
	Want(o.T, "what is available and dated", [2]entry.Amount{b.Available, b.DatedIn}, [2]entry.Amount{available, dated})
}

func TestWagesAreReleasedAtTheirTimeWithEveryLinkDark(t *testing.T) {
	all := NewFoundedOutposts(t)
	earth, mars := all[Earth], all[Mars]
	due := earth.Clock.Add(2 * Day)
	paid := payIn(earth, employer, worker, 300, 2*Day)
	wantMoney(earth, employer, 700, 0)
	Converge(all)
	Want(t, "the final balance", mars.BalanceOf(worker).Final, 1300)

	mars.UntilSnapshot()
	mars.Crash()
	mars.Tick(due.Sub(mars.Clock) - time.Millisecond)
	wantMoney(mars, worker, 1000, 300)
	Want(t, "whether it waits", mars.Row(Earth, paid.Number).Unreleased, true)
	Want(t, "spending it early", mars.Pay(worker, shop, 1001).Reason, ledger.InsufficientFunds)

	mars.Tick(time.Millisecond)
	wantMoney(mars, worker, 1300, 0)
	rows := []ledger.Row{mars.Row(Earth, paid.Number)}
	mars.DateCredits(rows, mars.Clock, 0)
	Want(t, "whether it waits", rows[0].Unreleased, false)
	Want(t, "when it became spendable", rows[0].SpendableBy, due)
	Want(t, "the entry", mars.Row(Mars, AccountsEach+1).Kind, entry.Release)
	Want(t, "spending it", mars.Pay(worker, shop, 1300).Number, AccountsEach+2)
}

func TestACreditFromElsewhereWaitsUntilItIsFinalAndALocalOneDoesNot(t *testing.T) {
	all := NewFoundedOutposts(t)
	earth, mars := all[Earth], all[Mars]
	payIn(earth, employer, worker, 300, time.Hour)
	local := payIn(mars, shop, worker, 20, 2*time.Hour)
	wantMoney(mars, worker, 1000, 20)
	Want(t, "the local one's state", mars.Row(Mars, local.Number).State, ledger.StateIncoming)
	earth.Tick(Day)
	mars.Tick(Day)
	mars.Hear(earth)
	wantMoney(mars, worker, 1020, 0)
	Converge(all)
	wantMoney(mars, worker, 1320, 0)
}

func TestTimesThatAreRefusedAndRetries(t *testing.T) {
	earth := NewFoundedOutposts(t)[Earth]
	for release, want := range map[ledger.ReleaseTime]ledger.Reason{
		ledger.ReleaseAt(earth.Clock): ledger.ReleaseInPast, ledger.ReleaseAt(-5): ledger.ReleaseInPast, ledger.ReleaseAfter(0): ledger.ReleaseInPast,
		ledger.ReleaseAfter(1828 * Day): ledger.ReleaseTooFar, ledger.ReleaseAfter(1<<63 - 1): ledger.ReleaseTooFar, ledger.ReleaseAt(1<<63 - 1): ledger.ReleaseTooFar,
		ledger.ReleaseAt(entry.TimeOf(earth.Clock.UTC().AddDate(5, 0, 0))): 0,
	} {
		Want(t, "the reason", earth.Request(ledger.Request{From: employer, To: worker, Amount: 1, Release: release}).Reason, want)
	}
	for _, release := range []ledger.ReleaseTime{ledger.ReleaseAt(earth.Clock.Add(time.Hour)), ledger.ReleaseAfter(time.Hour)} {
		r := ledger.Request{From: employer, To: worker, Amount: 1, Release: release, Key: earth.NewKey()}
		first, due := earth.Request(r), earth.Clock.Add(time.Hour)
		earth.Tick(Day)
		first.Replayed = true
		Want(t, "a retry after the time", earth.Request(r), first)
		Want(t, "the entry's time", earth.Row(Earth, first.Number).Extras.Fields().Release, due)
		for _, r.Release = range []ledger.ReleaseTime{0, ledger.ReleaseAfter(Day)} {
			Want(t, "the key with another time", earth.Request(r), ReusedAfter(first.Number))
		}
	}
}

func TestALaterRowOfAnAtomicBatchCannotSpendADatedOne(t *testing.T) {
	mars := NewFoundedOutposts(t)[Mars]
	answers := mars.Submit(&ledger.Batch{Atomic: true, Key: "both", Requests: []ledger.Request{
		{From: shop, To: worker, Amount: 5, Release: ledger.ReleaseAfter(Day)}, {From: worker, To: employer, Amount: 1005},
	}})
	Want(t, "the second row", answers[1].Reason, ledger.InsufficientFunds)
	wantMoney(mars, worker, 1000, 0)
}

func TestNoPaymentIsDatedUntilEveryOutpostCanReadIt(t *testing.T) {
	earth := NewOutpost(t, Earth)
	p, err := ledger.Prepare(&ledger.Batch{Requests: []ledger.Request{{From: employer, To: worker, Amount: 1, Key: "k", Release: ledger.ReleaseAfter(Day)}}}, Earth)
	Must(t, err)
	p.Done = func() {}
	earth.Commit(ledger.Proposals{p}.Command(earth.Writes, earth.Clock), ledger.Proposals{p})
	Want(t, "whether it is turned away", errors.Is(p.Err, ledger.ErrNotUpgraded), true)
}

// The closer is Ceres, which is neither the payer's outpost nor the payee's.
func TestARehearsalCountsDatedMoneyFromItsRelease(t *testing.T) {
	for wait, want := range map[time.Duration]entry.Amount{time.Minute: 0, Day: 200} {
		all := NewFoundedOutposts(t)
		earth, mars, ceres := all[Earth], all[Mars], all[Ceres]
		kept := payIn(earth, employer, worker, 300, wait).Number
		Converge(all)
		earth.Pay(employer, worker, 200)
		for _, o := range all {
			o.Tick(time.Hour)
		}
		mars.Hear(all...)
		Want(t, "the spending", mars.Pay(worker, shop, 1200).Outcome, ledger.Accepted)
		mars.Tick(2 * Day)
		ceres.Hear(mars)
		short, err := ceres.Rehearse(history.Rehearsal{
			Counts:    []entry.Number{kept, mars.Summary().Watermark.Count, AccountsEach},
			Spendable: []entry.Stamp{history.Endless, history.Endless, history.Endless},
		})
		Must(t, err)
		for _, s := range short {
			want -= s.Amount
		}
		Want(t, "what the covers lack", want, 0)
	}
}

// wantAsTheStreamsSay works out the outpost's money from its entries alone.
func wantAsTheStreamsSay(o *Outpost) {
	o.T.Helper()
	s := o.Summary()
	var reach entry.Reach
	var entries []entry.Entry
	for stream, count := range s.Final.Counts {
		if entry.Outpost(stream) == o.Self {
			count = s.Watermark.Count
		}
		Must(o.T, s.View.Scan(entry.Outpost(stream), entry.Range{First: 1, Last: count}, func(some []entry.Entry) {
			for _, e := range some {
				if entries = append(entries, e); e.Kind == entry.Release && entry.Outpost(stream) == o.Self {
					reach = e.Extras.Reach()
				}
			}
		}))
	}
	available, dated := map[entry.Account]entry.Amount{}, map[entry.Account]entry.Amount{}
	for _, e := range entries {
		if available[e.From] -= e.Amount; !e.Dated() || reach.Releases(e.Extras.Fields().Release, e.Stamp, e.From.Home() == o.Self) {
			available[e.To] += e.Amount
		} else {
			dated[e.To] += e.Amount
		}
	}
	for n := range uint32(AccountsEach) {
		id := Account(o.Self, n+1)
		wantMoney(o, id, available[id], dated[id])
	}
}

func TestMoneyFollowsTheStreamsThroughCrashesAndRewinds(t *testing.T) {
	for seed := range uint64(6) {
		all, rng := NewFoundedOutposts(t), rand.New(rand.NewPCG(seed, 0))
		mars := all[Mars]
		for range 80 {
			switch o := all[rng.IntN(3)]; rng.IntN(8) {
			case 0, 1, 2:
				b := new(ledger.Batch)
				for range 1 + rng.IntN(40) {
					b.Requests = append(b.Requests, ledger.Request{
						From: Account(o.Self, 1+rng.Uint32N(AccountsEach)), To: Account(entry.Outpost(rng.IntN(2)), 1+rng.Uint32N(AccountsEach)),
						Amount: 1 + entry.Amount(rng.IntN(9)), Key: o.NewKey(), Release: ledger.ReleaseAfter(time.Duration(1+rng.IntN(3)) * time.Minute),
					})
				}
				o.Submit(b)
				o.Tick(0)
			case 3, 4:
				o.Tick(time.Duration(rng.IntN(100)) * time.Second)
			case 5:
				Converge(all)
			case 6:
				o.Hear(all[rng.IntN(3)])
			case 7:
				o.Crash()
			}
			wantAsTheStreamsSay(mars)
		}
		// Mars loses its newest entries and some of Earth's, gets its own back first, and loses some of those again.
		Converge(all)
		own, count := mars.Entries(AccountsEach+1), mars.Summary().View.Count
		for range 3 {
			keep := []entry.Number{entry.Number(rng.Uint64N(uint64(count(Earth)))), entry.Number(rng.Uint64N(uint64(count(Mars)))), closing.Uncut}
			Must(t, mars.Hooks().Rewind(uint64(len(mars.Log)), keep))
			wantAsTheStreamsSay(mars)
			Must(t, mars.Hooks().ComeBack(own))
			mars.Hear(all[:rng.IntN(4)]...)
			mars.Tick(0)
			wantAsTheStreamsSay(mars)
		}
		mars.Tick(time.Hour)
		Converge(all)
		wantMoney(mars, worker, mars.BalanceOf(worker).Final, 0)
	}
}
