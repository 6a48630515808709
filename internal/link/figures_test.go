//go:build long

package link

import (
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/emulator"
	"meridian.example/meridian/internal/link/pace"
	"meridian.example/meridian/internal/link/stripes"
)

// The tests here run at full size, and log the figures that the journal quotes.
// Each takes minutes of one core, and holds a light time of datagrams in memory.

func TestFullRepair(t *testing.T) {
	for _, burst := range []float64{1, 20} {
		for _, loss := range []float64{0, 0.02, 0.05, 0.1} {
			t.Run(fmt.Sprintf("loss=%v,burst=%v", loss, burst), func(t *testing.T) {
				t.Parallel()
				c := conjunction{shrink: 1, loss: loss, burst: burst}
				repaired := c.run(t)
				t.Logf("parity: %v; retransmission alone: %.1f min", repaired, retransmitOnly(c).Minutes())
				if limit := time.Duration(float64(repaired.floor) * (1.15 + 2.5*loss)); repaired.took > limit {
					t.Errorf("took %v, want at most %v", repaired.took, limit)
				}
			})
		}
	}
}

// retransmitOnly is how long an ideal scheme without parity takes over the same
// link: each lost datagram is sent again, first in line, one round trip later.
// It has our headers, no live lane, and knows at once that the link is back.
func retransmitOnly(c conjunction) (took time.Duration) {
	net := shrunk(1, c.loss, c.burst)
	link, _ := net.Link(network.LinkID{From: earth1, To: mars})
	model := emulator.NewModel(link, net.Speed, c.seed)
	fresh := stripes.SizeOn(link).ShardsFor(int(fullConjunction * (1 - share(mars)) * blockBytes))
	var again []time.Duration
	for now := time.Duration(0); fresh+len(again) > 0; now += pace.FullDatagram * 8 * time.Second / time.Duration(link.Rate) {
		if fresh == 0 || len(again) > 0 && again[0] <= now {
			now, again = max(now, again[0]), again[1:]
		} else {
			fresh--
		}
		if arrivals := model.Send(nil, now, pace.FullDatagram-network.HeaderBytes); len(arrivals) > 0 {
			took = arrivals[0].At
		} else {
			again = append(again, now+2*link.Delay)
		}
	}
	return took
}

func TestFullConjunction(t *testing.T) {
	both := []entry.Outpost{earth1, ceres}
	const target = 195 * time.Minute
	for _, test := range []struct {
		name  string
		c     conjunction
		limit time.Duration
	}{
		{"plain", conjunction{}, target},
		{"other-phase", conjunction{seed: 1}, target},
		{"sender-killed", conjunction{during: killAt(earth1, 3)}, target},
		{"receiver-killed", conjunction{during: killAt(mars, 3)}, target},
		{"dark-11-min", conjunction{during: blackoutAt(3, 0.5)}, target + 11*time.Minute},
		{"dark-66-min", conjunction{during: blackoutAt(3, 3)}, target + 66*time.Minute},
		{"both-links", conjunction{returning: both}, target * 10 / 16},
		{"ceres-link-only", conjunction{returning: []entry.Outpost{ceres}}, target},
		{"out-of-mars", conjunction{outOfMars: true}, target + 24*time.Minute},
		{"out-of-mars-both-links", conjunction{outOfMars: true, returning: both}, (target + 24*time.Minute) * 10 / 16},
		{"loss-10%-unannounced", conjunction{during: worsen(0.1)}, target + 44*time.Minute},
		{"slow-10-hours-a-day", conjunction{rate: 500_000, payments: 1.5 * fullConjunction, during: tenHoursADay}, scale(27*time.Hour+31*time.Minute, 1.25)},
		{"100-million", conjunction{payments: 100e6}, 80 * time.Minute},
		{"10-million", conjunction{payments: 10e6}, 60 * time.Minute},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			test.c.shrink, test.c.loss = 1, 0.02
			o := test.c.run(t)
			if t.Log(o); o.took > test.limit {
				t.Errorf("took %v, want at most %v", o.took, test.limit)
			}
		})
	}
}

func worsen(loss float64) func(*world) {
	return func(w *world) { w.model(earth1, mars).Weather.Loss, w.model(mars, earth1).Weather.Loss = loss, loss }
}

func tenHoursADay(w *world) {
	w.after(10*time.Hour, func() { w.setDark(true, mars, earth1) })
	w.after(24*time.Hour, func() {
		w.setDark(false, mars, earth1)
		tenHoursADay(w)
	})
}

func TestFullSteady(t *testing.T) {
	for _, test := range []struct{ rate, loss, burst float64 }{
		{peakRate, 0.02, 1}, {peakRate, 0.02, 20}, {peakRate, 0.1, 1}, {peakRate, 0.3, 1}, {4000, 0.02, 1}, {16000, 0.02, 1},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, shrunk(1, test.loss, test.burst), 1, 0, Options{})
			w.rate = test.rate
			w.run(80 * time.Minute)
			w.watch()
			before := w.model(earth1, mars).Counters.Sent
			const span = 3 * time.Hour
			w.run(span)
			late, sent := w.finalityLateness(), w.model(earth1, mars).Counters.Sent
			t.Logf("p99 %v, worst at Mars %v; earth-1>mars %.1f%% used, %.1f datagrams a second; earth-1>luna %.1f", late,
				w.outposts[mars].lateness(w.outposts[mars].usable, 1), 8*float64(sent.Bytes-before.Bytes)/span.Seconds()/2e4,
				float64(sent.Datagrams-before.Datagrams)/span.Seconds(), float64(w.model(earth1, luna).Counters.Sent.Datagrams)/w.now().Seconds())
			if late > 15*time.Second {
				t.Errorf("finality is %v late", late)
			}
		})
	}
}
