// Package clock keeps an outpost's clock, as one replica sees it.
//
// Clocks affect only how long payments wait, never their order, and this one is built so that a
// bad wall clock causes little waiting. Its time is the last committed reading plus the uptime
// since. It follows the wall clocks of a majority of the replicas: by jumps that add up to at most
// Bound, and by running slow if they are up to Bound behind, or SlowBound while another outpost is
// heard. Further away than that, the wall time is ignored. It goes back only if it is outvoted: one replica's clock counts no
// further than a majority's have come.
//
// Every reading builds on the first, which is therefore checked against the genesis. If the wall
// clocks are further than Bound from the genesis, either they are wrong or the outpost is starting
// late. Readings then stay at the genesis until the clocks of other outposts settle the question.
//
// The ledger chooses stamps from these readings. journal/clocks.md has the reasoning.
//
// A Clock reads no time itself. The caller passes in its uptime, which must be
// monotonic and on the mission scale, and must serialize calls.
package clock

import (
	"math"
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

// Bound is how far the clock jumps to follow the wall time, in one step or several. Any wider gap, either way, raises an alarm.
const Bound = time.Hour

// SlowBound is how far ahead of the wall time the clock may be and still come back. It is wide because one
// outpost's leap spreads to all. Slowing for a wrong wall time costs little while other outposts are heard,
// since their readings pull the clock along. Wall clocks that are set to a wrong year lie beyond it.
const SlowBound = 30 * 24 * time.Hour

// While the clock is ahead of the wall time, it runs slower by one part in slowdown.
const slowdown = 20

// A jump is forgiven by one part in forgiveness of the time since, which is far more than an oscillator drifts.
const forgiveness = 100

// inTouchFor is how long another outpost counts as heard after its clock was last seen to move.
const inTouchFor = time.Minute

// Clock is one replica's view of the outpost's clock.
type Clock struct {
	genesis entry.Time
	// now was the time at uptime at. It is 0 until the clock is set.
	now entry.Time
	at  time.Duration

	// steady is now without its recent jumps.
	steady entry.Time
	// others is the newest reading of another outpost. Up to the uptime inTouchUntil, this one is not alone with its wall clocks.
	others       entry.Time
	inTouchUntil time.Duration

	// reached is the highest time that Reach was given, which needs no vote.
	reached entry.Time
	// excess is how far now was beyond the majority's clocks when they were last known, or 0 if it was near them.
	excess  time.Duration
	dissent dissent
	// kept says that the clock is known not to have missed any time while its machine was off.
	kept   bool
	surety surety
	// vouched is each other outpost's newest reading that was in no doubt.
	vouched [entry.MaxOutposts]entry.Time

	// size is how many replicas count towards a majority.
	size    int
	walls   []heardWall
	peers   []peer
	keepFor time.Duration
	// began is the first uptime at which it was told a time.
	began time.Duration
}

// sample is a time that was heard at some uptime.
type sample struct {
	time entry.Time
	at   time.Duration
}

// New makes the clock of a group of replicas, which forgets a replica's wall time after keepFor.
func New(genesis entry.Time, replicas int, keepFor time.Duration) *Clock {
	return &Clock{genesis: genesis.Reading(), size: replicas, walls: make([]heardWall, replicas), peers: make([]peer, replicas), keepFor: keepFor, inTouchUntil: math.MaxInt64, began: math.MaxInt64}
}

// Heard records a replica's wall time, this replica's own included.
func (c *Clock) Heard(slot network.Slot, wall entry.Time, uptime time.Duration) {
	c.walls[slot], c.began = heardWall{sample: sample{wall, uptime}}, min(c.began, uptime)
}

// HeardOthers records the newest reading that has come from any other outpost, or 0. An outpost that is alone in its network doesn't call it.
func (c *Clock) HeardOthers(reading entry.Time, uptime time.Duration) {
	if c.inTouchUntil = min(c.inTouchUntil, uptime+inTouchFor); reading > c.others {
		c.others, c.inTouchUntil = reading, uptime+inTouchFor
	}
}

// Reach moves the clock forward to t, even by more than Bound. It is for committed readings,
// and for another outpost's reading as it was sent. The genesis
// itself doesn't set a clock, because that is what an unset clock reads.
func (c *Clock) Reach(t entry.Time, uptime time.Duration) {
	if c.began = min(c.began, uptime); c.now != 0 {
		c.advance(uptime)
	} else if t == c.genesis {
		return
	}
	// Such a time vouches for a jump, unless it may only show that the leader has followed the wall clocks first.
	if t.Sub(c.steady) > Bound {
		c.steady = t
	} else if t > c.now && c.hasLeapt(c.NearestWall(c.now, uptime)) {
		c.steady = c.steady.Add(t.Sub(c.now))
	}
	c.now, c.at, c.reached = max(c.now, t), max(c.at, uptime), max(c.reached, t)
}

// Recall is Reach for a time that only this machine vouches for, as having run on while the process was down.
func (c *Clock) Recall(t entry.Time, uptime time.Duration) {
	reached := c.reached
	c.Reach(t, uptime)
	c.reached, c.kept = reached, true
}

// Set reports whether the clock runs from a committed reading.
func (c *Clock) Set() bool { return c.now != 0 }

// Unconfirmed reports whether the clock is not set, and the wall time is too far from the genesis to set it.
func (c *Clock) Unconfirmed(uptime time.Duration) bool {
	if c.now != 0 {
		return false
	}
	wall := c.Wall(uptime)
	return wall != 0 && wall.Sub(c.genesis).Abs() > Bound
}

// Confirm sets an unconfirmed clock to its wall time if a majority of the outposts, counting this
// one, have come within Bound of it. peers has a lower bound on each other outpost's clock, or 0
// if none is known.
func (c *Clock) Confirm(peers []entry.Time, uptime time.Duration) {
	wall, agreeing := c.Wall(uptime), 1
	for _, t := range peers {
		if wall > c.genesis && t >= wall.Add(-Bound) {
			agreeing++
		}
	}
	if c.Unconfirmed(uptime) && 2*agreeing > len(peers)+1 {
		c.Reach(wall, uptime)
	}
}

// Reading is the time to put in a command, or 0 if that is unknown.
func (c *Clock) Reading(uptime time.Duration) entry.Time {
	if c.Unconfirmed(uptime) {
		return c.genesis
	}
	now := c.Now(uptime)
	if c.Set() && now.Sub(c.reached) > c.slack() && !c.poll(uptime) {
		return 0 // the uptime may have jumped, which also makes every vote look old
	}
	if c.outvotedInDoubt() {
		return 0
	}
	return now
}

// Now is the time to show, and to tell other outposts. Until the clock is set it is the majority's
// wall time, or 0 if that is unknown. The clock doesn't adopt that wall time, because it may have
// leapt, and a replica that is catching up will soon get a committed reading.
func (c *Clock) Now(uptime time.Duration) entry.Time {
	if c.now == 0 {
		return c.Wall(uptime)
	}
	c.advance(uptime)
	c.poll(uptime)
	return max(c.now.Add(-c.excess), c.reached)
}

func (c *Clock) advance(uptime time.Duration) {
	elapsed, inTouch := max(uptime-c.at, 0), max(min(uptime, c.inTouchUntil)-c.at, 0)
	c.now, c.at = c.now.Add(elapsed), c.at+elapsed
	c.steady = min(c.steady.Add(elapsed+elapsed/forgiveness), c.now)
	lapsed := !c.kept
	c.catchUp(uptime)
	if lapsed { // making up for the time that its machine was off is no jump of the wall clocks
		c.steady = c.now
	}
	wall := c.NearestWall(c.now, uptime)
	switch ahead := c.now.Sub(wall); {
	case wall == 0 || c.hasLeapt(wall) || ahead > SlowBound:
	case ahead > Bound:
		c.now = max(wall, c.now.Add(-inTouch/slowdown))
	default:
		c.now = max(wall, c.now.Add(-elapsed/slowdown))
	}
	if lapsed {
		c.steady = c.now
	}
	c.kept = c.kept || c.borneOut(uptime)
}

// hasLeapt reports whether a wall time is too far ahead to follow.
func (c *Clock) hasLeapt(wall entry.Time) bool { return wall > c.now && wall.Sub(c.steady) > Bound }

// Wall is the highest wall time that a majority has reached, or 0 if no majority was heard lately.
func (c *Clock) Wall(uptime time.Duration) entry.Time { return c.NearestWall(0, uptime) }

// NearestWall is t, unless a majority's wall clocks are all on one side of it, and then the nearest of those.
// So if only two of three are heard, one that is wrong moves nothing. It is 0 if no majority was heard lately.
func (c *Clock) NearestWall(t entry.Time, uptime time.Duration) entry.Time {
	walls := c.appendWalls(make([]entry.Time, 0, 8), uptime)
	majority := c.size/2 + 1
	if len(walls) < majority {
		return 0
	}
	slices.Sort(walls)
	return min(max(t, walls[len(walls)-majority]), walls[majority-1])
}

// FastestWall is the highest wall time that was heard lately, or 0.
func (c *Clock) FastestWall(uptime time.Duration) (wall entry.Time) {
	for _, t := range c.appendWalls(make([]entry.Time, 0, 8), uptime) {
		wall = max(wall, t)
	}
	return wall
}

// WallOffset gives how far the majority's wall time is ahead of the clock, and
// whether that is beyond the bound or more than the clock will jump, which calls for an operator.
func (c *Clock) WallOffset(uptime time.Duration) (time.Duration, bool) {
	now := c.Now(uptime)
	wall := c.NearestWall(now, uptime)
	if wall == 0 {
		return 0, false
	}
	return wall.Sub(now), wall.Sub(now).Abs() > Bound || c.hasLeapt(wall) && wall.Sub(now) > c.slack()
}

// TimeToReturn is how long a clock that is so far ahead of the wall time runs slow. It reports false
// if the clock is too far ahead to come back.
func TimeToReturn(ahead time.Duration) (time.Duration, bool) {
	return ahead * slowdown, ahead <= SlowBound
}
