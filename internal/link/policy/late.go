package policy

import (
	"math"
	"time"
)

// A group is late once it has been sent all that it needed, and has had to be topped up. An outage that nobody foresaw may
// take the top-up too, and each such loss would hold finality still for another round trip. So the oldest
// late groups are topped up again and again, until they are known to be whole or surely are (journal/bugs/K45.md).

const (
	// A top-up is repeated at most repeatsPerDelay times in a light time.
	repeatsPerDelay = 8
	// Its repeats are also repeatSpacing times as far apart as it and the older ones take to send, and it gets none if that is over half
	// a light time. The oldest has oldestSpacing, since on a narrow link it alone takes minutes. All together take at most a fifth of the link.
	repeatSpacing, oldestSpacing = 32, 8
	// A top-up has surely arrived after sureRepeats, if they span the longest outage of outageMemory light times with half as much again.
	sureRepeats, outageMemory = 4, 8
	// If the reported loss has risen by steepRise, that is why a group fell short, and its top-up allows for it.
	steepRise = 0.05
)

// attempts is what it has taken so far to make a group whole.
type attempts struct {
	// The first attempt began at begunAt, allowed for some loss, and is over if supplied.
	begunAt  time.Duration
	loss     float64
	supplied bool
	// toppedUpAt is when the last top-up was sent, or 0. It has had some repeats, of which the last still owes some shards.
	toppedUpAt time.Duration
	topUp      float64 // its shards
	repeats    int
	owed       float64
}

// recentOutages gives the longest that may come again, and the end of the last blackout, which says nothing of the next top-up.
// A blackout outlasts a round trip. If no other outage came soon before, it need only outlast a light time, or still go on.
func (l *Link) recentOutages(now time.Duration) (longest, blackoutEnd time.Duration) {
	for i, dark := range l.Known {
		goesOn := l.Silent && i == len(l.Known)-1
		alone := i == 0 || l.Known[i-1].Start <= 0 || l.Known[i-1].End < dark.Start-outageMemory*l.Delay // the silence before a network starts is no outage
		switch blackout := dark.Length() > 2*l.Delay || alone && (goesOn || dark.Length() > l.Delay); {
		case blackout && goesOn:
			blackoutEnd = now
		case blackout:
			blackoutEnd = dark.End
		case dark.End > now-outageMemory*l.Delay:
			longest = max(longest, dark.Length())
		}
	}
	return longest, blackoutEnd
}

// attempt records shards that were needed.
func (g *Group) attempt(l *Link, shards int, now time.Duration) {
	a := &g.attempts
	longest, blackoutEnd := l.recentOutages(now)
	if a.begunAt == 0 || l.Reported.Rate > a.loss+steepRise || !l.Silent && a.begunAt <= blackoutEnd {
		*a = attempts{begunAt: now, loss: l.lossFor(g).Rate}
	}
	// Small groups that were lost whole are cut afresh, and so forget their attempts.
	if a.supplied || g.Urgent && !g.Fresh && longest > 0 {
		if now-a.toppedUpAt > l.Delay/2 { // until then the same outage is still coming to light
			a.topUp = 0
		}
		a.toppedUpAt, a.topUp, a.repeats = now, a.topUp+float64(shards), 0
	}
	a.supplied = a.supplied || g.owed < 1 && g.Counted(l.Dark) >= l.Whole(g)
}

// cameThrough is how many of a group's shards left in light before the last known outage. No report may show them yet.
func (l *Link) cameThrough(g *Group) (shards float64) {
	for _, f := range g.Flights {
		if len(l.Known.Since(f.End)) > 0 {
			shards += float64(f.Shards) * l.Known.Lit(f.Span)
		}
	}
	return shards
}

// repeatLate picks the oldest late group whose repeat is due. A link that keeps a rhythm needs none, since its top-ups leave in the light.
func (l *Link) repeatLate(groups []*Group, now time.Duration) Choice {
	if !l.Extras || l.Rhythmic || 2*l.Ahead >= l.Weave {
		return Choice{}
	}
	_, blackoutEnd := l.recentOutages(now)
	if len(groups) == 0 || groups[0].Fresh {
		return Choice{}
	}
	g := groups[0]
	a := &g.attempts
	if a.toppedUpAt == 0 || a.begunAt <= blackoutEnd || g.Lacks == 0 {
		return Choice{}
	}
	topUp := min(a.topUp, l.Whole(g))
	if a.owed <= 0 && !g.queued() && now-g.lastAt >= max(16*time.Duration(topUp*float64(l.Shard)), l.Delay/repeatsPerDelay) {
		a.owed = topUp
	}
	if a.owed > 0 {
		return Choice{Repeat, 0, min(int(math.Ceil(a.owed)), l.Run), true}
	}
	return Choice{}
}
