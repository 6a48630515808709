package raftgroup

import (
	"slices"
	"time"
)

// nearby is the round trip under which replicas are neighbours. Waking a thread takes about as long, so nothing is gained by overlapping such trips.
const nearby = 500 * time.Microsecond

// Distance is the round trip to the nearest majority when no machine is busy. It is 0 among neighbours, and while no majority is heard.
func (g *Group) Distance() time.Duration { return time.Duration(g.distance.Load()) }

func (g *Group) measureDistance() {
	counted, trips := g.Counted(), []time.Duration{0}
	for slot := range counted.All() {
		if p := &g.peers[slot]; g.isPeer(slot) && g.isUp(slot) {
			trips, p.neighbour = append(trips, p.path.Distance()), p.path.Distance() < nearby
		}
	}
	slices.Sort(trips)
	var distance time.Duration
	if furthest := counted.Count() / 2; furthest < len(trips) && trips[furthest] >= nearby {
		distance = trips[furthest]
	}
	g.distance.Store(int64(distance))
}
