//go:build long

package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
)

func TestLimitPaymentsAreDatedEarlyAfterAPowerCutInTheDark(t *testing.T) {
	w := CalmWorld(t)
	w.cutFarsPower()
	truly := w.missionTime()
	early := truly.Sub(w.payLocally(Far).AcceptedAt)
	knowntest.Limit(t, early >= time.Minute, "its date is only %v early", early)
}

func TestLimitACutUplinkShowsAsUpForARoundTrip(t *testing.T) {
	w := remoteWorld(t, 2)
	w.links[uplink].Weather.Dark = true
	w.pass(wayOut * 3 / 2)
	link, _ := w.linkAtNear(uplink)
	knowntest.Limit(t, link.State == api.LinkUp, "it shows as %q", link.State)
}

func TestLimitRestoresCreateMoneyForASpentCredit(t *testing.T) {
	w := CalmWorld(t)
	w.spendALostCredit(farEarner, func() {})
	var owed entry.Amount
	for home := range entry.Outpost(len(w.Outposts)) {
		owed += w.ledgerOf(w.Leader(home)).Summary().Owed
	}
	knowntest.Limit(t, owed == poor, "covers have brought in %d for a credit of %d", owed, poor)
}
