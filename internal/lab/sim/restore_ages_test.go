package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger"
)

func TestTheOutageBeforeARestoreFromPeersAgesNoPayment(t *testing.T) {
	longtest.Slow(t)
	w := CalmWorld(t)
	paid := w.payLocally(Far).AcceptedAt
	w.Converge()
	w.destroy(Far)
	w.pass(30 * time.Minute)
	w.rebuildFar(nil)
	w.Converge()
	var search ledger.Search
	l := w.ledgerOf(w.Leader(Far))
	l.Recent(&search, w.missionTime(), 10*time.Minute)
	w.Require(search.Since <= paid, "the last ten minutes of service begin %v after the last payment", search.Since.Sub(paid))
	w.Require(paid.Sub(search.Since) < 10*time.Minute, "the last ten minutes of service begin %v before the last payment", paid.Sub(search.Since))
}
