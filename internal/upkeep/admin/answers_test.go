package admin

import (
	"strings"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/network"
)

func TestARenewalNamesAReplicaThatItsFileLacks(t *testing.T) {
	// with is the status of an outpost of three replicas and some more.
	with := func(majority bool, more ...*api.ReplicaStatus) *api.Status {
		return &api.Status{HasMajority: majority, Replicas: append([]*api.ReplicaStatus{{Number: 1}, {Number: 2}, {Number: 3}}, more...)}
	}
	n := network.Reference()
	n.Outposts[0].Replicas = make([]network.Replica, 3)
	for name, c := range map[string]struct {
		status *api.Status
		named  bool
	}{
		"an added replica":           {with(true, &api.ReplicaStatus{Number: 4}), true},
		"one that is being removed":  {with(true, &api.ReplicaStatus{Number: 4, Changing: true}), false},
		"a replica that may be late": {with(false, &api.ReplicaStatus{Number: 4}), false},
		"the listed replicas":        {with(true), false},
		"no answer":                  {nil, false},
	} {
		err := Answers{{0, c.status}}.CheckListed(n)
		if (err != nil) != c.named || c.named && !strings.Contains(err.Error(), "earth-1/4") {
			t.Errorf("%s: %v", name, err)
		}
	}
}
