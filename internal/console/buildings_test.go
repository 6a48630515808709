//go:build long

package console_test

import (
	"testing"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
)

func TestThePageShowsWhatTheLossOfABuildingWouldDo(t *testing.T) {
	n := network.Scaled(1, 1)
	n.Outposts[0].Replicas = network.InBuildings("a", "a", "b", "b")
	_, p := start(t, lab.Options{Network: n})
	p.await("#replicas", "payments go on after a takeover")
	p.fault("kill", "earth-1/4")
	p.await("#replicas", "payments stop")
}
