package members

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
)

func TestARestartWaitsUntilAReplicaCanBeSpared(t *testing.T) {
	const room = 1 << 40
	replicas := make([]lab.Replica, 3)
	for slot := range network.Slotted(replicas) {
		replicas[slot].Slot, replicas[slot].Name = slot, fmt.Sprint("mars/", slot+1)
	}
	for _, c := range []struct {
		behindFor time.Duration
		free      int64
		sick      string
		riskFor   time.Duration // for so long, its sickness is a risk to a restart
		want      string
	}{
		{0, room, "", 0, ""},
		{5 * time.Second, room, "its log writes are slow", 0, ""},
		{time.Hour, room, "", 0, "mars/3 has not caught up"},
		{0, 1000, "", 0, "mars/3 is short of disk space"},
		{0, room, "it could not start again: genesis is damaged", time.Hour, "genesis is damaged"},
		{0, room, "it doesn't hear mars/2", time.Hour, "doesn't hear mars/2"},
		{0, room, "it doesn't hear mars/2", 2 * time.Second, ""},
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			_, err := (Restart{Timeout: time.Minute}).awaitSpare(t.Context(), replicas, func(r lab.Replica) *api.Status {
				index := 1000 + uint64(time.Since(start).Milliseconds())
				s := &api.ReplicaStatus{Role: "follower", Commit: index, Applied: index, DiskFreeBytes: room}
				if r.Slot == 2 {
					if s.DiskFreeBytes, s.Sick = c.free, c.sick; time.Since(start) < c.behindFor {
						s.Commit, s.Applied = index/2, index/2
					}
					if time.Since(start) < c.riskFor {
						s.RestartRisk = c.sick
					}
				}
				return &api.Status{HasMajority: true, Replica: s}
			})
			if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) || err == nil && time.Since(start) < max(c.behindFor, c.riskFor) {
				t.Errorf("%+v: got %v after %v", c, err, time.Since(start))
			}
		})
	}
}
