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
	Slow         Trouble = "slow"          // the channel returns at half its rate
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
)

// leaderDown is wall time.
const leaderDown = 3 * time.Second

func (c *conjunction) has(trouble Trouble) bool { return slices.Contains(c.Trouble, trouble) }

// changeChannel gives the returning links their new delay and rate. They are dark by then, so no
// replica can have measured either before the catch-up.
func (c *conjunction) changeChannel() error {
	c.slack += c.network.Wall(4 * c.TrueDelay)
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
		if c.has(Slow) {
			if _, err := c.fault("rate", name, fmt.Sprint(max(l.Rate/2, network.MinRate))); err != nil {
				return err
			}
		}
	}
	return nil
}

// undoTrouble puts back the links of a network that outlives the run, even after an interrupt.
func (c *conjunction) undoTrouble() {
	undo := func(action, target, value string) {
		if _, err := c.lab.Fault(context.WithoutCancel(c.ctx), action, target, value); err != nil {
			c.say("`meridian fault %s '%s' %s` is still to be done: %v", action, target, value, err)
		}
	}
	undo("restore", c.network.Name(c.mars), "")
	for _, name := range c.returning {
		if c.has(Drift) {
			undo("delay", name, "0")
		}
		if c.has(Slow) {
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
	troubles.Wait()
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
	if !sleepUntil(over, start) {
		return nil
	}
	c.say("the channel is dark for %v of mission time", lasting)
	if err := c.countOutages(1); err != nil {
		return err
	}
	sleepUntil(over, start.Add(c.network.Wall(lasting)))
	return c.countOutages(-1)
}

// countOutages keeps the channel dark until the last of any overlapping outages has ended.
func (c *conjunction) countOutages(change int) error {
	c.darkening.Lock()
	defer c.darkening.Unlock()
	if c.outages += change; c.outages > 0 {
		return c.faults("blackout", c.returning...)
	}
	return c.faults("restore", c.returning...)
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
