package sim

import (
	"testing"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
)

// TestRandomBanks has every kind of fault, while a bank at each outpost follows its feed, keeps its books and spends its limit. Half the seeds have shops.
func TestRandomBanks(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	eachPeerSeed(t, func(t *testing.T, v Variant) {
		v.Banks, v.Shops = true, v.Seed%4 < 2
		RunStorm(t, v, []func(*Storm, *Machine) []Fault{(*Storm).roughFaults, (*Storm).diskErrors}[v.Seed%2])
	})
}

// TestRandomBanksThroughRestores loses whole outposts, so that feeds must take entries back.
func TestRandomBanksThroughRestores(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	eachPeerSeed(t, func(t *testing.T, v Variant) { runLosses(t, v, nil, func(w *World) { w.AddBanks(true) }) })
}

// TestRandomBooks closes days and names banks through restores. Seeds add holds, closed accounts and dated payments, credits that clear ahead, or joins and leaves.
func TestRandomBooks(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	eachHundredthSeed(t, func(t *testing.T, v Variant) {
		switch v.Seed % 3 {
		case 0:
			joinAndLeaveWithRestores(t, v, (*World).AddBookkeepers)
		case 1:
			v.Shops, v.Dated = true, true
			runLosses(t, v, (*Storm).creditFaults, (*World).AddBookkeepers)
		default:
			runLosses(t, v, (*Storm).backlogFaults, (*World).AddBookkeepers)
		}
	})
}

func TestMoneyThatIsSpentAheadOfItsEntriesIsInTransit(t *testing.T) {
	w := CalmWorld(t)
	w.Watch()
	w.AddBanks(false)
	earner := w.behind()
	spent := w.spendAhead(earner)
	w.withLedger(Far, "a day that books the spending", func(_ *replica.Replica, l *ledger.Ledger) (bool, error) {
		last := l.Days().Last()
		if last.Of(Far).UpTo.Number < spent {
			return false, nil
		}
		day, err := w.banks[Far].readDay(l, last.Day)
		w.Require(err != nil || day.Statements[earner].InTransit == 2*wage, "the earner's statement is %+v", day.Statements[earner])
		w.banks[Far].days.Read(day)
		return true, err
	})
	w.Finish()
}
