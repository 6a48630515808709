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

func TestAnOutpostThatCanSpareNoReplicaIsNotRestartedWithoutItsVault(t *testing.T) {
	for count, refused := range map[int]bool{1: true, 2: true, 3: false} {
		replicas := make([]lab.Replica, count)
		for slot := range network.Slotted(replicas) {
			replicas[slot].Slot = slot
		}
		synctest.Test(t, func(t *testing.T) {
			_, err := (Restart{}).awaitSpare(t.Context(), replicas, func(lab.Replica) *api.Status {
				return &api.Status{
					HasMajority: true, Replica: &api.ReplicaStatus{Role: "follower", DiskFreeBytes: 1 << 40},
					Outposts: []*api.OutpostStatus{{Alarms: []*api.OutpostStatus_Alarm{{Kind: "vault"}}}},
				}
			})
			if (err != nil) != refused {
				t.Errorf("with %d replicas: got %v", count, err)
			}
		})
	}
}

func TestAReplicaHasReturnedOnlyOnceANewProcessVotes(t *testing.T) {
	const restartedAfter = time.Minute
	for name, c := range map[string]struct{ before, after *api.ReplicaStatus }{
		"in a container":         {&api.ReplicaStatus{Pid: 1, RunId: "a"}, &api.ReplicaStatus{Pid: 1, RunId: "b"}},
		"upgraded there":         {&api.ReplicaStatus{Pid: 1}, &api.ReplicaStatus{Pid: 1, RunId: "b"}},
		"an older release's pid": {&api.ReplicaStatus{Pid: 70}, &api.ReplicaStatus{Pid: 71}},
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			err := awaitReturn(t.Context(), lab.Replica{}, c.before, func(lab.Replica) *api.Status {
				process := c.before
				if since := time.Since(start); since >= restartedAfter {
					process = c.after
				} else if since < 4*time.Second { // the old process is paused
					return nil
				}
				return &api.Status{HasMajority: true, Replica: &api.ReplicaStatus{Role: "follower", Applied: 1, Pid: process.Pid, RunId: process.RunId}}
			})
			if err != nil || time.Since(start) < restartedAfter {
				t.Errorf("%s: got %v after %v", name, err, time.Since(start))
			}
		})
	}
}
