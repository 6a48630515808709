package bench

import (
	"cmp"
	"context"
	"math"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/network"
)

const (
	capacityPayments = 100_000_000
	// With one outpost, and with one payment a request.
	lonePayments   = 50_000_000
	singlePayments = 3_000_000
	capacityBatch  = 4000

	overloadFactor   = 3
	overloadDuration = 10 * time.Second
	// An overload needs far more requests in flight than the outpost will queue.
	overloadBatchClients  = 256
	overloadSingleClients = 8192
)

// Capacity sends payments as fast as they are answered. With overload, it then
// offers three times the rate that it found, and drops what is turned away.
func Capacity(ctx context.Context, o Options, overload bool) (*Report, error) {
	o.Batch = min(cmp.Or(o.Batch, capacityBatch), api.MaxBatch)
	planned := func(n *network.Network) int64 {
		switch {
		case o.Payments > 0:
			return o.Payments
		case o.Batch == 1:
			return singlePayments
		case len(n.Outposts) == 1:
			return lonePayments
		}
		return capacityPayments
	}
	return run(ctx, o, scenario{name: "capacity", payments: planned, drive: func(r *rig) error {
		payments := planned(r.network)
		r.enter("load", "sending %s payments in batches of %d, as fast as they are answered", grouped(uint64(payments)), o.Batch)
		end := r.diag()
		l := r.startLoad(traffic{batch: o.Batch, clients: o.Clients, payments: payments, duration: o.Duration})
		if err := l.wait(); err != nil {
			return err
		}
		end()
		if err := r.drain(); err != nil {
			return err
		}
		// Nothing can be final everywhere until the pipe has filled, so that time is left out.
		flowing := max(time.Since(l.began)-r.network.Wall(r.longestFloor()), l.ended.Sub(l.began))
		f := &r.report.Figures
		f.add("payments_per_s", math.Round(float64(l.total().accepted)/flowing.Seconds()))
		f.add("batch", o.Batch)
		f.add("joining", o.Join)
		f.add("keys", r.options.Keys)
		l.reportAnswers(f)
		if overload {
			if err := r.overload(l.perSecond(l.total().accepted), o.Batch); err != nil {
				return err
			}
		}
		r.reportFootprint()
		return nil
	}})
}

func (r *rig) overload(peak float64, batch int) error {
	clients := overloadBatchClients
	if batch == 1 {
		clients = overloadSingleClients
	}
	r.enter("overload", "offering %s payments a second for %v", grouped(uint64(overloadFactor*peak)), overloadDuration)
	l := r.startLoad(traffic{rate: overloadFactor * peak, batch: batch, clients: max(1, clients/len(r.sites)), shed: true})
	r.sleep(overloadDuration)
	if err := l.stop(); err != nil {
		return err
	}
	total, f := l.total(), &r.report.Figures
	offered := l.perSecond(total.accepted + total.refused + total.shed)
	f.add("overload_offered_per_s", offered)
	f.add("overload_goodput_per_s", l.perSecond(total.accepted))
	f.add("overload_goodput_ratio", l.perSecond(total.accepted)/peak)
	f.add("overload_turned_away", total.shed)
	f.add("overload_turned_away_p99_ms", total.shedLatency.ms(99))
	if offered < 0.9*overloadFactor*peak {
		r.caveat("the load reached only %.1f times capacity: its clients were waiting for answers, or for a core", offered/peak)
	}
	return r.drain()
}
