package bench

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"sync"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/workload"
)

const (
	// peakCores is what 16 processes and the load need for the peak rate.
	peakCores = 12
	// How long each phase of the demo lasts, in wall time.
	demoLit = 5 * time.Second
	// demoDark follows payday. It is longer than Ceres's light time, so advices have passed the wages when the links return.
	demoDark = 26 * time.Second
	// demoDrain is the mission time that a plan leaves for the backlog.
	demoDrain = 20 * time.Minute
	// Payday and narrow links to Mars make a short blackout's backlog take minutes to drain, on any machine.
	demoWages, demoWagesRate = 1_500_000, 300_000
	demoLinkRate             = 128_000
)

// Demo drives peak load through a Mars blackout and a leader's crash, has Mars spend its
// wages during the catch-up, and checks the run. With planned, Mars announces the blackout.
// With credit on arrival, Earth and the Moon trade through it.
func Demo(ctx context.Context, o Options, planned bool) (*Report, error) {
	cores := runtime.GOMAXPROCS(0)
	reduced := o.Rate == 0 && cores < peakCores
	if reduced {
		// The replicas use about one core even when they are idle.
		o.Rate = workload.PeakRate * max(0.25, float64(cores-1)) / 2 / (peakCores - 1)
	}
	o.setDefaults()
	dark := cmp.Or(o.Duration, demoDark)
	expected := func(n *network.Network) int64 {
		return demoWages + int64(o.Rate*n.Mission(3*demoLit+dark).Seconds())
	}
	narrow := func(n *network.Network) error {
		for i := range n.Links {
			if l := &n.Links[i]; l.To == network.Mars {
				l.Rate = demoLinkRate
			}
		}
		return nil
	}
	var trading *trade
	traders := func(r *rig) (openings []network.Opening) {
		if o.Credit == entry.OnArrival {
			trading, openings = r.newTrade(network.Earth1, network.Luna)
		}
		return openings
	}
	return run(ctx, o, scenario{name: "demo", prepare: narrow, extra: traders, payments: expected, drive: func(r *rig) error {
		if reduced {
			r.caveat("with %d cores the load is %s payments a wall second; from %d cores it is the peak of %s",
				cores, grouped(uint64(r.wallRate())), peakCores, grouped(uint64(workload.PeakRate*r.network.Speed)))
		}
		r.enter("load", "sending %s payments a wall second, one a request", grouped(uint64(r.wallRate())))
		samples := newSampler(expected(r.network))
		everyday, earners := traffic{rate: r.wallRate(), batch: 1, accepted: samples.offer}, r.newPayees(network.Mars)
		began, err := r.demoPayday(r.startLoad(everyday), earners, dark, planned)
		if err != nil {
			return err
		}
		// Payday's batches would swamp the figures of everyday payments, so those are timed from here.
		paid, l := time.Now(), r.startLoad(everyday)
		var trades sync.WaitGroup
		if trading != nil {
			trades.Go(func() { r.abortOn(trading.run(paid.Add(dark))) })
		}
		returned, err := r.demoBlackout(l, dark)
		r.abortOn(err)
		if trades.Wait(); trading != nil {
			r.report.Figures.add("trades", trading.turns)
			r.report.Figures.add("trade_p50_s", trading.took.seconds(50))
		}
		r.report.Figures.add("dark_s", r.network.Mission(returned.Sub(began)).Seconds())
		earlier := r.highestAcknowledged()
		r.sleep(demoLit)
		if err := l.stop(); err != nil {
			return err
		}
		l.reportAnswers(&r.report.Figures)
		if _, err := earners.await(paid); err != nil {
			return err
		}
		if earners.spent > 0 {
			r.report.Figures.add("spent_ahead_s", r.network.Mission(earners.firstSpent.Sub(returned)).Seconds())
		}
		if err := r.drain(); err != nil {
			return err
		}
		_, caughtUp, err := r.awaitFinal(earlier)
		if err != nil {
			return err
		}
		times, err := r.timeFinality(samples.samples)
		if err != nil {
			return err
		}
		r.report.Figures.add("earth_floor_s", r.network.FinalityFloor(network.Earth1, network.Earth1).Seconds())
		r.report.Figures.add("earth_final_p99_s", times.between[network.Earth1][network.Earth1].seconds(99))
		r.report.Figures.add("catchup_s", r.network.Mission(caughtUp.Sub(returned)).Seconds())
		return nil
	}})
}

// demoPayday darkens Mars, ends the load and pays the wages. It returns when the blackout began.
func (r *rig) demoPayday(l *load, earners *payees, dark time.Duration, planned bool) (began time.Time, err error) {
	effect := "It still takes payments, but once its last word has arrived, nothing more becomes final"
	if planned {
		effect = "It still takes payments, and the others keep finalizing theirs"
		err = r.planConjunction(network.Mars, demoWages/demoWagesRate*time.Second+dark, demoDrain)
	} else {
		r.sleep(demoLit)
	}
	if err == nil {
		err = r.faults("blackout", r.network.Name(network.Mars))
	}
	if err = errors.Join(err, l.stop()); err != nil {
		return began, err
	}
	began = time.Now()
	r.enter("dark", "Mars goes dark. %s", effect)
	r.say("it is payday: %s payments, in batches", grouped(demoWages))
	return began, r.startLoad(traffic{rate: demoWagesRate, batch: capacityBatch, payments: demoWages, accepted: earners.offer}).wait()
}

// demoBlackout crashes a leader during the rest of the blackout, and returns when Mars's links came back.
func (r *rig) demoBlackout(l *load, dark time.Duration) (returned time.Time, err error) {
	end := time.Now().Add(dark)
	r.sleep(dark / 4)
	l.outposts[network.Earth1].takeGap()
	if err := r.interrupt(network.Earth1, "kill", "restart", dark/4); err != nil {
		return returned, err
	}
	gap := l.outposts[network.Earth1].takeGap()
	r.report.Figures.add("kill_gap_ms", milliseconds(gap))
	r.say("earth-1 was silent for %v, and its old leader is back as a follower", gap.Round(time.Millisecond))
	r.sleep(time.Until(end))
	r.enter("catch-up", "Mars's links return, at %d kbit/s. Light takes %v of mission time to get there", demoLinkRate/1000, r.network.LightTime(network.Earth1, network.Mars))
	return time.Now(), r.faults("restore", r.network.Name(network.Mars))
}
