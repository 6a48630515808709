package detailing_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/ledger/request"
)

func TestDetailsReachOnlyThePayeesOutpostAndNothingWaitsForThem(t *testing.T) {
	all := NewFoundedOutposts(t)
	earth, mars, ceres := all[Earth], all[Mars], all[Ceres]
	far, near, plain := pay(earth, payee, "far"), pay(earth, Account(Earth, 2), "near"), earth.Pay(payer, payee, 1).Number
	Converge(all)
	wantDetails(t, earth, Earth, far, entry.DetailsPresent, invoice("far"))
	wantDetails(t, earth, Earth, near, entry.DetailsPresent, invoice("near"))
	wantDetails(t, mars, Earth, far, entry.DetailsPending, nil)
	Want(t, "the state without details", mars.Row(Earth, far).State, ledger.StateFinal)
	Want(t, "what the payee can spend", mars.BalanceOf(payee).Available, OpeningBalance+2)
	Want(t, "the numbers that Mars awaits", mars.Summary().Details.Awaited()[Earth], far)
	Want(t, "the routes that Earth offers", len(earth.Summary().Details.Parcels()), 1)
	Want(t, "the end of its route", earth.Covered(Earth, Mars).Prefix(), far)

	ceres.Step(earth.ParcelsOf(Mars, numbers(1, far)))
	mars.HearDetails(earth)
	wantDetails(t, mars, Earth, far, entry.DetailsPresent, invoice("far"))
	wantDetails(t, mars, Earth, near, entry.DetailsElsewhere, nil)
	wantDetails(t, mars, Earth, plain, entry.NoDetails, nil)
	wantDetails(t, ceres, Earth, far, entry.DetailsElsewhere, nil)
	Want(t, "the routes that Ceres lists", len(ceres.Summary().Details.Parcels()), 0)
	Want(t, "the streams that Mars awaits", len(mars.Summary().Details.Awaited()), 0)
}

func TestDetailsOutlastSnapshotsAndPowerCutsAtBothEnds(t *testing.T) {
	all := NewFoundedOutposts(t)
	earth, mars := all[Earth], all[Mars]
	paid := payMany(earth, 6000, payee, Account(Earth, 2), payee)
	earth.UntilSnapshot()
	for n, d := range payMany(earth, 50, payee) {
		paid[n] = d
	}
	earth.Crash()
	Want(t, "whether the snapshot has several files of details", slices.ContainsFunc(earth.LastSnapshot.Files, func(f disk.File) bool { return f.Name == "details/000002" }), true)
	// Parcels come before their entries, in any order, and overlap.
	for _, r := range []entry.Range{{First: 5000, Last: 7000}, {First: 100, Last: 200}, {First: 150, Last: 3000}, {First: 1, Last: 5500}} {
		mars.Step(earth.ParcelsOf(Mars, numbers(r.First, r.Last)))
		mars.Crash()
	}
	mars.UntilSnapshot()
	mars.Crash()
	Converge(all)
	for _, o := range []*Outpost{earth, mars} {
		page, err := o.Statement(payee, ledger.Period{}, nil, 10000)
		Must(t, err)
		Must(t, o.AddDetails(page.Rows, nil))
		Want(t, "the rows", len(page.Rows), 4051)
		for _, row := range page.Rows[:4050] {
			Want(t, "the details", row.Details, *paid[row.Number])
		}
	}
	found, _, err := mars.FindDetails(nil, 0, func(*entry.Details) bool { return true })
	Must(t, err)
	Want(t, "the records that Mars keeps", len(found), 4050)
}

func TestEveryKindOfPaymentKeepsItsDetails(t *testing.T) {
	all := NewFoundedOutposts(t)
	earth, mars := all[Earth], all[Mars]
	hold := func(d *entry.Details) *entry.ID {
		a := earth.Request(ledger.Request{Kind: entry.Hold, From: payer, To: payee, Amount: 9, Release: ledger.ReleaseAfter(Day), Details: d})
		return new(a.ID(Earth))
	}
	capture := func(hold *entry.ID, d *entry.Details) entry.Number {
		return earth.Request(ledger.Request{Kind: request.Capture, From: payer, To: payee, Amount: 5, Of: hold, Details: d}).Number
	}
	back := pay(mars, payer, "back")
	Converge(all)
	first, second := hold(invoice("first")), hold(invoice("second"))
	atomic := earth.Submit(&ledger.Batch{Atomic: true, Key: "all", Requests: []ledger.Request{
		{From: payer, To: payee, Amount: 1, Details: invoice("row")}, {From: payer, To: payee, Amount: 1}, {From: payer, To: payee, Amount: 1, Details: &entry.Details{Remittance: "only text"}},
	}})
	want := map[entry.Number]*entry.Details{
		first.Number: invoice("first"), second.Number: invoice("second"),
		atomic[0].Number: invoice("row"), atomic[1].Number: nil, atomic[2].Number: {Remittance: "only text"},
		capture(first, nil): invoice("first"), capture(second, invoice("own")): invoice("own"), capture(hold(nil), nil): nil,
	}
	want[earth.Request(ledger.Request{From: payer, To: payee, Amount: 1, Release: ledger.ReleaseAfter(Day), Details: invoice("dated")}).Number] = invoice("dated")
	want[earth.Request(ledger.Request{Kind: request.Refund, From: payer, To: payee, Of: &entry.ID{Stream: Mars, Number: back}, Details: invoice("refund")}).Number] = invoice("refund")
	Converge(all)
	mars.HearDetails(earth)
	Want(t, "the entries", len(want), 10)
	for n, d := range want {
		for _, o := range []*Outpost{earth, mars} {
			if d == nil {
				wantDetails(t, o, Earth, n, entry.NoDetails, nil)
			} else {
				wantDetails(t, o, Earth, n, entry.DetailsPresent, d)
			}
		}
	}
}

func TestACaptureGetsTheDetailsOfAHoldInItsOwnCommand(t *testing.T) {
	earth := NewFoundedOutposts(t)[Earth]
	answers := earth.Submit(&ledger.Batch{Requests: []ledger.Request{
		{Kind: entry.Hold, From: payer, To: payee, Amount: 9, Release: ledger.ReleaseAfter(Day), Key: "h", Details: invoice("a")},
		{Kind: request.Capture, From: payer, To: payee, Amount: 5, Key: "c", Of: &entry.ID{Number: earth.Count(Earth) + 1}},
	}})
	wantDetails(t, earth, Earth, answers[1].Number, entry.DetailsPresent, invoice("a"))
}

func TestAKeyStandsForItsDetailsToo(t *testing.T) {
	earth := NewFoundedOutposts(t)[Earth]
	r := ledger.Request{From: payer, To: payee, Amount: 1, Key: "k", Details: invoice("a")}
	first := earth.Request(r)
	Want(t, "a retry", earth.Request(r), ledger.Answer{Outcome: ledger.Accepted, Replayed: true, Number: first.Number})
	for _, r.Details = range []*entry.Details{nil, invoice("b"), {UETR: invoice("a").UETR}} {
		Want(t, "other details", earth.Request(r), ReusedAfter(first.Number))
	}
	plain := ledger.Request{From: payer, To: payee, Amount: 1}
	empty := plain
	empty.Details = new(entry.Details)
	Want(t, "the fingerprint of empty details", empty.Fingerprint(), plain.Fingerprint())
}

func TestBadDetailsAreInvalidAndRefusedOnesAreNotKept(t *testing.T) {
	earth := NewFoundedOutposts(t)[Earth]
	for _, r := range []ledger.Request{
		{From: payer, To: payee, Amount: 1, Details: &entry.Details{EndToEndID: strings.Repeat("x", 36)}},
		{From: payer, To: payee, Amount: 1, Details: &entry.Details{UETR: entry.UETR{1}}},
		{Kind: entry.Deposit, To: payer, Amount: 1, Details: invoice("a")},
	} {
		Want(t, "the answer", earth.Request(r), ledger.Answer{Outcome: ledger.Invalid, Reason: ledger.InvalidDetails})
	}
	earth.Submit(&ledger.Batch{Atomic: true, Key: "all", Requests: []ledger.Request{
		{From: payer, To: payee, Amount: 1, Details: invoice("a")}, {From: payer, To: payee, Amount: OpeningBalance, Details: invoice("b")},
	}})
	n := earth.Pay(payer, payee, 1).Number
	earth.Tick(time.Second)
	wantDetails(t, earth, Earth, n, entry.NoDetails, nil)
	Want(t, "the routes", len(earth.Summary().Details.Parcels()), 0)
}

func TestDetailsWaitUntilEveryOutpostReadsThem(t *testing.T) {
	earth := NewOutpost(t, Earth)
	earth.Step(ledger.Step{CommonFormat: ledger.Format6})
	p, err := ledger.Prepare(&ledger.Batch{Requests: []ledger.Request{{From: payer, To: payee, Amount: 1, Key: "k", Details: invoice("a")}}}, Earth)
	Must(t, err)
	p.Done = func() {}
	earth.Commit(ledger.Proposals{p}.Command(earth.Writes, earth.Clock), ledger.Proposals{p})
	Want(t, "whether it is turned away", errors.Is(p.Err, ledger.ErrNotUpgraded), true)
	earth.Step(ledger.Step{CommonFormat: ledger.Format7})
	Want(t, "its key", earth.Request(ledger.Request{From: payer, To: payee, Amount: 2, Key: "k", Details: invoice("b")}).Outcome, ledger.Accepted)
}

func TestADamagedParcelCoversNothing(t *testing.T) {
	all := NewFoundedOutposts(t)
	earth, mars := all[Earth], all[Mars]
	n := pay(earth, payee, "a")
	Converge(all)
	short, outside := earth.ParcelsOf(Mars, numbers(1, n)), earth.ParcelsOf(Mars, numbers(1, n))
	short.Parcels[0].Body, outside.Parcels[0].First = short.Parcels[0].Body[:10], 2
	mars.Step(short)
	mars.Step(outside)
	wantDetails(t, mars, Earth, n, entry.DetailsPending, nil)
}

func TestASearchForDuplicatesTakesTextForAMemoAndLostTextForAny(t *testing.T) {
	all := NewFoundedOutposts(t)
	earth := all[Earth]
	backup := backUp(earth)
	for _, r := range []ledger.Request{{Details: &entry.Details{Remittance: "Rent 12"}}, {Memo: "rent 12"}, {Memo: "Water", Details: &entry.Details{Remittance: "Rent 12"}}} {
		r.From, r.To, r.Amount = payer, payee, 5
		earth.Request(r)
	}
	count := func(o *Outpost, amount entry.Amount, text string) int {
		page, err := o.FindPayments(ledger.Search{Stream: Earth, Digests: ledger.AppendDigests(nil, payee, amount, text), Sees: func(entry.Account) bool { return true }}, nil, 10)
		Must(t, err)
		return len(page.Rows)
	}
	Want(t, "the matches", [3]int{count(earth, 5, "RENT 12"), count(earth, 5, "Rent 13"), count(earth, 6, "Rent 12")}, [3]int{2, 0, 0})
	Converge(all)
	all[Earth] = backup
	beginRestore(backup, all[Mars], all[Mars].Count(Earth))
	endRestore(all, backup)
	Want(t, "the matches after the restore", [3]int{count(backup, 5, "RENT 12"), count(backup, 5, "Rent 13"), count(backup, 6, "Rent 12")}, [3]int{2, 1, 0})
}
