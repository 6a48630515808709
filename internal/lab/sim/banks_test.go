package sim

import (
	"testing"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
)

// TestRandomBanks has every kind of fault, while a bank at each outpost follows its feed, keeps its books and spends its limit.
// Every third seed has holds, closed accounts and dated payments too.
func TestRandomBanks(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	eachPeerSeed(t, func(t *testing.T, v Variant) {
		v.Banks, v.Shops, v.Dated = true, v.Seed%3 == 1, v.Seed%3 == 1
		RunStorm(t, v, []func(*Storm, *Machine) []Fault{(*Storm).roughFaults, (*Storm).diskErrors}[v.Seed%2])
	})
}

// TestRandomBanksThroughRestores loses whole outposts, so that feeds must take entries back.
func TestRandomBanksThroughRestores(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	eachPeerSeed(t, func(t *testing.T, v Variant) { runLosses(t, v, nil, func(w *World) { w.AddBanks(true) }) })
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
