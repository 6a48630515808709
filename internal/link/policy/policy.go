// Package policy decides which group a link sends more shards of. It has one rule: send what is surest to be needed (R18).
//
// The receiver keeps every shard, and every shard is fresh. So a wrong guess here changes the order in
// which groups finish, and wastes only what a group gets beyond its need.
//
// The package does no I/O and reads no clock. The caller keeps the groups, oldest first. It calls Group.Sent
// for each Choice that it sends, and gives each report's news to Group.Report. journal/one-carrier.md has the measurements.
package policy

import (
	"math"
	"slices"
	"time"

	"meridian.example/meridian/internal/link/erasure"
)

const (
	// A group is sent enough to be whole at enough standard deviations of loss, and is short again
	// only below barely. The gap keeps a wavering estimate from asking for a shard at a time.
	enough, barely = 3.5, 2.5
	// A margin costs at most 1/dearest of its group, or a few shards. Where the loss is so heavy that
	// this binds, a round trip is short beside the whole catch-up. Urgent groups may have more.
	dearest, few = 50, 16
	// skew is added to a deviation, since the losses of a small group have a longer tail than the normal curve.
	skew = 0.6
)

// Link is what is believed of the link.
type Link struct {
	Outlook
	Loss, Reported erasure.Loss  // the first is a Forecast of the second
	Delay          time.Duration // the light time, or more, since it spaces the laps
	Shard          time.Duration // how long one takes to send
	Repeats        Repeats
	// Extras allows shards that are probably not needed, which pays where a round trip is long.
	Extras bool
	// Sheaf means that the link has lately had room to spare, and has given it to a sheaf.
	Sheaf bool
	Weave int // how many groups are sent at once
	Ahead int // how many queued runs were chosen with Choice.Ahead
	Run   int // the most shards in a Choice
	// WholeWeave is the shards of the largest backlog whose laps weave all groups together.
	WholeWeave int
}

// Repeats says when a fresh group is sent again, in case an outage that can't be known of yet has taken it. The gaps
// double from First up to Most. They end once the copies span For.
type Repeats struct{ First, Most, For time.Duration }

func (r Repeats) due(g *Group, now time.Duration) bool {
	spanned := g.lastAt - g.firstAt
	return spanned < r.For && now-g.lastAt >= min(r.First+spanned, r.Most)
}

// need is how many shards must be sent for a group to be whole, with a margin of some deviations.
func need(g *Group, loss erasure.Loss, deviations float64, ample bool) float64 {
	if g.Lacks == 0 {
		return 0
	}
	most := float64(g.Lacks/dearest+few) / enough
	if ample { // a round trip is long for live entries and for the last groups, so they get the deviation of any loss that comes singly
		most = max(most, math.Sqrt(float64(g.Lacks)))
	}
	return (float64(g.Lacks) + min(loss.Deviation(g.Lacks)+skew, most)*deviations) / (1 - loss.Clamp().Rate)
}

// lossFor is the loss that a group counts on. Fresh and tiny groups cost little, so they count on the worst that is known.
func (l *Link) lossFor(g *Group) erasure.Loss {
	if (g.Fresh || g.Lacks <= 2*few) && l.Reported.Rate > l.Loss.Rate {
		return l.Reported
	}
	return l.Loss
}

// need halves the margin of a group that will be sent again anyway.
func (l *Link) need(g *Group, deviations float64) float64 {
	if g.Fresh && l.Extras && g.lastAt-g.firstAt < l.Repeats.For {
		deviations /= 2
	}
	return need(g, l.lossFor(g), deviations, g.Urgent)
}

// Whole is how many shards a group needs if nothing is in flight.
func (l *Link) Whole(g *Group) float64 { return math.Ceil(l.need(g, enough)) }

// shortfall is how many more shards a group needs, if some outages took theirs.
func (l *Link) shortfall(g *Group, dark Outages) float64 {
	if counted := g.Counted(dark); counted < l.need(g, barely) || g.queued() {
		return max(math.Ceil(l.Whole(g)-counted), 0)
	}
	return 0
}

// Reason is why a group was chosen.
type Reason int

// The reasons, surest first.
const (
	Nothing Reason = iota // nothing is worth sending
	Needed                // it is short, or it is its turn in a lap, or a repeat is due
	Repeat                // finality waits for it, and its top-up may be lost too
	Extra                 // no group needs anything, and this one would outlast the shortest outage
)

// Pressing reports whether the link has no room to spare.
func (r Reason) Pressing() bool { return r == Needed || r == Repeat }

// Choice is what to send next.
type Choice struct {
	Reason Reason
	Group  int // an index into the groups
	Shards int
	Ahead  bool // it goes ahead of any older groups, for being urgent
}

// Policy is one link's memory between choices.
type Policy struct {
	Laps
	look       int
	nextRepeat time.Duration
}

// Look has the next choice weigh every fresh group again. A long link has a thousand of them, which seldom need anything.
func (p *Policy) Look() { p.look++ }

// Next chooses what to send.
func (p *Policy) Next(groups []*Group, l *Link, now time.Duration) Choice {
	if c := l.headOfLine(groups, now); c.Reason != Nothing {
		return c
	}
	if !p.Repeating() { // laps repeat every group
		if c := p.repeatLate(groups, l, now); c.Reason != Nothing {
			return c
		}
	}
	blind := l.Silent || l.Due
	// A shard that leaves in the dark counts for nothing, so a short group would be sent again and again.
	futile := l.Dark.Lit(Span{now, now}) == 0
	fresh := func(g *Group) float64 {
		if g.calmIn == p.look+1 {
			return 0
		}
		if g.owed = min(g.owed, l.Whole(g)); l.Repeats.due(g, now) && !g.queued() {
			g.owed = l.Whole(g)
		}
		dark := l.Dark
		if futile {
			dark = nil
		}
		wants := max(g.owed, l.shortfall(g, dark))
		if wants == 0 {
			g.calmIn = p.look + 1
		}
		return wants
	}
	if !blind {
		p.Interrupt()
	}
	for again := blind; again; again = p.goOn(l, now) {
		if c := weave(groups, l, fresh, p.owing(groups, l, now)); c.Reason != Nothing {
			return c
		}
	}
	lost := l.Dark
	if futile { // if that is only a forecast, it is still worth sending what is known to be lost
		lost = l.Known
	}
	if lost.Lit(Span{now, now}) == 0 || p.Repeating() {
		return Choice{}
	}
	c := weave(groups, l, fresh, func(g *Group) float64 { return l.shortfall(g, lost) })
	if c.Reason == Nothing && l.Extras && !futile {
		return l.extra(groups, now)
	}
	return c
}

// headOfLine repeats the oldest group while the link is in doubt, if it lacks little. All finality waits for it.
func (l *Link) headOfLine(groups []*Group, now time.Duration) Choice {
	if len(groups) == 0 || !l.Extras || l.Repeats.For == 0 {
		return Choice{}
	}
	if g := groups[0]; !g.Fresh && g.Lacks > 0 && g.Lacks <= 2*few && now-g.lastAt >= l.Delay/extrasPerDelay {
		return Choice{Needed, 0, min(int(l.Whole(g)), l.Run), true}
	}
	return Choice{}
}

// weave picks the oldest group that wants shards and is not being sent already. Urgent groups come first, for up to half
// of the weave, and the fresh ones before the rest. While an outage is due it picks the newest instead: finality can best spare that, and it is not wasted if no outage comes.
func weave(groups []*Group, l *Link, fresh, other func(*Group) float64) (c Choice) {
	best, order := -1, slices.All(groups)
	if l.Due {
		order = slices.Backward(groups)
	}
	for i, g := range order {
		rank, wants := 0, other
		if g.Urgent && 2*l.Ahead < l.Weave {
			rank = 2
		} else if best < 1 && !g.queued() {
			rank = 1
		}
		if g.Fresh {
			wants, rank = fresh, rank+rank/2
		}
		if rank > best {
			if shards := int(wants(g)); shards > 0 {
				best, c = rank, Choice{Needed, i, min(shards, l.Run), rank >= 2}
			}
		}
	}
	return c
}
