package query_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

// till follows an account's feed in small pages, and takes every credit in it for paid.
type till struct {
	at             *Outpost
	cursor         []byte
	pending, final map[entry.ID]int
}

func newTill(at *Outpost, since ledger.Bound) *till {
	cursor, err := at.FeedCursor(since)
	Must(at.T, err)
	return &till{at, cursor, map[entry.ID]int{}, map[entry.ID]int{}}
}

func payDated(o *Outpost, to entry.Account, wait time.Duration) entry.ID {
	return o.Request(ledger.Request{From: Account(o.Self, 2), To: to, Amount: 1, Release: ledger.ReleaseAfter(wait)}).ID(o.Self)
}

func (f *till) read(shop entry.Account, limit, pages int) {
	for t := f.at.T; pages > 0; pages-- {
		page, err := f.at.Feed(shop, f.cursor, limit)
		Must(t, err)
		Want(t, "whether the page keeps to its limit", len(page.Rows) <= limit, true)
		for _, row := range page.Rows {
			if f.at.Row(row.Outpost, row.Number).Unreleased || row.ReleaseAt() > f.at.Clock {
				t.Fatalf("the feed at %d gave %+v before its release", f.at.Self, row)
			}
			counts := f.pending
			if row.State == ledger.StateFinal {
				counts = f.final
			}
			Want(t, "how often it had come before", counts[row.ID()]+f.final[row.ID()], 0)
			counts[row.ID()]++
		}
		if f.cursor = page.Next; len(page.Rows) == 0 {
			return
		}
	}
}

func TestAFeedGivesADatedCreditOnceItIsReleased(t *testing.T) {
	const everyPage = 1000
	shop := Account(Mars, 1)
	for seed := range uint64(8) {
		all, rng := NewFoundedOutposts(t), rand.New(rand.NewPCG(seed, 0))
		var tills []*till
		for _, o := range all[:2] {
			cursor, err := o.FeedCursor(ledger.Bound{})
			Must(t, err)
			tills = append(tills, &till{o, cursor, map[entry.ID]int{}, map[entry.ID]int{}})
		}
		var paid []entry.ID
		for range 150 {
			switch o := all[rng.IntN(3)]; rng.IntN(8) {
			case 0, 1, 2:
				for range 1 + rng.IntN(5) {
					r := ledger.Request{From: Account(o.Self, 1+rng.Uint32N(AccountsEach)), To: shop, Amount: 1}
					if wait := rng.IntN(4); wait > 0 {
						r.Release = ledger.ReleaseAfter(time.Duration(wait) * time.Minute)
					}
					paid = append(paid, o.Request(r).ID(o.Self))
				}
			case 3, 4, 5:
				o.Tick(time.Duration(rng.IntN(100)) * time.Second)
			case 6:
				Converge(all)
			case 7:
				o.Hear(all[rng.IntN(3)])
			}
			tills[rng.IntN(2)].read(shop, 1+rng.IntN(3), rng.IntN(6))
			if rng.IntN(10) == 0 {
				tills[Mars].read(shop, 2, everyPage)
				for _, id := range paid {
					if found, err := all[Mars].PaymentByID(id); err == nil && !found.Row.Unreleased {
						Want(t, "whether a released credit has come", tills[Mars].pending[id]+tills[Mars].final[id] > 0, true)
					}
				}
			}
		}
		// A feed that starts later still gives the releases that are to come.
		waiting := all[Earth].Request(ledger.Request{From: Account(Earth, 1), To: shop, Amount: 1, Release: ledger.ReleaseAfter(Day)}).ID(Earth)
		Converge(all)
		cursor, err := all[Mars].FeedCursor(ledger.Bound{})
		Must(t, err)
		late := &till{all[Mars], cursor, map[entry.ID]int{}, map[entry.ID]int{}}
		all[Mars].Tick(2 * Day)
		Converge(all)
		late.read(shop, 2, everyPage)
		Want(t, "how often the late feed gave the credit", late.final[waiting], 1)
		for _, f := range tills {
			f.read(shop, 2, everyPage)
			for _, id := range paid {
				Want(t, "how often a credit came as final", f.final[id], 1)
			}
		}
	}
}

func TestAFeedAwayFromHomeGivesAPendingCreditAtItsRelease(t *testing.T) {
	for _, startsLate := range []bool{false, true} {
		all, shop := NewFoundedOutposts(t), Account(Mars, 1)
		earth, mars := all[Earth], all[Mars]
		Converge(all)
		f := newTill(earth, ledger.Bound{})
		last, first, second := payDated(mars, shop, 5*time.Hour), payDated(mars, shop, 2*time.Hour), payDated(mars, shop, 2*time.Hour)
		mars.Tick(time.Second)
		earth.Hear(mars) // Ceres is dark
		if earth.Tick(time.Hour); startsLate {
			f = newTill(earth, ledger.Bound{Accepted: earth.Clock})
		}
		given := func(as map[entry.ID]int) [3]int {
			f.read(shop, 1, 100)
			return [...]int{as[first], as[second], as[last]}
		}
		for _, step := range []struct {
			next  entry.ID
			given [3]int
		}{{first, [...]int{0, 0, 0}}, {last, [...]int{1, 1, 0}}} {
			Want(t, "the pending credits", given(f.pending), step.given)
			page, err := earth.Feed(shop, f.cursor, 1)
			Must(t, err)
			due := earth.Row(Mars, step.next.Number)
			Want(t, "when a waiting feed wakes", page.NextRelease, due.ReleaseAt())
			earth.Tick(due.ReleaseAt().Sub(earth.Clock))
		}
		Want(t, "the pending credits at the end", given(f.pending), [...]int{1, 1, 1})
		Converge(all)
		Want(t, "the final credits", given(f.final), [...]int{1, 1, 1})
	}
}
