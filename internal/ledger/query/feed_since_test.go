package query_test

import (
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

func TestAFeedThatStartsInABlackoutGivesTheReleasesAfterItsStart(t *testing.T) {
	for _, byStamp := range []bool{false, true} {
		all, shop := NewFoundedOutposts(t), Account(Mars, 1)
		mars := all[Mars]
		dated := func(o *Outpost, wait time.Duration) entry.ID {
			return o.Request(ledger.Request{From: Account(o.Self, 2), To: shop, Amount: 1, Release: ledger.ReleaseAfter(wait)}).ID(o.Self)
		}
		wages, oldWages := dated(all[Earth], 5*time.Hour), dated(all[Earth], time.Hour)
		Converge(all)
		rent, oldRent := dated(mars, 5*time.Hour), dated(mars, time.Hour)
		mars.Tick(2 * time.Hour)
		mars.Tick(time.Hour)
		since := ledger.Bound{Accepted: mars.Clock}
		if byStamp {
			since = ledger.Bound{Stamp: entry.Stamp(mars.Clock)}
		}
		cursor, err := mars.FeedCursor(since)
		Must(t, err)
		f, order := &till{mars, cursor, map[entry.ID]int{}, map[entry.ID]int{}}, dated(mars, time.Hour)
		given := func(as map[entry.ID]int) string {
			f.read(shop, 1, 100)
			return fmt.Sprint(as[oldWages], as[oldRent], as[wages], as[rent], as[order])
		}
		Want(t, "the pending credits before their time", given(f.pending), "0 0 0 0 0")
		mars.Tick(3 * time.Hour)
		Want(t, "the final credits in the dark", given(f.final), "0 0 1 0 0")
		Want(t, "the pending credits in the dark", given(f.pending), "0 0 0 1 1")
		Converge(all)
		Want(t, "the final credits afterwards", given(f.final), "0 0 1 1 1")
	}
}

func TestAFeedThatStartsLaterGivesACreditAsFinalOrNotAtAll(t *testing.T) {
	for _, reader := range []entry.Outpost{Mars, Earth} {
		for _, unreleased := range []bool{false, true} {
			all, shop := NewFoundedOutposts(t), Account(Mars, 1)
			mars, read := all[Mars], all[reader].Feed
			if unreleased {
				read = all[reader].FeedWithUnreleased
			}
			dated := func(wait time.Duration) entry.Number {
				return mars.Request(ledger.Request{From: Account(Mars, 2), To: shop, Amount: 1, Release: ledger.ReleaseAfter(wait)}).ID(Mars).Number
			}
			early, late := dated(time.Hour), dated(5*time.Hour)
			cursor, err := all[reader].FeedCursor(ledger.Bound{Accepted: mars.Clock.Add(3 * time.Hour)})
			Must(t, err)
			if reader != Mars {
				Converge(all)
			}
			given, final := map[entry.Number]int{}, map[entry.Number]int{}
			follow := func() {
				page, err := read(shop, cursor, 100)
				Must(t, err)
				cursor = page.Next
				for _, row := range page.Rows {
					if given[row.Number]++; row.State == ledger.StateFinal && !row.Unreleased {
						final[row.Number]++
					}
				}
			}
			for range 4 {
				follow()
				for _, o := range all {
					o.Tick(2 * time.Hour)
				}
			}
			Converge(all)
			follow()
			Want(t, fmt.Sprintf("at outpost %d, with unreleased %t, the early credit and the late one", reader, unreleased), fmt.Sprint(given[early], final[late]), "0 1")
		}
	}
}

func TestAFeedAtAThirdOutpostGivesACreditAsFinalOrNotAtAll(t *testing.T) {
	all, shop := NewFoundedOutposts(t), Account(Mars, 1)
	earth, mars, ceres := all[Earth], all[Mars], all[Ceres]
	Converge(all)
	early, late := payDated(earth, shop, time.Hour), payDated(earth, shop, 5*time.Hour)
	for _, o := range all {
		o.Tick(2 * time.Hour)
	}
	mars.Hear(all...) // it releases the first
	ceres.Tick(time.Hour)
	cursor, err := ceres.FeedCursor(ledger.Bound{Accepted: ceres.Clock})
	Must(t, err)
	last := map[entry.ID]string{}
	follow := func() {
		page, err := ceres.FeedWithUnreleased(shop, cursor, 100)
		Must(t, err)
		cursor = page.Next
		for _, row := range page.Rows {
			last[row.ID()] = fmt.Sprint(row.State, row.Unreleased)
		}
	}
	ceres.Hear(earth)
	follow()
	Want(t, "the late credit at first", last[late], "incoming true")
	for _, o := range all {
		o.Tick(4 * time.Hour)
	}
	Converge(all)
	follow()
	Want(t, "the last word of each credit", [...]string{last[early], last[late]}, [...]string{"", "final false"})
}

func TestFeedsAwayFromHomeShareOutTheReleasesAroundAStart(t *testing.T) {
	all, shop := NewFoundedOutposts(t), Account(Mars, 1)
	earth := all[Earth]
	Converge(all)
	final := payDated(earth, shop, time.Hour)
	Converge(all)
	overdue := payDated(earth, shop, time.Hour) // Mars is dark from here on
	first := newTill(earth, ledger.Bound{})
	earth.Tick(2 * time.Hour)
	first.read(shop, 10, 100)
	second := newTill(earth, ledger.Bound{Accepted: earth.Clock})
	second.read(shop, 10, 100)
	Converge(all)
	second.read(shop, 10, 100)
	Want(t, "the credits of the first feed", [...]int{first.final[final], first.final[overdue]}, [...]int{1, 0})
	Want(t, "the credits of the second feed", [...]int{second.final[final], second.final[overdue]}, [...]int{0, 1})
}

// The steps are uneven, so the record of all finality is many seconds late for some of them.
func TestAFeedAwayFromHomeLeavesOutACreditThatBecameFinalJustBeforeItsStart(t *testing.T) {
	all, shop := NewFoundedOutposts(t), Account(Mars, 1)
	earth := all[Earth]
	pass := func(d time.Duration) {
		for _, o := range all {
			o.Tick(d)
		}
		earth.Hear(all...) // Mars hears nothing, so no release comes from there
	}
	pass(time.Hour)
	first, overdue := newTill(earth, ledger.Bound{}), payDated(earth, shop, time.Second)
	pass(2 * time.Second)
	first.read(shop, 10, 100)
	earth.Tick(0)
	since := earth.Clock.Add(time.Second)
	pass(3 * time.Second)
	earth.Tick(time.Second)
	for range 2 {
		second := newTill(earth, ledger.Bound{Accepted: since})
		second.read(shop, 10, 100)
		Want(t, "how often each feed has the credit", [...]int{first.final[overdue], second.final[overdue]}, [...]int{1, 0})
		earth.UntilSnapshot()
		earth.Crash()
	}
}

// changeFeedsDuringAStep ends one feed and starts another, 100 ms after the clock was read for the step that makes an overdue credit final.
// The log is the same whether or not that step is committed by then. It gives how often the two feeds have the credit.
func changeFeedsDuringAStep(t *testing.T, committed bool) int {
	all, shop := NewFoundedOutposts(t), Account(Mars, 1)
	earth := all[Earth]
	first, overdue := newTill(earth, ledger.Bound{}), payDated(earth, shop, time.Second)
	for _, o := range all {
		o.Tick(time.Hour)
	}
	since := earth.Clock.Add(100 * time.Millisecond)
	first.read(shop, 10, 100)
	if earth.Hear(all...); committed {
		first.read(shop, 10, 100)
	}
	Want(t, "whether the first feed has the credit", first.final[overdue] == 1, committed)
	earth.Tick(time.Second)
	second := newTill(earth, ledger.Bound{Accepted: since})
	second.read(shop, 10, 100)
	return first.final[overdue] + second.final[overdue]
}

func TestAFeedGivesACreditWhoseStepWasCommittedJustAfterItsStart(t *testing.T) {
	Want(t, "how often the credit comes", changeFeedsDuringAStep(t, false), 1)
}

func TestKnownIssueAFeedRepeatsACreditFromTheStepBeforeItsStart(t *testing.T) {
	got := changeFeedsDuringAStep(t, true)
	knowntest.ExpectFailure(t, got == 1, "the credit came %d times", got)
}
