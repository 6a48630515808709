package detailing_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/ledger/roster"
)

func TestDetailsThatARestoreLostAreToldAsLostUnlessTheyHadArrived(t *testing.T) {
	all := NewFoundedOutposts(t)
	earth, mars := all[Earth], all[Mars]
	saved := pay(earth, payee, "saved")
	backup := backUp(earth)
	arrived, lost, local := pay(earth, payee, "arrived"), pay(earth, payee, "lost"), pay(earth, Account(Earth, 2), "local")
	Converge(all)
	mars.Step(earth.ParcelsOf(Mars, numbers(arrived, arrived)))
	late := earth.ParcelsOf(Mars, numbers(lost, lost))

	all[Earth] = backup
	beginRestore(backup, mars, local)
	Want(t, "the routes of an outpost that is recovering", len(backup.Summary().Details.Parcels()), 0)
	endRestore(all, backup)
	mars.HearDetails(backup)
	mars.Step(late) // the first parcel has won
	wantDetails(t, mars, Earth, saved, entry.DetailsPresent, invoice("saved"))
	wantDetails(t, mars, Earth, arrived, entry.DetailsPresent, invoice("arrived"))
	wantDetails(t, mars, Earth, lost, entry.DetailsLost, nil)
	wantDetails(t, backup, Earth, local, entry.DetailsLost, nil)
	Want(t, "the streams that Mars awaits", len(mars.Summary().Details.Awaited()), 0)
}

// The payment that reuses the number has the same payee and amount, so only its id tells it apart.
func TestAParcelOfADroppedPaymentNeitherDescribesNorHidesTheNextWithItsNumber(t *testing.T) {
	for _, parcelFirst := range []bool{true, false} {
		all := NewFoundedOutposts(t)
		earth, mars := all[Earth], all[Mars]
		kept := pay(earth, payee, "kept")
		Converge(all)
		backup := backUp(earth)
		dropped := pay(earth, payee, "dropped")
		old := earth.ParcelsOf(Mars, numbers(1, dropped))
		old.Parcels = append(old.Parcels, earth.ParcelsOf(Mars, numbers(dropped, dropped)).Parcels...)
		if parcelFirst {
			mars.Step(old)
		}
		all[Earth] = backup
		beginRestore(backup, mars, kept)
		endRestore(all, backup)
		Want(t, "the number", pay(backup, payee, "new"), dropped)
		Converge(all)
		mars.Step(old)
		Want(t, "what Mars reports", mars.Covered(Earth, Mars).Prefix(), kept)
		wantDetails(t, mars, Earth, kept, entry.DetailsPresent, invoice("kept"))
		wantDetails(t, mars, Earth, dropped, entry.DetailsPending, nil)
		mars.HearDetails(backup)
		wantDetails(t, mars, Earth, dropped, entry.DetailsPresent, invoice("new"))
		found, _, err := mars.FindDetails(nil, 0, func(d *entry.Details) bool { return *d == *invoice("dropped") })
		Must(t, err)
		Want(t, "the payments with the dropped one's references", len(found), 0)
	}
}

// The copy has entries beyond the cut, so later entries' serials are not their numbers. The destination had those entries too.
func TestACutBelowWhatBothEndsHeld(t *testing.T) {
	all := NewFoundedOutposts(t)
	earth, mars := all[Earth], all[Mars]
	cut := earth.Pay(payer, payee, 1).Number
	backup := backUp(earth)
	pay(earth, payee, "dropped")
	mars.Step(earth.Entries(cut))
	pay(backup, Account(Earth, 2), "dropped too")
	all[Earth] = backup
	beginRestore(backup, mars, cut)
	learnCut(all, backup, cut)
	resume(all)
	mars.HearDetails(backup)
	Want(t, "the streams that Mars awaits", len(mars.Summary().Details.Awaited()), 0)
	far, near := pay(backup, payee, "far"), pay(backup, Account(Earth, 2), "near")
	Converge(all)
	mars.HearDetails(backup)
	Want(t, "the number", far, cut+1)
	wantDetails(t, mars, Earth, far, entry.DetailsPresent, invoice("far"))
	wantDetails(t, backup, Earth, near, entry.DetailsPresent, invoice("near"))
}

func TestARecordThatDoesNotFitItsEntryIsNotShown(t *testing.T) {
	all := NewFoundedOutposts(t)
	earth, mars := all[Earth], all[Mars]
	twin := backUp(earth)
	n := pay(earth, payee, "true")
	Want(t, "the number", pay(twin, Account(Mars, 2), "a stranger's"), n)
	Converge(all)
	mars.HearDetails(twin)
	wantDetails(t, mars, Earth, n, entry.DetailsLost, nil)
}

func TestARestoredDestinationIsSentItsDetailsAgain(t *testing.T) {
	all := NewFoundedOutposts(t)
	earth, backup := all[Earth], backUp(all[Mars])
	n := pay(earth, payee, "a")
	Converge(all)
	all[Mars].HearDetails(earth)
	all[Mars] = backup
	beginRestore(backup, earth, earth.Count(Mars))
	endRestore(all, backup)
	wantDetails(t, backup, Earth, n, entry.DetailsPending, nil)
	backup.HearDetails(earth)
	wantDetails(t, backup, Earth, n, entry.DetailsPresent, invoice("a"))
}

func TestATailsDetailsFollowItsEntriesAndNoParcelLeavesBefore(t *testing.T) {
	all := NewFoundedOutposts(t)
	earth, mars := all[Earth], all[Mars]
	committed := pay(earth, payee, "committed")
	Converge(all)
	earth.Commit(ledger.TailMark(), nil)
	back := pay(earth, payee, "back")
	mars.Step(earth.Entries(back))
	remade := pay(earth, payee, "made again")
	beginRestore(earth, mars, back)
	learnCut(all, earth, back)
	Want(t, "whether it is recovering", earth.Summary().Recovering, false)
	Want(t, "the routes while there is a tail", len(earth.Summary().Details.Parcels()), 0)
	resume(all)
	next := pay(earth, payee, "next")
	Converge(all)
	mars.HearDetails(earth)
	Want(t, "the incarnation of the entry that was made again", mars.Row(Earth, remade).Incarnation, 7)
	for n, name := range map[entry.Number]string{committed: "committed", back: "back", remade: "made again", next: "next"} {
		wantDetails(t, earth, Earth, n, entry.DetailsPresent, invoice(name))
		wantDetails(t, mars, Earth, n, entry.DetailsPresent, invoice(name))
	}
}

func TestARetryAfterARestoreIsStoppedWhereverItsTextWas(t *testing.T) {
	all := NewFoundedOutposts(t)
	earth := all[Earth]
	backup := backUp(earth)
	detailed := ledger.Request{From: payer, To: payee, Amount: 5, Key: "a", Details: invoice("a")}
	first := earth.Request(detailed).Number
	second := earth.Request(ledger.Request{From: payer, To: payee, Amount: 6, Key: "b", Memo: "Rent 12"}).Number
	Converge(all)
	all[Earth] = backup
	beginRestore(backup, all[Mars], second)
	endRestore(all, backup)
	moved := ledger.Request{From: payer, To: payee, Amount: 6, Key: "b", Details: &entry.Details{Remittance: "Rent 12"}}
	for n, r := range map[entry.Number]ledger.Request{first: detailed, second: moved} {
		receipt := backup.Receipt(&ledger.Batch{Requests: []ledger.Request{r}})
		Want(t, "the answer", receipt.Answers[0], ledger.Answer{Outcome: ledger.Invalid, Reason: ledger.PossibleDuplicate, Number: n})
		Want(t, "the match", receipt.Matches[0].Newest[0].ID.Number, n)
	}
	moved.Details.Remittance = "Rent 13"
	Want(t, "other text", backup.Request(moved).Outcome, ledger.Accepted)
}

// leave takes an outpost as far as it can go towards its last entry, with those reports in its steps. It reports whether it got there.
func leave(all []*Outpost, o *Outpost, reported ...entry.Number) bool {
	for _, command := range []roster.Command{{Leave: Account(Earth, 1)}, {WindUp: true}, {WindUp: true}} {
		if !o.Summary().Roster.Left.Has(o.Self) {
			Must(o.T, o.Control(ledger.Control{Roster: &command}))
		}
		for range 4 {
			Converge(all)
			o.Step(ledger.Step{Reported: reported})
		}
	}
	return o.Summary().Roster.Left.Has(o.Self)
}

func TestALeaverEndsItsStreamOnlyOnceItsDetailsHaveGoneBothWays(t *testing.T) {
	for _, lacks := range []string{"its own", "a report"} {
		all := NewFoundedOutposts(t)
		earth, mars := all[Earth], all[Mars]
		pay(earth, payee, "in")
		out := pay(mars, Account(Ceres, 1), "out")
		reported := []entry.Number{0, 0, out}
		if lacks == "a report" {
			mars.HearDetails(earth)
			reported[Ceres]--
		}
		Want(t, "whether it leaves without "+lacks, leave(all, mars, reported...), false)
		mars.HearDetails(earth)
		Want(t, "whether it leaves with "+lacks, leave(all, mars, 0, 0, out), true)
	}
}

func TestALeaverDoesNotWaitForTheReportsOfOneThatHasLeft(t *testing.T) {
	all := NewFoundedOutposts(t)
	mars, ceres := all[Mars], all[Ceres]
	pay(mars, Account(Ceres, 1), "out")
	ceres.HearDetails(mars)
	Want(t, "whether Ceres leaves", leave(all, ceres), true)
	Want(t, "whether Mars leaves", leave(all, mars), true)
}

func TestDetailsAreLostOnceTheirSourceHasRetired(t *testing.T) {
	all := NewFoundedOutposts(t)
	mars, ceres := all[Mars], all[Ceres]
	n := pay(mars, Account(Ceres, 1), "out")
	Want(t, "whether Mars leaves", leave(all, mars, 0, 0, n), true) // as if Ceres had reported them, and had then been restored
	Converge(all)
	f := follow(ceres, Account(Ceres, 1), false)
	f.drain()
	wantDetails(t, ceres, Mars, n, entry.DetailsPending, nil)
	site := new(ceres.Summary().Roster).Site(Mars)
	site.Edition = network.Retired
	Must(t, ceres.Control(ledger.Control{Roster: &roster.Command{Adopt: []roster.Site{site}}}))
	ceres.HearDetails(mars)
	ceres.Tick(time.Second)
	wantDetails(t, ceres, Mars, n, entry.DetailsLost, nil)
	f.drain()
	Want(t, "what the feed tells late", f.late[entry.ID{Stream: Mars, Number: n}].DetailsState, entry.DetailsLost)
	Want(t, "the streams that Ceres awaits", len(ceres.Summary().Details.Awaited()), 0)
}
