package arriving_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

// Ceres pays a shop on Mars while Earth is dark, so nothing becomes final.
func TestChoosingFinalKeepsWhatHasClearedAndClearsNoMore(t *testing.T) {
	for steps := range 4 {
		all, shop := NewFoundedOutposts(t), Account(Mars, 1)
		mars := all[Mars]
		pay := func(amount entry.Amount) ledger.Row {
			paid := all[Ceres].Pay(Account(Ceres, 1), shop, amount)
			for _, o := range all {
				o.Tick(time.Minute)
			}
			mars.Hear(all[Ceres])
			return mars.Row(Ceres, paid.Number)
		}
		Must(t, mars.Control(ledger.Control{Credit: entry.OnArrival}))
		Converge(all)
		before := pay(30)
		Must(t, mars.Control(ledger.Control{Credit: entry.OnceFinal}))
		after := pay(500)
		mars.UntilSnapshot()
		mars.Crash()
		Want(t, "the credit from before the choice", mars.Row(Ceres, before.Number).State, ledger.StateSpendable)
		Want(t, "whether the later one waits", after.State < ledger.StateSpendable, true)
		Want(t, "what the shop can spend", mars.BalanceOf(shop).Available, OpeningBalance+30)

		news := all[Earth].Watermark()
		news.Limit = 700
		for range steps {
			mars.Commit(news.Command(mars.Writes, mars.Clock), nil)
		}
		choosesAgain := steps > 0 // before, while and after a step makes both credits final
		if choosesAgain {
			Must(t, mars.Control(ledger.Control{Credit: entry.OnArrival}))
		}
		Converge(all)
		Want(t, "what it has in the end", mars.BalanceOf(shop).Available, OpeningBalance+530)
		Want(t, "whether anything still clears", mars.Summary().Credit.Counts != nil, choosesAgain)
	}
}
