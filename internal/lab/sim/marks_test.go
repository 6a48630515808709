package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
)

func TestAPagesMarkChangesOnlyIfARestoreLosesWhatCameBefore(t *testing.T) {
	w := CalmWorld(t)
	pageFrom := func(home entry.Outpost, position entry.Position) ledger.HistoryPage {
		reader, err := w.ledgerOf(w.Leader(home)).History(ledger.Period{Since: ledger.Bound{Position: position}})
		w.Must(err)
		page, err := reader.Packed(1000)
		w.Must(err)
		return page
	}
	kept, backup := pageFrom(Far, 1), w.backUp(Far)
	for _, peer := range []entry.Outpost{Near, Third} { // far hears the others, and so goes on finalizing
		w.links[network.LinkID{From: Far, To: peer}].Weather.Dark = true
	}
	w.payUnchecked(Far, w.fromFar(31))
	w.Await(10*time.Second, "it to be final at home", func() bool { return w.Leader(Far).Own().FinalPosition > kept.FinalPosition })
	lost := pageFrom(Far, kept.FinalPosition+1)
	w.Require(lost.Count == 1 && lost.Before == kept.After && lost.After != lost.Before, "the pages don't join: %+v", lost)

	w.destroy(Far)
	w.Sim.Run(w.Net.Wall(2 * lightTime))
	w.Blackout(Far, false)
	w.restore(Far, backup, ledger.Restore{})
	w.Await(time.Minute, "the restore", func() bool { return w.Leader(Far) != nil && len(w.Leader(Far).Own().Alarms) == 0 })
	w.payUnchecked(Far, w.fromFar(32))
	w.Converge()
	for _, home := range []entry.Outpost{Far, Near} {
		now := pageFrom(home, kept.FinalPosition+1)
		w.Require(now.Count == 1 && now.Before == kept.After, "what was kept has another mark at %d: %+v", home, now)
		w.Require(pageFrom(home, lost.FinalPosition+1).Before != lost.After, "the entry that took the lost one's position has its mark at %d", home)
	}
}
