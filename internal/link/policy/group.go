package policy

import (
	"math"
	"slices"
	"time"

	"meridian.example/meridian/internal/link/erasure"
)

// Queued is the time of a flight that has not left yet.
const Queued time.Duration = math.MaxInt64 / 2

// Flight is shards that no report has shown yet.
type Flight struct {
	Shards int
	Span
}

// Group is what a sender knows of one group.
type Group struct {
	Lacks   int // by the last report
	Flights []*Flight
	// Urgent groups share the link with the oldest, so that live entries don't wait for the backlog.
	Urgent bool
	// Fresh groups have live entries. They get Repeats, and neither laps nor extras.
	Fresh bool
	// Joined starts at 1 for a group that replaces smaller ones in a lap, and so loses what had arrived of those.
	// It is the share of a copy that is still due to make up for that.
	Joined float64

	attempts attempts
	sentFor  erasure.Loss // what its last needed shards were to make up for
	lap      int          // the last lap that added to owed
	owed     float64      // shards still to send in a lap or a repeat
	// firstAt and lastAt are when it was sent anything but extras, and extraAt is when it may have more of those.
	firstAt, lastAt, extraAt time.Duration
	calmIn                   int // the last Policy.Look in which it was fresh and wanted nothing
}

// Report takes what the group lacked once all that left before a time had landed.
func (g *Group) Report(lacks int, landed time.Duration) {
	g.Lacks = lacks
	g.Flights = slices.DeleteFunc(g.Flights, func(f *Flight) bool { return f.End < landed })
}

// Counted is how many of the shards in flight left outside some outages.
func (g *Group) Counted(dark Outages) (shards float64) {
	for _, f := range g.Flights {
		shards += float64(f.Shards) * dark.Lit(f.Span)
	}
	return shards
}

func (g *Group) queued() bool {
	return slices.ContainsFunc(g.Flights, func(f *Flight) bool { return f.End == Queued })
}

// Sent records that some shards of a choice have been queued. The caller sets the flight's Span once they have left.
func (g *Group) Sent(c Choice, l *Link, shards int, now time.Duration) *Flight {
	f := &Flight{shards, Span{Queued, Queued}}
	if g.Flights = append(g.Flights, f); c.Reason == Extra {
		g.extraAt = now + l.Delay/extrasPerDelay*time.Duration(shards)/time.Duration(max(g.Lacks, shards))
		return f
	}
	copied := g.Fresh && g.owed > 0 // by Repeats, and not for being short
	if g.sentFor = l.lossFor(g); g.Joined > 0 {
		g.Joined, shards = g.Joined-float64(shards)/l.Whole(g), 0
	}
	if g.owed, g.lastAt = max(g.owed-float64(shards), 0), now; g.firstAt == 0 {
		g.firstAt = now
	}
	if c.Reason == Repeat {
		g.attempts.owed -= float64(f.Shards)
	} else if !copied {
		g.attempt(l, f.Shards, now)
	}
	return f
}
