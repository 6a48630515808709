package policy

import (
	"math"
	"time"
)

const (
	// In one light time, a group is sent at most extrasPerDelay times over as extras.
	extrasPerDelay = 16
	// Extras add half to a group's surplus, and at least 1/extraSteps of the group. Finer steps read it more often.
	extraSteps = 32
)

// extra adds to the group that the shortest outage could leave short. Among equals it takes the last sent, since
// a report would take longest to ask for that. Before those come any that the reported loss would leave short.
func (l *Link) extra(groups []*Group, now time.Duration) (best Choice) {
	least := math.Inf(1)
	for i, g := range groups {
		if g.Fresh || g.Lacks == 0 || now < g.extraAt {
			continue
		}
		needs := max(need(g, l.Reported, barely, true), need(g, g.sentFor, barely, true)) // shards that left for a worse link are not plenty
		surplus := g.Counted(l.Dark) - needs
		safety := surplus / needs
		if surplus > 0 {
			safety = g.endurance(surplus, l.Dark, now).Seconds()
		}
		if safety < least || safety == least && g.lastAt > groups[best.Group].lastAt {
			best, least = Choice{Reason: Extra, Group: i, Shards: min(int(max(math.Abs(surplus)/2, needs/extraSteps, few)), max(g.Lacks, few), l.Run)}, safety
		}
	}
	return best
}

// endurance is the shortest time in which more than some surplus of the group's shards left.
func (g *Group) endurance(surplus float64, dark Outages, now time.Duration) time.Duration {
	shards := func(f *Flight) float64 { return float64(f.Shards) * dark.Lit(f.Span) }
	least, first, sum := Queued, 0, 0.0
	for i, f := range g.Flights {
		own := shards(f)
		for sum += own; sum > surplus && own > 0 && first <= i; first++ {
			end := min(f.End, now) - time.Duration((sum-surplus)/own*float64(f.Length()))
			least, sum = min(least, end-min(g.Flights[first].Start, now)), sum-shards(g.Flights[first])
		}
	}
	return max(least, 0)
}
