//go:build long

package console_test

import (
	"testing"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/rig"
)

func TestThePageShowsWhatTheLossOfABuildingWouldDo(t *testing.T) {
	n := network.Scaled(2, 1)
	n.Outposts[0].Replicas = network.InBuildings("a", "a", "b", "b")
	l, p := start(t, lab.Options{Network: n, Outposts: 2})
	p.await("#replicas", "payments go on after a takeover")
	leader := rig.Must(l.Leader(t.Context(), network.Earth1))(t) // it serves the page
	rig.Must(l.Fault(t.Context(), "kill", n.ReplicaName(network.Earth1, (leader.Slot+1)%4), ""))(t)
	p.await("#replicas", "payments stop")
}
