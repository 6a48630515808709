package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger"
)

func TestKnownIssueAMovedOutpostPromisesItsOldSitesGaps(t *testing.T) {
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
	knowntest.ExpectFailure(t, promised < entry.Stamp(p.start(1)), "far has promised a gap of links that it no longer has")
}
