package policy

import (
	"math"
	"time"
)

const (
	// Extra shards are added 1/extraSteps of a group at a time. Finer steps read it more often.
	extraSteps = 10
	// Shards that left since a silence began count for 1/dubious when extras are shared out.
	dubious = 8
)

// guardedOutages are the lengths of outage that extra shards make up for first. Each costs its length once
// for every weave in flight (journal/groups.md).
var guardedOutages = [...]time.Duration{32 * time.Second, 130 * time.Second, 310 * time.Second}

// extra first makes up for any reported loss that the forecast leaves out. Next it makes every group proof against one short
// outage, and then against longer ones. The last sent go first, since a report would take longest to ask for them. After that it
// adds to the group that would have the least to spare after an outage like the last.
func (l Link) extra(groups []*Group, now time.Duration) (best Choice) {
	if best = l.shortestAsReported(groups, now); best.Reason == Extra {
		return best
	}
	for _, outage := range guardedOutages {
		for i, g := range groups {
			if now < g.nextAt || best.Reason == Extra && g.neededAt < groups[best.Group].neededAt {
				continue
			}
			if shards := l.unguarded(g, outage, now); shards > 0 {
				best = Choice{Reason: Extra, Group: i, Shards: min(shards, l.Run)}
			}
		}
		if best.Reason == Extra {
			return best
		}
	}
	outage := l.Outage
	if outage == 0 { // none is known, but what left in one burst is still less sure than what was spread
		outage, l.Unseen = guardedOutages[1], 2*l.Delay
	}
	if best = l.leastToSpare(groups, outage, now); best.Reason == Nothing {
		return l.leastToSpare(groups, 0, now)
	}
	return best
}

// shortestAsReported picks the group that is furthest short if the loss stays as reported. It may not, so
// the groups gain by turns, and none is sent all that it would then need.
func (l Link) shortestAsReported(groups []*Group, now time.Duration) (best Choice) {
	if l.Reported.Rate <= l.Loss.Rate {
		return best
	}
	l.Loss = l.Reported
	least := math.Inf(1)
	for i, g := range groups {
		if short := l.shortfall(g); short > 0 && now >= g.nextAt {
			if has := g.Counted(l.Silences) / l.need(g, enough); has < least {
				best, least = Choice{Reason: Extra, Group: i, Shards: min(short, l.step(g))}, has
			}
		}
	}
	return best
}

// step is how many extra shards a group gets at a time.
func (l Link) step(g *Group) int { return min(max(g.Lacks/extraSteps, few), l.Run) }

func (l Link) leastToSpare(groups []*Group, outage, now time.Duration) (best Choice) {
	least, unending := math.Inf(1), l.Silences
	if n := len(unending); l.Silent && n > 0 {
		unending = append(unending[:n-1:n-1], Span{unending[n-1].Start, Queued})
	}
	for i, g := range groups {
		if g.Lacks == 0 || now < g.nextAt {
			continue
		}
		exposed, ongoing := g.exposed(outage, l.Silences, now-l.Unseen, now)
		left := g.Counted(l.Silences) - exposed
		sure := min(left, g.Counted(unending))
		if spare := (sure + (left-sure)/dubious) / l.need(g, enough); spare < least && !ongoing {
			best, least = Choice{Reason: Extra, Group: i, Shards: l.step(g)}, spare
		}
	}
	return best
}

// unguarded is how many more shards a group needs to outlast one outage. It is zero while
// the same outage would take them too.
func (l Link) unguarded(g *Group, outage, now time.Duration) int {
	exposed, ongoing := g.exposed(outage, l.Silences, math.MinInt64, now)
	if left := g.Counted(l.Silences) - exposed; left < l.need(g, barely) && !ongoing {
		return int(l.need(g, enough)-left) + 1
	}
	return 0
}

// exposed is the most shards of a group that one outage of some length may have taken, among those that
// left since a time. ongoing means that the same outage would take any that left now.
func (g *Group) exposed(outage time.Duration, silences []Span, since, now time.Duration) (most float64, ongoing bool) {
	for i, first := range g.Flights {
		if outage == 0 || first.End < since {
			continue
		}
		start, shards := min(first.Start, now), 0.0
		for _, f := range g.Flights[i:] {
			left := Flight{Shards: f.Shards, Span: Span{min(f.Start, now), min(f.End, now)}}
			if left.Start > start+outage {
				break
			}
			shards += min(float64(f.Shards)-left.Counted([]Span{{start, start + outage}}), f.Counted(silences))
		}
		if shards > most {
			most, ongoing = shards, now < start+outage
		}
	}
	return most, ongoing
}
