// Package policy decides which group of a backlog a link sends more shards of. It has one rule: send
// what is surest to be needed (R18).
//
// The receiver keeps every shard, and every shard is fresh. So a wrong guess here changes the order in
// which groups finish, and wastes only what a group gets beyond its need.
//
// The package does no I/O and reads no clock. The caller keeps the groups, oldest first. It adds a
// Flight for each Choice that it sends, and gives each report's news to Group.Report.
package policy

import (
	"math"
	"slices"
	"sort"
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
	// Groups that lack up to tiny shards all take about as long, with their margins. So the oldest of them goes first.
	tiny = 2 * few
	// A top-up of under 1/slight of what the group lacks only follows the measured loss, and is no attempt.
	slight = 20
	// In one light time, a group is sent at most extrasPerDelay times over as extras, and a silent link
	// goes round at most lapsPerDelay times. That spreads a small backlog's copies over time.
	extrasPerDelay, lapsPerDelay = 16, 8
)

// Queued is the time of a flight that has not left yet.
const Queued time.Duration = math.MaxInt64 / 2

// Span is a stretch of sending time.
type Span struct{ Start, End time.Duration }

// Flight is shards that no report has shown yet.
type Flight struct {
	Shards int
	Span
	arrives float64 // the share that was expected to when it left, or zero if that is unknown
	ahead   bool    // as its Choice was
}

// Group is what a sender knows of one group.
type Group struct {
	Lacks   int // by the last report
	Flights []*Flight
	// Urgent groups share the link with the oldest, so that live entries don't wait for the backlog. They
	// are few, so they are sent enough for the worst that is known of the link.
	Urgent bool

	lap  int // the last lap in which owed was set
	owed int // shards still to send in that lap
	sent int // shards, ever
	// attempts counts the times that it was found short, since it was last part of a lap.
	attempts  int
	attemptAt time.Duration
	// echo is the shards to send again once an outage has had time to pass since topUp.
	echo  int
	topUp *Flight
	// neededAt is when the group was last sent anything but extras, and nextAt when it may have more of those.
	neededAt, nextAt time.Duration
}

// Report takes what the group lacked once all that left before a time had landed.
func (g *Group) Report(lacks int, landed time.Duration) {
	g.Lacks = lacks
	g.Flights = slices.DeleteFunc(g.Flights, func(f *Flight) bool { return f.End < landed })
}

// Counted is how many of the flight's shards left outside the silences.
func (f *Flight) Counted(silences []Span) float64 {
	share := 1.0
	for _, s := range silences[sort.Search(len(silences), func(i int) bool { return silences[i].End >= f.Start }):] {
		if s.Start > f.End {
			break
		}
		share -= float64(min(f.End, s.End)-max(f.Start, s.Start)+1) / float64(f.End-f.Start+1)
	}
	return max(share, 0) * float64(f.Shards)
}

// Counted is the sum over the group's flights.
func (g *Group) Counted(silences []Span) (shards float64) {
	for _, f := range g.Flights {
		shards += f.Counted(silences)
	}
	return shards
}

// queued is how many of its runs have not left yet.
func (g *Group) queued() (runs int) {
	for _, f := range g.Flights {
		if f.End == Queued {
			runs++
		}
	}
	return runs
}

// Link is what is believed of the link.
type Link struct {
	Loss, Reported erasure.Loss // the first is a Forecast of the second
	Unsettled      bool         // they may be far too low, so nothing is written off on their word
	Delay          time.Duration
	// Silences are when the link may have been dark, in order. Silent means that the last goes on.
	Silences []Span
	Silent   bool
	// Outage is how long the next outage is likely to last, or zero if none is expected.
	Outage time.Duration
	// Unseen is how long it took to hear of the last one. Any earlier than that would have shown by now.
	Unseen time.Duration
	// Extras allows shards that are probably not needed, which pays where a round trip is long.
	Extras bool
	Weave  int // how many groups are sent at once
	Run    int // the most shards in a Choice
	// WholeWeave is the shards of the largest backlog whose laps weave all groups together.
	WholeWeave int
}

// echoedAttempt is the attempt from which a top-up is sent twice, an outage apart. News is a fixed time late,
// so on a link that flaps in step with it a top-up would otherwise fall into the dark for ever. Echoing the
// third costs a link that goes dark alone a sixth of its time, and gains it little (journal/groups.md).
func (l Link) echoedAttempt() int {
	if l.Unseen > l.Delay*3/2 {
		return 4
	}
	return 3
}

// lossFor is the loss that a group counts on.
func (l Link) lossFor(g *Group) erasure.Loss {
	if g.Urgent && l.Reported.Rate > l.Loss.Rate {
		return l.Reported.Clamp()
	}
	return l.Loss.Clamp()
}

// discount shrinks the flights that left for a much worse link, so that they don't pass for plenty now.
func (l Link) discount(g *Group) {
	arrives := 1 - l.lossFor(g).Rate
	for _, f := range g.Flights {
		if !l.Unsettled && f.arrives > 0 && f.arrives < arrives/2 && f.End != Queued {
			f.Shards, f.arrives = int(float64(f.Shards)*f.arrives/arrives), arrives
		}
	}
}

// need is how many shards must be sent for a group to be whole, with a margin of some deviations.
func (l Link) need(g *Group, deviations float64) float64 {
	if g.Lacks == 0 {
		return 0
	}
	loss, most := l.lossFor(g), float64(g.Lacks/dearest+few)/enough
	if g.Urgent { // a round trip is long for live entries, so they get the deviation of any loss that comes singly
		most = max(most, math.Sqrt(float64(g.Lacks)))
	}
	margin := min(loss.Deviation(g.Lacks)+1, most) * deviations
	return (float64(g.Lacks) + margin) / (1 - loss.Rate)
}

// whole is a group's need if nothing were in flight.
func (l Link) whole(g *Group) int { return int(math.Ceil(l.need(g, enough))) }

// Need is how many shards must be sent for some groups to be whole, if nothing were in flight.
func (l Link) Need(groups []*Group) (shards int) {
	for _, g := range groups {
		shards += l.whole(g)
	}
	return shards
}

// shortfall is how many more shards a group needs, beyond those in flight.
func (l Link) shortfall(g *Group) int {
	if counted := g.Counted(l.Silences); counted < l.need(g, barely) || g.queued() > 0 {
		return max(int(math.Ceil(l.need(g, enough)-counted)), 0)
	}
	return 0
}

// Reason is why a group was chosen.
type Reason int

// The reasons, surest first.
const (
	Nothing Reason = iota // nothing is worth sending
	Short                 // it would lack shards even if all in flight landed as expected
	Echo                  // an outage like the last could have taken its last top-up, and it has waited long enough
	Lap                   // nothing is known of the link, and it is this group's turn
	Extra                 // no group is short, and this one has the least to spare
)

// Choice is what to send next.
type Choice struct {
	Reason Reason
	Group  int // an index into the groups
	Shards int
	Ahead  bool // it goes ahead of any older groups, for being urgent
}

// Policy is one link's memory of going round its backlog.
type Policy struct {
	lap      int
	lapping  bool
	firstLap int // of this silence
	nextLap  time.Duration
	// Repeats counts the laps that started the backlog over. That is the time to cut it afresh.
	Repeats int
}

// Interrupt ends the silence as far as laps go, as when the link rests between passes.
func (p *Policy) Interrupt() { p.lapping = false }

// Next chooses what to send. It changes nothing that matters unless Sent follows.
func (p *Policy) Next(groups []*Group, l Link, now time.Duration) Choice {
	for _, g := range groups {
		l.discount(g)
	}
	if !l.Silent {
		p.lapping = false
	} else if c, decided := p.goRound(groups, l, now); decided {
		return c
	}
	echo := func(g *Group) int {
		if g.echo == 0 || now-g.topUp.End < l.Outage {
			return 0
		}
		return min(g.echo, l.whole(g))
	}
	if c := weave(groups, l, Echo, true, echo); c.Reason != Nothing {
		return c
	}
	if c := weave(groups, l, Short, true, l.shortfall); c.Reason != Nothing || !l.Extras {
		return c
	}
	return l.extra(groups, now)
}

// weave picks the oldest group that wants shards and is not being sent already. Urgent groups may
// come first, the smallest of them first, for up to half of the weave. One that is sent for its age takes none of that half.
func weave(groups []*Group, l Link, why Reason, urgentFirst bool, wants func(*Group) int) (c Choice) {
	urgent := 0
	for _, g := range groups {
		for _, f := range g.Flights {
			if f.ahead && f.End == Queued {
				urgent++
			}
		}
	}
	best := -1
	for i, g := range groups {
		rank := 0
		if urgentFirst && g.Urgent && 2*urgent < l.Weave {
			rank = 2
		} else if g.queued() == 0 {
			rank = 1
		}
		if rank > best || rank == 2 && max(g.Lacks, tiny) < max(groups[c.Group].Lacks, tiny) {
			if shards := wants(g); shards > 0 {
				best, c = rank, Choice{why, i, min(shards, l.Run), rank == 2}
			}
		}
	}
	return c
}

// Sent records that some shards of a choice have been queued. The caller sets the flight's Span once
// they have left.
func (g *Group) Sent(c Choice, l Link, shards int, now time.Duration) *Flight {
	f := &Flight{shards, Span{Queued, Queued}, 1 - l.lossFor(g).Rate, c.Ahead}
	g.Flights, g.sent = append(g.Flights, f), g.sent+shards
	switch {
	case c.Reason == Extra:
		g.nextAt = now + l.Delay/extrasPerDelay*time.Duration(shards)/time.Duration(max(g.Lacks, shards))
		return f
	case c.Reason == Echo:
		g.echo = max(min(g.echo, l.whole(g))-shards, 0)
		return f
	case c.Reason == Lap:
		g.attempts = 0
	case shards >= min(g.Lacks/slight, l.Run):
		if g.attempts == 0 || now-g.attemptAt > l.Delay/2 {
			g.attempts++
		}
		g.attemptAt = now
	}
	if c.Reason == Short && l.Outage > 0 && g.attempts >= l.echoedAttempt() {
		g.echo, g.topUp = g.echo+shards, f
	}
	g.owed, g.neededAt = max(g.owed-shards, 0), now
	return f
}
