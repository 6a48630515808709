package bench

import (
	"slices"
	"sort"
	"sync"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/check"
)

const missionDay = 24 * time.Hour

// inflow is what has gone to Mars so far.
type inflow struct {
	at      time.Time
	bytes   uint64 // sent on the links that return, headers included
	entries uint64 // of other outposts, held at Mars
}

func (c *conjunction) inflow() (in inflow, err error) {
	in.at = time.Now()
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

// inflowEvery is the wall time between samples of the inflow: 6 mission seconds at 60x.
const inflowEvery = 100 * time.Millisecond

// watchInflow samples the inflow until the catch-up is over.
func (c *conjunction) watchInflow(over <-chan struct{}) (samples []inflow) {
	for sleepUntil(over, time.Now().Add(inflowEvery)) {
		in, err := c.inflow()
		c.abortOn(err)
		samples = append(samples, in)
	}
	return samples
}

// neededWire is the bytes a payment that were sent in time to help Mars, which had caught up at done.
// It leaves out the last light time, in which a sender fills its idle link with spare repair.
// The samples run from the channel's return until done or later.
func (c *conjunction) neededWire(samples []inflow, done time.Time) float64 {
	from := func(t time.Time) inflow {
		return samples[sort.Search(len(samples)-1, func(i int) bool { return !samples[i].at.Before(t) })]
	}
	return float64(from(done.Add(-c.lightToMars(done))).bytes-samples[0].bytes) / float64(from(done).entries-samples[0].entries)
}

// catchUp brings the links back under live traffic, which it shows to accepted.
func (c *conjunction) catchUp(accepted func(time.Time, *check.Receipt)) error {
	lane := &liveLane{rig: c.rig, at: c.mars, paths: c.paths, excess: newDurations(), spendable: newDurations()}
	before, err := c.inflow()
	if err != nil {
		return err
	}
	earlier, backlog, outflow := c.highestAcknowledged(), c.backlog(c.progressOf(c.mars)), c.unheld(c.earth, c.mars)
	sending, expected := c.guessSending(max(backlog, outflow)), c.guessCatchUp(max(backlog, outflow))
	c.enter("catch-up", "%v return with %s payments to carry to Mars; that should take about %v of mission time",
		c.returning, grouped(backlog), expected.Round(time.Minute))
	if c.Duty > 0 {
		c.slack += c.network.Wall(missionDay - c.Duty)
	}
	if c.has(Flap) {
		c.slack += c.network.Wall(c.FlapDark)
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
	weather.Go(func() { c.makeTrouble(over, returned, sending, expected) })
	var rows []string
	weather.Go(func() { rows = c.diag(over, returned, live) })
	var inflows []inflow
	weather.Go(func() { inflows = c.watchInflow(over) })
	var lit []stageTimes
	weather.Go(func() {
		if sleepUntil(over, returned.Add(c.lightToMars(returned))) {
			lit = c.readStages()
		}
	})
	var credited time.Time
	weather.Go(func() {
		var err error
		credited, err = c.payees.await(returned.Add(-c.network.Wall(creditsBefore)))
		c.abortOn(err)
	})
	end, caughtUp, err := c.awaitFinal(earlier)
	c.abortOn(err)
	after, err := c.inflow()
	c.abortOn(err)
	stages := c.readStages()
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
	if !credited.IsZero() {
		f.add("credits_s", c.network.Mission(credited.Sub(returned)).Seconds())
		f.add("credits_spent_ahead", c.payees.spent)
	}
	f.add("backlog_payments", backlog)
	f.add("wire_bytes_per_payment", wire)
	live.reportAnswers(f)
	c.reportStages(returned, lit, stages)
	c.diagEnd(rows)
	// The last samples of the live lane are still on their way, and a second path would make them look faster.
	if err := c.faults("restore", c.returning...); err != nil {
		return err
	}
	lane.report(f)
	if err := c.faults("restore", c.network.Name(c.mars)); err != nil {
		return err
	}
	if err := c.drain(); err != nil {
		return err
	}
	darkRate, _ := f.Get("dark_payments_per_s").(float64)
	spaced, packed := c.codecBytes(c.mars, c.options.Batch, darkRate/c.network.Speed)
	// The limit is only there to end the search. A floor above the catch-up would be shown.
	floor := c.floor(packed*float64(backlog), packed*float64(outflow), c.missionTime(returned), 2*took)
	f.add("catchup_floor_s", floor.Seconds())
	f.add("catchup_over_floor", float64(took)/float64(floor))
	marsDone, _ := c.growth[c.mars].reached(end) // awaitFinal saw it
	needed := c.neededWire(slices.Concat([]inflow{before}, inflows, []inflow{after}), marsDone)
	f.add("wire_over_coded", needed/packed)
	c.reportRealStamps(took, backlog, needed, spaced, packed)
	return nil
}

// unheld is how many acknowledged entries of a stream an outpost lacks.
func (r *rig) unheld(at, stream entry.Outpost) uint64 {
	last, held := r.sites[stream].highest.Load(), r.progressOf(at).held[stream]
	return max(last, held) - held
}

// reportRealStamps corrects for the speed of the dark phase, whose closely spaced stamps are cheaper
// to encode than those of two real weeks.
func (c *conjunction) reportRealStamps(took time.Duration, backlog uint64, wire, spaced, packed float64) {
	// The extra bytes would carry the same share of framing and repair as the rest did.
	extraWire := (spaced - packed) * max(1, wire/packed)
	f := &c.report.Figures
	f.add("codec_bytes_per_payment", packed)
	f.add("codec_bytes_per_payment_real_stamps", spaced)
	f.add("catchup_real_stamps_s", took.Seconds()+float64(backlog)*extraWire*8/c.rate())
}
