package cli

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/network"
)

func TestAnAlarmNamesAReplicaThatIsCutOff(t *testing.T) {
	n := &network.Network{ID: "n", Outposts: []network.Outpost{{Name: "earth", Replicas: []network.Replica{{API: "a:1"}, {API: "a:2"}, {API: "a:3"}}}}}
	for name, c := range map[string]struct {
		silent  []int // to the caller
		unheard int   // by its peers
		want    []alarmReport
	}{
		"all are well":          {},
		"one is dead":           {silent: []int{1}, unheard: 1},
		"the caller is cut off": {silent: []int{1, 2}},
		"cut off from clients":  {silent: []int{1}, want: []alarmReport{{"slow_replica", "earth/1 is sick: its peers hear it, but it doesn't answer here: timed out"}}},
		"cut off from peers":    {unheard: 1, want: []alarmReport{{"slow_replica", "earth/1 is sick: it answers here, but the other replicas don't hear it"}}},
	} {
		answers := map[string]*replicaAnswer{}
		for self := 1; self <= 3; self++ {
			s := &api.Status{Location: &api.Location{Network: n.ID, Outpost: "earth"}, HasMajority: self != c.unheard, Outposts: []*api.OutpostStatus{{}}}
			for number, role := range []string{"follower", "follower", roleLeader} {
				if (number+1 == c.unheard) != (self == c.unheard) {
					role = roleUnreachable
				}
				s.Replicas = append(s.Replicas, &api.ReplicaStatus{Number: uint32(number + 1), Role: role})
			}
			s.Replica = s.Replicas[self-1]
			a := &replicaAnswer{status: s}
			if slices.Contains(c.silent, self) {
				a = &replicaAnswer{err: errors.New("timed out")}
			}
			answers[fmt.Sprint("a:", self)] = a
		}
		o := &newStatusReport(n, answers).Outposts[0]
		if o.alarmForSick(); !slices.Equal(o.Alarms, c.want) {
			t.Errorf("%s: the alarms are %v", name, o.Alarms)
		}
	}
}

func TestAnOldMachineDoesNotSpeakForAServingOutpost(t *testing.T) {
	n := &network.Network{ID: "n", Outposts: []network.Outpost{{Name: "mars", Replicas: []network.Replica{{API: "a:1"}, {API: "a:2"}, {API: "a:3"}}}}}
	answers := map[string]*replicaAnswer{}
	for _, self := range []*api.ReplicaStatus{{Number: 1, Role: roleLeader, Term: 2}, {Number: 2, Role: "follower", Term: 2}, {Number: 3, Role: "candidate", Term: 9}} {
		s := &api.Status{Location: &api.Location{Network: n.ID, Outpost: "mars"}, Replica: self, HasMajority: self.Number < 3, Outposts: []*api.OutpostStatus{{}}}
		if !s.HasMajority {
			s.Outposts[0].Alarms = []*api.OutpostStatus_Alarm{{Kind: "no_majority"}}
		}
		answers[fmt.Sprint("a:", self.Number)] = &replicaAnswer{status: s}
	}
	if o := newStatusReport(n, answers).Outposts[0]; o.Leader != 1 || len(o.Alarms) > 0 {
		t.Errorf("the leader is %d, with the alarms %v", o.Leader, o.Alarms)
	}
}
