package policy

import "time"

// A lap that weaves a whole backlog gives each group 1/lapSteps of its need at a time.
const lapSteps = 8

// goRound sends each group its need in turn, since the link may be lit and no report can say what has
// arrived. The first lap only finishes what was under way. No other begins until the silence has
// lasted a light time, as the ordinary rule does better in a short one.
func (p *Policy) goRound(groups []*Group, l Link, now time.Duration) (c Choice, decided bool) {
	if !p.lapping {
		p.lap++
		p.lapping, p.firstLap, p.nextLap = true, p.lap, now+l.Delay
	}
	// Later laps keep one order, so that no group waits longer than a lap. An urgent one goes once
	// besides, when it is new.
	unsent := func(g *Group) int {
		if !g.Urgent || p.lap == p.firstLap {
			return 0
		}
		return l.whole(g) - g.sent
	}
	if c = weave(groups, l, Short, true, unsent); c.Reason != Nothing {
		return c, true
	}
	owed := func(g *Group) int { return g.owed }
	for {
		backlog := 0
		for _, g := range groups {
			need := l.whole(g)
			if g.lap != p.lap {
				if g.lap, g.owed = p.lap, need; p.lap == p.firstLap {
					g.owed = l.shortfall(g)
				}
			}
			g.owed, backlog = min(g.owed, need), backlog+need
		}
		switch {
		case p.lap == p.firstLap:
			c = weave(groups, l, Short, true, owed)
		case backlog < l.WholeWeave:
			c = weaveAll(groups, l)
		default:
			c = weave(groups, l, Lap, false, owed)
		}
		if c.Reason != Nothing || now < p.nextLap {
			return c, c.Reason != Nothing || p.lap > p.firstLap || l.doubts(now)
		}
		p.lap, p.Repeats, p.nextLap = p.lap+1, p.Repeats+1, now+l.Delay/lapsPerDelay+1
	}
}

// doubts reports whether a shard that left now would count for nothing. The ordinary rule would then send it again and again.
func (l Link) doubts(now time.Duration) bool {
	return len(l.Silences) > 0 && l.Silences[len(l.Silences)-1].End >= now
}

// weaveAll gives every group a step of its lap in turn. It is for a backlog that will have left before any
// report can speak of it. Whenever the link is lit, and whatever it delivers, all then get the same share.
func weaveAll(groups []*Group, l Link) (c Choice) {
	most := 0.0
	for i, g := range groups {
		if need := l.whole(g); g.owed > 0 && float64(g.owed)/float64(need) > most {
			c, most = Choice{Reason: Lap, Group: i, Shards: min(g.owed, max(need/lapSteps+1, few), l.Run)}, float64(g.owed)/float64(need)
		}
	}
	return c
}
