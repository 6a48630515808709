package clock

import (
	"math"
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

// One replica's clock can run ahead with every wall clock right: its uptime may jump, or it may read
// of a leap in small steps after a pause. As the leader it would take every outpost along, for good.
// So the replicas tell each other their clocks, and one that is ahead of a majority's shows theirs.

// Vote is what a replica tells the others of its clock. An earlier release tells the zero Vote.
type Vote struct {
	// Time is the clock before any outvoting, or 0 if it is not set.
	Time entry.Time
	// Lapsed says that the clock may have stood still while its machine was off.
	Lapsed bool
	// Uptime is the replica's own, and Echoes has the others', by slot.
	Uptime time.Duration
	Echoes []time.Duration
}

// peer is another replica's last Vote.
type peer struct {
	Vote
	at    time.Duration
	heard bool
}

// dissent is a spell in which every poll has outvoted the clock.
type dissent struct {
	on bool
	// since is the uptime at which it began, and last that of the latest vote.
	since, last time.Duration
}

// outvotedInDoubt reports whether the clock is outvoted only by votes that may be old. A vote counts from when it
// is read, so one that waited through a pause makes a right clock look ahead by that pause, until the next comes.
func (c *Clock) outvotedInDoubt() bool {
	return c.excess > 0 && (!c.dissent.on || c.dissent.last-c.dissent.since < c.keepFor)
}

// slack is how far clocks may differ and still agree. It allows for the delay of a heartbeat.
func (c *Clock) slack() time.Duration { return max(time.Minute, c.keepFor) }

// Vote is this replica's.
func (c *Clock) Vote(uptime time.Duration) Vote {
	if c.now != 0 {
		c.advance(uptime)
	}
	return Vote{c.now, !c.kept, uptime, c.echoes(uptime)}
}

// HeardVote records another replica's Vote.
func (c *Clock) HeardVote(slot network.Slot, v Vote, uptime time.Duration) {
	c.peers[slot] = peer{v, uptime, true}
	c.dissent.last = uptime
}

// catchUp gives a clock that has lapsed the time of one that has not, if the wall clocks agree with that.
func (c *Clock) catchUp(uptime time.Duration) {
	for _, p := range c.peers {
		age := uptime - p.at
		if c.kept || p.Lapsed || p.Time == 0 || age > c.keepFor {
			continue
		}
		t := p.Time.Add(age)
		if wall := c.NearestWall(t, uptime); wall != 0 && wall.Sub(t).Abs() <= c.slack() {
			c.now = max(c.now, t)
		}
		c.kept = c.now.Sub(t).Abs() <= c.slack()
	}
}

// poll compares the clock with the highest time that enough others have reached to make a majority.
// It reports false if too few were heard lately.
func (c *Clock) poll(uptime time.Duration) bool {
	votes := make([]entry.Time, 0, 8)
	for _, p := range c.peers {
		switch age := uptime - p.at; {
		case !p.heard || age > c.keepFor:
		case p.Lapsed: // it can't deny that as much time has passed as the wall clocks say
			votes = append(votes, max(p.Time.Add(age), c.Wall(uptime)))
		case p.Time == 0:
			votes = append(votes, math.MaxInt64)
		default:
			votes = append(votes, p.Time.Add(age))
		}
	}
	others := c.size / 2
	if others == 0 || len(votes) < others {
		c.dissent.on = false
		return others == 0
	}
	slices.Sort(votes)
	if c.excess = c.now.Sub(max(votes[len(votes)-others], c.reached)); c.excess <= c.slack() {
		c.excess = 0
	}
	if !c.dissent.on {
		c.dissent.since = uptime
	}
	c.dissent.on = c.excess > 0
	return true
}

// SetMembers says which replicas make up the outpost, and forgets what the others have said.
func (c *Clock) SetMembers(members network.SlotSet) {
	c.size = members.Count()
	for slot := range network.Slotted(c.peers) {
		if !members.Has(slot) {
			c.walls[slot], c.peers[slot] = heardWall{}, peer{}
		}
	}
}
