package policy

import (
	"math"
	"time"
)

// A group is late once it has been sent all that it needed, and has had to be topped up. An outage that nobody foresaw may
// take the top-up too, and each such loss would hold finality still for another round trip. So the oldest
// late groups are topped up again and again, until they are known to be whole or surely are (journal/bugs/K45.md).

const (
	// A top-up is repeated so many times. The repeats span the longest outage of outageMemory light times with half
	// as much again, and come at most repeatsPerDelay times in a light time.
	repeats, outageMemory, repeatsPerDelay = 4, 8, 8
	// They take at most 1/repeatShare of the link.
	repeatShare = 14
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

// repeatLate picks the oldest late group whose repeat is due. A link that keeps a rhythm needs none, since its top-ups leave
// in the light. Nor does one with room for a sheaf, which makes up for any of them.
func (p *Policy) repeatLate(groups []*Group, l *Link, now time.Duration) Choice {
	if !l.Extras || l.Rhythmic || l.Sheaf || now < p.nextRepeat || 2*l.Ahead >= l.Weave {
		return Choice{}
	}
	longest, blackoutEnd := l.recentOutages(now)
	for len(groups) > 0 && groups[len(groups)-1].Fresh { // no backlog waits for these
		groups = groups[:len(groups)-1]
	}
	for i, g := range groups {
		a := &g.attempts
		if a.toppedUpAt == 0 || a.begunAt <= blackoutEnd {
			continue
		}
		if a.owed <= 0 && a.repeats < repeats && !g.queued() && now-g.lastAt >= max(longest*3/2/repeats, l.Delay/repeatsPerDelay) {
			a.owed, a.repeats = min(a.topUp, l.Whole(g)), a.repeats+1
		}
		if shards := min(int(math.Ceil(a.owed)), l.Run); shards > 0 {
			p.nextRepeat = now + repeatShare*time.Duration(shards)*l.Shard
			return Choice{Repeat, i, shards, true}
		}
	}
	return Choice{}
}
