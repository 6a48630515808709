package policy

import (
	"math"
	"time"
)

const (
	// A link goes round at most lapsPerDelay times in a light time, which spreads a small backlog's copies over time.
	lapsPerDelay = 8
	// A lap that weaves a whole backlog gives each group 1/lapSteps of its need at a time. Whenever the link is lit,
	// and whatever it delivers, all groups then get the same share.
	lapSteps = 8
)

// Laps goes round the backlog while the link seems dark, since it may be lit and no report can say what has arrived. The first
// lap only finishes what was under way. No other begins for a light time, since the ordinary rule does better in a short silence.
type Laps struct {
	// Restarts counts the laps that started the backlog over. That is the time to cut it afresh.
	Restarts int
	// Idled means that what was under way when this silence began has all been sent.
	Idled bool

	lap      int // counts up for ever
	firstLap int // of this silence, or 0 if there is none
	nextLap  time.Duration
}

// Interrupt ends the silence as far as laps go.
func (p *Laps) Interrupt() { p.firstLap, p.Idled = 0, false }

// Repeating reports whether the backlog has been started over in this silence.
func (p *Laps) Repeating() bool { return p.firstLap != 0 && p.lap > p.firstLap }

// owing gives each group its part of this lap, and returns a function for how much of that it may have now.
func (p *Laps) owing(groups []*Group, l *Link, now time.Duration) func(*Group) float64 {
	if p.firstLap == 0 {
		p.lap++
		p.firstLap, p.nextLap = p.lap, now+l.Delay
	}
	var backlog, mostOwed float64
	for _, g := range groups {
		if g.Fresh {
			continue
		}
		whole := l.perLap(g)
		if g.lap != p.lap {
			if g.lap, g.owed = p.lap, whole; !p.Repeating() {
				g.owed = l.shortfall(g, l.Known)
			} else {
				g.attempts = attempts{}
			}
		}
		if p.Repeating() {
			g.attempts.toppedUpAt = 0
		}
		if g.owed = min(g.owed, whole); g.Passed {
			g.owed, g.lap = 0, 0
		}
		backlog, mostOwed = backlog+whole, max(mostOwed, g.owed/max(whole, 1))
	}
	later := (math.Ceil(mostOwed*lapSteps) - 1) / lapSteps
	if backlog >= float64(l.WholeWeave) || later <= 0 {
		return func(g *Group) float64 { return g.owed }
	}
	return func(g *Group) float64 {
		if g.Joined > 0 {
			return math.Ceil(g.Joined * l.Whole(g))
		}
		if step := math.Ceil(g.owed - later*l.perLap(g)); step > 0 {
			return step
		}
		return 0
	}
}

// perLap is a group's part of a lap. An urgent group is small, so it is the likeliest to fall short by chance, and to be cut otherwise by another sender.
func (l *Link) perLap(g *Group) float64 {
	if g.Urgent && l.Extras && false {
		return 2 * l.Whole(g)
	}
	return l.Whole(g)
}

// goOn begins the next lap, and reports false if it is too early for that.
func (p *Laps) goOn(l *Link, now time.Duration) bool {
	if p.Idled = true; now < p.nextLap {
		return false
	}
	p.lap, p.Restarts, p.nextLap = p.lap+1, p.Restarts+1, now+l.Delay/lapsPerDelay+1
	return true
}
