package bench

import (
	"slices"
	"sync"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/check"
)

const (
	missionDay = 24 * time.Hour
	// floorBytes is the order-0 entropy of a payment of the reference workload.
	floorBytes = 5.0
	// secondBlackout is mission time.
	secondBlackout = 20 * time.Minute
	leaderDown     = 3 * time.Second
)

// Trouble is something that goes wrong in a conjunction.
type Trouble string

// The kinds of trouble. All but Wipe come during the catch-up.
const (
	KillSender   Trouble = "kill-sender"   // earth-1's leader dies
	KillReceiver Trouble = "kill-receiver" // Mars's leader dies
	Blackout     Trouble = "blackout"      // the channel goes dark again for a while
	Wipe         Trouble = "wipe"          // a replica loses its disk at full backlog
)

// inflow is what has gone to Mars so far.
type inflow struct {
	bytes   uint64 // sent on the links that return, headers included
	entries uint64 // of other outposts, held at Mars
}

func (c *conjunction) inflow() (in inflow, err error) {
	links, err := c.lab.Links(c.ctx)
	if err != nil {
		return in, err
	}
	for i, l := range c.network.Links {
		if l.To == c.mars && slices.Contains(c.returning, links[i].Link) {
			in.bytes += links[i].Counters.Sent.Bytes - links[i].Counters.Dark.Bytes
		}
	}
	// The monitor's status may be from before a short catch-up delivered anything.
	var status *api.Status
	err = c.persist(func() (err error) {
		status, err = c.clients[c.mars].GetStatus(c.ctx, &api.GetStatusRequest{})
		return err
	})
	if err != nil {
		return in, err
	}
	for i, stream := range status.Outposts[c.mars].Streams {
		if entry.Outpost(i) != c.mars {
			in.entries += stream.Held
		}
	}
	return in, nil
}

// catchUp brings the links back under live traffic, which it shows to accepted.
func (c *conjunction) catchUp(accepted func(time.Time, *check.Receipt)) error {
	lane := &liveLane{rig: c.rig, at: c.mars, paths: c.paths, excess: newDurations()}
	before, err := c.inflow()
	if err != nil {
		return err
	}
	earlier, backlog, outflow := c.highestAcknowledged(), c.backlog(c.progressOf(c.mars)), c.unheld(c.earth, c.mars)
	floor := c.floor(backlog, outflow)
	c.enter("catch-up", "%v return with %s payments to carry to Mars; the floor is %v of mission time",
		c.returning, grouped(backlog), floor.Round(time.Minute))
	if c.Duty > 0 {
		c.slack += c.network.Wall(missionDay - c.Duty)
	}
	returned := time.Now()
	if err := c.faults("restore", c.returning...); err != nil {
		return err
	}
	live := c.startLoad(c.liveTraffic(func(due time.Time, r *check.Receipt) {
		lane.offer(due, r)
		accepted(due, r)
	}))
	over := make(chan struct{})
	var weather sync.WaitGroup
	weather.Go(func() { c.abortOn(c.cycle(over, returned)) })
	weather.Go(func() { c.abortOn(c.makeTrouble(over, c.network.Wall(min(floor, missionDay)))) })
	_, caughtUp, err := c.awaitFinal(earlier)
	c.abortOn(err)
	after, err := c.inflow()
	c.abortOn(err)
	close(over)
	err = live.stop()
	weather.Wait()
	if err != nil {
		return err
	}

	f := &c.report.Figures
	took := c.network.Mission(caughtUp.Sub(returned))
	wire := float64(after.bytes-before.bytes) / float64(after.entries-before.entries)
	f.add("catchup_s", took.Seconds())
	f.add("catchup_floor_s", floor.Seconds())
	f.add("backlog_payments", backlog)
	f.add("wire_bytes_per_payment", wire)
	live.reportAnswers(f)
	// The last samples of the live lane are still on their way, and a second path would make them look faster.
	if err := c.faults("restore", c.returning...); err != nil {
		return err
	}
	lane.report(f)
	c.lightUp()
	if err := c.drain(); err != nil {
		return err
	}
	c.reportRealStamps(took, backlog, wire)
	return nil
}

// unheld is how many acknowledged entries of a stream an outpost lacks.
func (r *rig) unheld(at, stream entry.Outpost) uint64 {
	last, held := r.sites[stream].highest.Load(), r.progressOf(at).held[stream]
	return max(last, held) - held
}

// rate is the bit/s that the returning links have towards Mars.
func (c *conjunction) rate() (bits float64) {
	for _, l := range c.paths.Links {
		if l.To == c.mars {
			bits += float64(l.Rate)
		}
	}
	return bits
}

// floor is the mission time that a catch-up would take with a perfect order-0
// codec and no loss, or that the watermarks need if that is longer.
func (c *conjunction) floor(inflow, outflow uint64) time.Duration {
	sending := time.Duration(float64(max(inflow, outflow)) * floorBytes * 8 / c.rate() * float64(time.Second))
	if c.Duty > 0 {
		sending += sending / c.Duty * (missionDay - c.Duty)
	}
	return max(sending+c.paths.LightTime(c.earth, c.mars), longestFloor(c.paths))
}

// cycle keeps the channel to its hours of each day.
func (c *conjunction) cycle(over <-chan struct{}, day time.Time) error {
	for c.Duty > 0 && c.Duty < missionDay && sleepUntil(over, day.Add(c.network.Wall(c.Duty))) {
		day = day.Add(c.network.Wall(missionDay))
		if err := c.darkUntil(over, day); err != nil {
			return err
		}
	}
	return nil
}

func (c *conjunction) darkUntil(over <-chan struct{}, end time.Time) error {
	c.say("the channel is dark for %v of mission time", c.network.Mission(time.Until(end)).Round(time.Minute))
	if err := c.faults("blackout", c.returning...); err != nil {
		return err
	}
	sleepUntil(over, end)
	return c.faults("restore", c.returning...)
}

// makeTrouble spreads the trouble evenly over the wall time that the catch-up should take.
func (c *conjunction) makeTrouble(over <-chan struct{}, expected time.Duration) (err error) {
	start := time.Now()
	for i, trouble := range c.Trouble {
		if !sleepUntil(over, start.Add(expected*time.Duration(i+1)/time.Duration(len(c.Trouble)+1))) {
			break
		}
		switch {
		case trouble == Blackout:
			err = c.darkUntil(over, time.Now().Add(c.network.Wall(secondBlackout)))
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

// reportRealStamps corrects for the speed of the dark phase, whose closely spaced stamps are cheaper
// to encode than those of two real weeks.
func (c *conjunction) reportRealStamps(took time.Duration, backlog uint64, wire float64) {
	darkRate, _ := c.report.Figures.Get("dark_payments_per_s").(float64)
	spaced, packed := c.codecBytes(c.mars, c.options.Batch, darkRate/c.network.Speed)
	// The extra bytes would carry the same share of framing and repair as the rest did.
	extraWire := (spaced - packed) * max(1, wire/packed)
	f := &c.report.Figures
	f.add("codec_bytes_per_payment", packed)
	f.add("codec_bytes_per_payment_real_stamps", spaced)
	f.add("catchup_real_stamps_s", took.Seconds()+float64(backlog)*extraWire*8/c.rate())
}
