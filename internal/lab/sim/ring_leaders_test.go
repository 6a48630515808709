package sim

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
)

func TestTwoLeadersThatAreCutOffInAOneWayRingHandOver(t *testing.T) {
	longtest.Slow(t)
	net := SmallNetwork(3, 3, func() time.Duration { return time.Second })
	link := net.Links[0]
	net.Links = nil
	for from := range entry.Outpost(3) {
		net.Links = append(net.Links, network.Link{From: from, To: (from + 1) % 3, Delay: link.Delay, Rate: link.Rate})
	}
	w := startedWorld(t, net)
	_, stop := w.payingAt(Third)
	cut := []entry.Outpost{Near, Far}
	for _, home := range cut {
		w.Leader(home).unheard = true
	}
	w.Await(20*time.Second, "other leaders", func() bool {
		return !slices.ContainsFunc(cut, func(home entry.Outpost) bool { return w.Leader(home) == nil || w.Leader(home).unheard })
	})
	final := w.Leader(Third).Own().FinalPosition
	w.Sim.Run(4 * time.Second)
	w.Require(w.Leader(Third).Own().FinalPosition > final+20, "finality has stopped")
	stop()
	w.Heal()
	w.Finish()
}
