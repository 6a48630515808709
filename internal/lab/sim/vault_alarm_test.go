package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/replica/status"
)

func TestALostMajorityIsNotBlamedOnTheVault(t *testing.T) {
	longtest.Slow(t)
	w := vaultWorld(t)
	for _, leaderStays := range []bool{true, false} {
		w.Settle(Far)
		stays, second, last := w.Roles(Far)
		if !leaderStays {
			stays, last = last, stays
		}
		second.Kill()
		last.Kill()
		w.Sim.Run(10 * time.Second)
		w.Require(stays.Alarmed(status.AlarmNoMajority) && !stays.Alarmed(status.AlarmVault), "%v has the wrong alarms", stays)
		w.Revive(Far)
	}
}
