package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger"
)

func TestAMovedOutpostPromisesNoGapOfItsOldSite(t *testing.T) {
	longtest.Slow(t)
	w := distantWorld(t, fastLink)
	now := w.missionTime()
	p := passes{now.Add(10 * time.Minute), 2}
	list := p.list()
	for i := range list {
		if list[i].Start == p.first { // the first pass leaves time for the move
			list[i].Start = now
		}
	}
	w.loadContacts(list, favorNear)
	backup := w.backUp(Far)
	w.destroy(Far)
	w.Move(Far, Near)
	w.beginRestore(Far, backup, ledger.Restore{Moved: true})
	w.awaitServing(Far)
	w.Require(w.missionTime() < p.end(0).Add(-2*notice), "the move took too long")
	w.passUntil(p.end(0))
	promised := w.ledgerOf(w.Leader(Far)).Summary().Promise.Time
	w.Require(promised < entry.Stamp(p.start(1)), "far has promised a gap of links that it no longer has")
	for home := range entry.Outpost(len(w.Outposts)) {
		links := w.ledgerOf(w.Leader(home)).Summary().Contacts.Links()
		w.Require(len(links) == 0, "outpost %d still has contacts on %v", home, links)
	}
}
