package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/ledger"
)

func TestTheOutageBeforeARestoreFromPeersAgesNoPayment(t *testing.T) {
	w := calmWorld(t)
	paid := w.payLocally(far).AcceptedAt
	w.converge()
	w.destroy(far)
	w.pass(30 * time.Minute)
	w.rebuildFar(nil)
	w.converge()
	var search ledger.Search
	l := w.ledgerOf(w.leader(far))
	l.Recent(&search, w.missionTime(), 10*time.Minute)
	w.require(search.Since <= paid, "the last ten minutes of service begin %v after the last payment", search.Since.Sub(paid))
	w.require(paid.Sub(search.Since) < 10*time.Minute, "the last ten minutes of service begin %v before the last payment", paid.Sub(search.Since))
}
