package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
)

func TestAPagesMarkChangesOnlyIfARestoreLosesWhatCameBefore(t *testing.T) {
	w := calmWorld(t)
	pageFrom := func(home entry.Outpost, position entry.Position) ledger.HistoryPage {
		reader, err := w.ledgerOf(w.leader(home)).History(ledger.Period{Since: ledger.Bound{Position: position}})
		w.must(err)
		page, err := reader.Packed(1000)
		w.must(err)
		return page
	}
	kept, backup := pageFrom(far, 1), w.backUp(far)
	for _, peer := range []entry.Outpost{near, third} { // far hears the others, and so goes on finalizing
		w.links[network.LinkID{From: far, To: peer}].Weather.Dark = true
	}
	w.payUnchecked(far, w.fromFar(31))
	w.await(10*time.Second, "it to be final at home", func() bool { return w.leader(far).own().FinalPosition > kept.FinalPosition })
	lost := pageFrom(far, kept.FinalPosition+1)
	w.require(lost.Count == 1 && lost.Before == kept.After && lost.After != lost.Before, "the pages don't join: %+v", lost)

	w.destroy(far)
	w.sim.Run(w.net.Wall(2 * lightTime))
	w.blackout(far, false)
	w.restore(far, backup, ledger.Restore{})
	w.await(time.Minute, "the restore", func() bool { return w.leader(far) != nil && len(w.leader(far).own().Alarms) == 0 })
	w.payUnchecked(far, w.fromFar(32))
	w.converge()
	for _, home := range []entry.Outpost{far, near} {
		now := pageFrom(home, kept.FinalPosition+1)
		w.require(now.Count == 1 && now.Before == kept.After, "what was kept has another mark at %d: %+v", home, now)
		w.require(pageFrom(home, lost.FinalPosition+1).Before != lost.After, "the entry that took the lost one's position has its mark at %d", home)
	}
}
