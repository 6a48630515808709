package clock

import (
	"math"
	"time"

	"meridian.example/meridian/internal/base/entry"
)

// From inside an outpost, a clock that has missed a long power cut looks just like one whose machines are fast. It
// keeps its own time in both cases, since a stamp can't be taken back, and says that its dates are in doubt.

// surety is what has been shown of a clock that its machines don't bear out, since they came to be lag ahead of it.
type surety struct {
	lag time.Duration
	// given says that another outpost or an operator has vouched for the clock.
	given bool
	// runs has, by outpost, the first of the readings that have kept pace with the uptime ever since.
	runs [entry.MaxOutposts]sample
}

// Vouch takes in a reading of another outpost that has no doubt of its clock. Reach must have had it first. A clock that such
// readings keep leaving where it is must be right, whatever its machines show.
//
// Only a clock that is seen to run counts. A relay repeats old readings, a paused machine finds some in its socket, and
// each outpost that starts after a power cut may send its last one from before the cut.
func (c *Clock) Vouch(from entry.Outpost, reading entry.Time, uptime time.Duration) {
	lag, known := c.lag(uptime)
	if !known || reading <= c.vouched[from] {
		return
	}
	c.vouched[from] = reading
	first := &c.surety.runs[from]
	if first.time == 0 || reading.Sub(first.time.Add(uptime-first.at)).Abs() > c.slack()/2 {
		*first = sample{reading, uptime}
	} else if uptime-first.at >= c.slack() {
		c.surety.lag, c.surety.given, c.kept = lag, true, true
	}
}

// Accept takes an operator's word that the machines are right. A clock that has reached them is then not behind, however far ahead it is.
func (c *Clock) Accept(uptime time.Duration) {
	if lag, known := c.lag(uptime); known && lag <= c.slack() {
		c.surety.lag, c.surety.given, c.kept = lag, true, true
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
		c.surety = surety{lag: lag}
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
