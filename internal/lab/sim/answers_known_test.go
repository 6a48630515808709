//go:build long

package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
)

func TestKnownIssuePaymentsAreDatedEarlyAfterAPowerCutInTheDark(t *testing.T) {
	w := CalmWorld(t)
	w.cutFarsPower()
	truly := w.missionTime()
	early := truly.Sub(w.payLocally(Far).AcceptedAt)
	knowntest.ExpectFailure(t, early < time.Minute, "its date is %v early", early)
}

func TestKnownIssueACutUplinkShowsAsUpForARoundTrip(t *testing.T) {
	w := remoteWorld(t, 2)
	w.links[uplink].Weather.Dark = true
	w.pass(wayOut * 3 / 2)
	link, _ := w.linkAtNear(uplink)
	knowntest.ExpectFailure(t, link.State != api.LinkUp, "it shows as %q", link.State)
}

func TestKnownIssueRestoresCreateMoneyForASpentCredit(t *testing.T) {
	w := CalmWorld(t)
	w.spendALostCredit(farEarner, func() {})
	var owed entry.Amount
	for home := range entry.Outpost(len(w.Outposts)) {
		owed += w.ledgerOf(w.Leader(home)).Summary().Owed
	}
	knowntest.ExpectFailure(t, owed == 0, "covers have brought in %d", owed)
}
