package bench

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"meridian.example/meridian/internal/base/network"
)

// Trouble is something that goes wrong in a conjunction.
type Trouble string

// The kinds of trouble. No replica is told of any.
const (
	KillSender   Trouble = "kill-sender"   // earth-1's leader dies in the catch-up
	KillReceiver Trouble = "kill-receiver" // Mars's leader dies in the catch-up
	Blackout     Trouble = "blackout"      // the channel goes dark again for a while
	Wipe         Trouble = "wipe"          // a replica loses its disk at full backlog
	Drift        Trouble = "drift"         // the channel returns with another delay
	Slow         Trouble = "slow"          // the channel returns at a fraction of its rate
	Dip          Trouble = "dip"           // its rate falls to a tenth for a while
	Lossy        Trouble = "lossy"         // it returns with heavy loss
	Deaf         Trouble = "deaf"          // only its links from Mars go dark, for a long while
	Flap         Trouble = "flap"          // the channel is lit and dark by turns
	Hiccup       Trouble = "hiccup"        // the channel goes dark for a moment
)

// Mission times of the troubles. Options can replace those that are called usual.
const (
	secondBlackout = 20 * time.Minute
	hiccupLength   = 30 * time.Second
	usualDrift     = 2 * time.Minute
	usualFlapLit   = 4 * time.Minute
	usualFlapDark  = 2 * time.Minute
	dipAt          = 10 * time.Minute
	dipLength      = 30 * time.Minute
	deafAt         = 30 * time.Minute
	deafLength     = 90 * time.Minute
)

// How much Slow and Dip divide the rate by, and the percentage that Lossy loses.
const (
	usualSlowBy, dipBy = 2, 10
	heavyLoss          = 40
)

// leaderDown is wall time.
const leaderDown = 3 * time.Second

func (c *conjunction) has(trouble Trouble) bool { return slices.Contains(c.Trouble, trouble) }

// changeChannel gives the returning links their new delay and rate. They are dark by then, so no
// replica can have measured either before the catch-up.
func (c *conjunction) changeChannel() error {
	c.slack += c.network.Wall(4 * c.TrueDelay)
	if c.has(Dip) {
		c.slack += c.network.Wall(dipLength)
	}
	if c.has(Deaf) {
		c.slack += c.network.Wall(deafLength)
	}
	for _, l := range c.channel {
		name := c.network.FormatLink(l.ID())
		if delay := c.TrueDelay; c.has(Drift) {
			if delay == 0 {
				delay = l.Delay + usualDrift
			}
			if _, err := c.fault("delay", name, delay.String()); err != nil {
				return err
			}
		}
		if c.has(Lossy) {
			if _, err := c.fault("loss", name, fmt.Sprint(heavyLoss)); err != nil {
				return err
			}
		}
	}
	if c.has(Slow) {
		// The slack so far allows for one catch-up at the file's rate.
		c.slack += c.network.Wall(time.Duration(c.SlowBy) * c.guessSending(uint64(c.payments)))
		return c.divideRate(c.SlowBy)
	}
	return nil
}

// divideRate gives the returning links a fraction of the network file's rate.
func (c *conjunction) divideRate(by int64) error {
	for i, l := range c.channel {
		if _, err := c.fault("rate", c.returning[i], fmt.Sprint(max(l.Rate/by, network.MinRate))); err != nil {
			return err
		}
	}
	return nil
}

func (c *conjunction) linkNames(links []network.Link) (names []string) {
	for _, l := range links {
		names = append(names, c.network.FormatLink(l.ID()))
	}
	return names
}

// undoTrouble puts back the links of a network that outlives the run, even after an interrupt.
func (c *conjunction) undoTrouble() {
	undo := func(action, target, value string) {
		if _, err := c.lab.Fault(context.WithoutCancel(c.ctx), action, target, value); err != nil {
			c.say("`meridian fault %s '%s' %s` is still to be done: %v", action, target, value, err)
		}
	}
	undo("restore", c.network.Name(c.mars), "")
	for i, name := range c.returning {
		if c.has(Lossy) {
			undo("loss", name, fmt.Sprint(100*c.channel[i].Loss))
		}
		if c.has(Drift) {
			undo("delay", name, "0")
		}
		if c.has(Slow) || c.has(Dip) {
			undo("rate", name, "0")
		}
	}
}

// makeTrouble disturbs a catch-up that began at start, until it is over. sending and expected are
// about how much mission time it needs to send the backlog, and in all.
func (c *conjunction) makeTrouble(over <-chan struct{}, start time.Time, sending, expected time.Duration) {
	var troubles sync.WaitGroup
	begin := func(trouble func() error) { troubles.Go(func() { c.abortOn(trouble()) }) }
	begin(func() error { return c.spreadTrouble(over, start, min(expected, missionDay)) })
	if c.Duty > 0 && c.Duty < missionDay {
		begin(func() error { return c.cycle(over, start, c.Duty, missionDay-c.Duty) })
	}
	if c.has(Flap) {
		begin(func() error { return c.cycle(over, start, c.FlapLit, c.FlapDark) })
	}
	if at := c.HiccupAt; c.has(Hiccup) {
		if at == 0 {
			at = sending / 2
		}
		begin(func() error { return c.darken(over, start.Add(c.network.Wall(at)), hiccupLength) })
	}
	if c.has(Dip) {
		begin(func() error {
			return c.during(over, start.Add(c.network.Wall(dipAt)), dipLength,
				func() error { return c.divideRate(c.SlowBy * dipBy) }, func() error { return c.divideRate(c.SlowBy) })
		})
	}
	if c.has(Deaf) {
		begin(func() error { return c.darkenLinks(over, start.Add(c.network.Wall(deafAt)), deafLength, c.outward()) })
	}
	troubles.Wait()
}

// during waits until start, and then has a fault on for some mission time.
func (c *conjunction) during(over <-chan struct{}, start time.Time, lasting time.Duration, do, undo func() error) error {
	if !sleepUntil(over, start) {
		return nil
	}
	if err := do(); err != nil {
		return err
	}
	sleepUntil(over, start.Add(c.network.Wall(lasting)))
	return undo()
}

// cycle keeps the channel lit and dark by turns.
func (c *conjunction) cycle(over <-chan struct{}, start time.Time, lit, dark time.Duration) error {
	for ; sleepUntil(over, start.Add(c.network.Wall(lit))); start = start.Add(c.network.Wall(lit + dark)) {
		if err := c.darken(over, start.Add(c.network.Wall(lit)), dark); err != nil {
			return err
		}
	}
	return nil
}

// darken waits until start, and then has the channel dark for some mission time.
func (c *conjunction) darken(over <-chan struct{}, start time.Time, lasting time.Duration) error {
	if c.OneWay {
		return c.darkenLinks(over, start, lasting, c.inward())
	}
	return c.darkenLinks(over, start, lasting, c.channel)
}

func (c *conjunction) darkenLinks(over <-chan struct{}, start time.Time, lasting time.Duration, links []network.Link) error {
	names := c.linkNames(links)
	return c.during(over, start, lasting, func() error {
		c.say("%v are dark for %v of mission time", names, lasting)
		return c.countOutages(names, 1)
	}, func() error { return c.countOutages(names, -1) })
}

// countOutages keeps each link dark until the last of any overlapping outages has ended.
func (c *conjunction) countOutages(links []string, change int) error {
	c.darkening.Lock()
	defer c.darkening.Unlock()
	for _, name := range links {
		action := "restore"
		if c.outages[name] += change; c.outages[name] > 0 {
			action = "blackout"
		}
		if err := c.faults(action, name); err != nil {
			return err
		}
	}
	return nil
}

// spreadTrouble spaces the kills and the blackout evenly over the time that the catch-up should take.
func (c *conjunction) spreadTrouble(over <-chan struct{}, start time.Time, expected time.Duration) (err error) {
	for i, trouble := range c.Trouble {
		if !sleepUntil(over, start.Add(c.network.Wall(expected)*time.Duration(i+1)/time.Duration(len(c.Trouble)+1))) {
			break
		}
		switch {
		case trouble == Blackout:
			err = c.darken(over, time.Now(), secondBlackout)
		case trouble == KillSender && c.local():
			err = c.interrupt(c.earth, "kill", "restart", leaderDown)
		case trouble == KillReceiver && c.local():
			err = c.interrupt(c.mars, "kill", "restart", leaderDown)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
