package cli

import (
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/lab"
)

func TestUpkeepWaitsOutAnElectionButNotAnOutage(t *testing.T) {
	replicas := make([]lab.Replica, 3)
	for slot := range replicas {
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
		{time.Hour, 3, 2, electionPatience + upkeepPoll},
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			voters := askVoters(t.Context(), replicas, c.needed, func(r lab.Replica) *api.Status {
				return &api.Status{HasMajority: r.Slot != 1 || time.Since(start) >= c.awayFor, Replica: &api.ReplicaStatus{Role: "follower"}}
			})
			if len(voters) != c.voters || time.Since(start) != c.waits {
				t.Errorf("%+v: got %d voters after %v", c, len(voters), time.Since(start))
			}
		})
	}
}
