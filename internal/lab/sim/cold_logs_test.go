package sim

import (
	"strings"
	"testing"

	"meridian.example/meridian/internal/base/longtest"
)

// The bank's feeds go to any replica, and the checker wants every key in them.
func TestAWipedReplicaVotesWithoutOldKeysOfBanks(t *testing.T) {
	longtest.Slow(t)
	w := coldWorldWith(t, 12, stalledFill, func(w *World) { w.AddBanks(false) })
	w.booksClosed = false // more payments follow
	leader, wiped, _ := w.Roles(Far)
	cold, hot := leader.coldFiles("banks/"), 0
	for _, f := range leader.snapshotFiles() {
		if strings.HasPrefix(f.Name, "banks/") && !f.Cold {
			hot++
		}
	}
	w.Require(len(cold) > 1 && hot == 2, "of the banks' keys, %d files are cold and %d hot", len(cold), hot)
	w.rebuild(wiped)
	w.age(Far, 3)
	w.Require(wiped.standing().Lacking > 0 && w.coldStops == 0, "it lacks %d bytes, and stopped %d times for cold data", wiped.standing().Lacking, w.coldStops)
	w.finishWhole()
}
