package clock

import (
	"math"
	"time"

	"meridian.example/meridian/internal/base/entry"
)

// From inside an outpost, a clock that has missed a long power cut looks just like one whose machines are fast. It
// keeps its own time in both cases, since a stamp can't be taken back, and says that its dates are in doubt.

// surety is what other outposts' readings have shown of a clock that its machines don't bear out.
type surety struct {
	// newest is the highest of those readings. They have kept coming since the uptime since, with the machines lag ahead of the clock.
	newest   entry.Time
	lag      time.Duration
	since    time.Duration
	watching bool
	// given says that they came for long enough to be no leftovers from before the machines and the clock parted.
	given bool
}

// Vouch takes in a reading of another outpost that has no doubt of its clock. Reach must have had it first. A clock that such
// readings keep leaving where it is must be right, whatever its machines show.
func (c *Clock) Vouch(reading entry.Time, uptime time.Duration) {
	lag, known := c.lag(uptime)
	if !known || reading <= c.surety.newest {
		return
	}
	s := &c.surety
	if !s.watching {
		s.lag, s.since, s.watching = lag, uptime, true
	}
	if s.newest = reading; uptime-s.since >= c.slack() {
		s.lag, s.given, c.kept = lag, true, true
	}
}

// lag is how far a majority's wall clocks are ahead of the clock, if that is known. A surety ends when that changes.
func (c *Clock) lag(uptime time.Duration) (_ time.Duration, known bool) {
	if c.now == 0 {
		return 0, false
	}
	c.advance(uptime)
	wall := c.NearestWall(c.now, uptime)
	if wall == 0 {
		return 0, false
	}
	lag := wall.Sub(c.now)
	if (lag - c.surety.lag).Abs() > c.slack() {
		c.surety = surety{newest: c.surety.newest}
	}
	return lag, true
}

// InDoubt reports whether the clock may be behind the true time. was says whether the outpost's last committed reading was in doubt.
//
// A clock that has run all along is in doubt only if a majority of the machines is ahead of it. One that may have
// stood still, or was in doubt before, stays so until a majority bears it out. Other outposts can vouch for either.
func (c *Clock) InDoubt(was bool, uptime time.Duration) bool {
	if c.now == 0 {
		return c.Unconfirmed(uptime)
	}
	lag, _ := c.lag(uptime)
	if c.surety.given {
		return false
	}
	return lag > c.slack() || (was || !c.kept) && !c.borneOut(uptime)
}

// borneOut reports whether a majority's wall clocks are not ahead of the clock, and a majority's are not far behind.
func (c *Clock) borneOut(uptime time.Duration) bool {
	wall := c.NearestWall(c.now, uptime)
	return wall != 0 && c.now.Sub(wall) <= Bound && c.LatestWall(uptime).Sub(c.now) <= c.slack()
}

// LatestWall is the lowest time that a majority's wall clocks have not passed, or 0 if no majority was heard lately.
func (c *Clock) LatestWall(uptime time.Duration) entry.Time {
	return c.NearestWall(math.MaxInt64, uptime)
}

// Split reports whether the machines that are heard have no majority for any one time, as when one of two is wrong.
func (c *Clock) Split(uptime time.Duration) bool {
	return c.LatestWall(uptime).Sub(c.Wall(uptime)) > c.slack()
}
