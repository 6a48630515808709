package replica

import (
	"testing"

	"meridian.example/meridian/internal/base/network"
)

func neighbourAt(address string, edition network.Edition) *network.Network {
	return &network.Network{
		Outposts: []network.Outpost{{}, {Edition: edition, Replicas: []network.Replica{{Link: address}}}},
		Links:    []network.Link{{From: 0, To: 1}},
	}
}

func TestOnlyAnAddressThatAMoveLeftBehindIsDismissed(t *testing.T) {
	for now, want := range map[*network.Network]int{neighbourAt("new:1", 5): 1, neighbourAt("old:1", 5): 0, neighbourAt("replaced:1", 0): 0} {
		if old := new(dismisser).oldWays(neighbourAt("old:1", 0), now); len(old) != want {
			t.Errorf("with the site %+v, it dismisses %v", now.Outposts[1], old)
		}
	}
}
