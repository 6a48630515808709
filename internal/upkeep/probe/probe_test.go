package probe

import (
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
)

func TestUpkeepWaitsOutAnElectionButNotAnOutage(t *testing.T) {
	replicas := make([]lab.Replica, 3)
	for slot := range network.Slotted(replicas) {
		replicas[slot].Slot = slot
	}
	for _, c := range []struct {
		awayFor        time.Duration
		needed, voters int
		waits          time.Duration
	}{
		{0, 3, 3, 0},
		{2 * time.Second, 3, 3, 2 * time.Second},
		{time.Hour, 2, 2, 0},
		{time.Hour, 3, 2, ElectionPatience + Poll},
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			voters := Voters(t.Context(), replicas, c.needed, func(r lab.Replica) *api.Status {
				return &api.Status{HasMajority: r.Slot != 1 || time.Since(start) >= c.awayFor, Replica: &api.ReplicaStatus{Role: "follower"}}
			})
			if len(voters) != c.voters || time.Since(start) != c.waits {
				t.Errorf("%+v: got %d voters after %v", c, len(voters), time.Since(start))
			}
		})
	}
}

func TestUpkeepWaitsForNoElectionIfNoReplicaAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		if Voters(t.Context(), make([]lab.Replica, 2), 2, func(lab.Replica) *api.Status { return nil }); time.Since(start) > 0 {
			t.Errorf("it waited %v", time.Since(start))
		}
	})
}
