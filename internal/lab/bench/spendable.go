package bench

import (
	"fmt"
	"sync"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/lab/check"
)

const (
	// spendableSamples is how many credits are timed in a wall second, over all pairs of outposts. More
	// would add enough reads to show in the acknowledgements' latency.
	spendableSamples = 100
	// Polls thin out as a wait grows, which adds at most 1/spendablePrecision to it.
	spendablePrecision = 200
)

// creditWaits times payments from when they were due until their payees can spend them, for each pair of outposts.
type creditWaits struct {
	rig     *rig
	between [][]pairWaits // by the payer's outpost, and then the payee's
	watches sync.WaitGroup
}

// pairWaits is the credits from one outpost to another. They become spendable in about the
// order in which they were paid, so only the oldest is polled.
type pairWaits struct {
	mu      sync.Mutex
	next    time.Time
	pending []sample
	took    durations
}

func (r *rig) newCreditWaits() *creditWaits {
	w := &creditWaits{rig: r}
	for range r.sites {
		w.between = append(w.between, make([]pairWaits, len(r.sites)))
	}
	return w
}

func (w *creditWaits) offer(due time.Time, r *check.Receipt) {
	s := sample{due: due, home: r.From.Home(), payee: r.To.Home(), number: r.Number}
	if s.home == s.payee {
		return
	}
	p, outposts := &w.between[s.home][s.payee], len(w.between)
	p.mu.Lock()
	defer p.mu.Unlock()
	if due.Before(p.next) {
		return
	}
	p.next = due.Add(time.Duration(outposts*(outposts-1)) * time.Second / spendableSamples)
	if p.took.micros == nil {
		p.took = newDurations()
	}
	if p.pending = append(p.pending, s); len(p.pending) == 1 {
		w.watches.Go(func() { w.watch(p, s) })
	}
}

// watch times a pair's pending credits, from s on, until none is left.
func (w *creditWaits) watch(p *pairWaits, s sample) {
	for more := true; more && w.await(s); {
		p.mu.Lock()
		p.took.add(w.rig.network.Mission(time.Since(s.due)), 1)
		p.pending = p.pending[1:]
		if more = len(p.pending) > 0; more {
			s = p.pending[0]
		}
		p.mu.Unlock()
	}
}

// await returns true once the payee's home shows a credit as spendable, or false if the run ends first.
func (w *creditWaits) await(s sample) bool {
	r, request := w.rig, &api.GetPaymentRequest{Id: w.rig.id(s.home, s.number)}
	for {
		there, _ := r.clients[s.payee].GetPayment(r.ctx, request) // an outage shows as a wait
		if state := there.GetState(); state == api.StateSpendable || state == api.StateFinal {
			return true
		}
		if !r.sleep(r.probePeriod(max(finalityPoll, time.Since(s.due)/spendablePrecision))) {
			return false
		}
	}
}

// report waits for the credits that are still on their way.
func (w *creditWaits) report(f *Figures) {
	w.watches.Wait()
	for _, percentile := range []float64{50, 99} {
		for payer := range w.rig.outposts() {
			var row Figures
			for payee := range w.rig.outposts() {
				if took := w.between[payer][payee].took; took.micros != nil {
					row.add(w.rig.network.Name(payee), took.seconds(percentile))
				}
			}
			if row != nil {
				f.add(fmt.Sprintf("spendable_p%v_from_%s_s", percentile, w.rig.network.Name(payer)), row)
			}
		}
	}
}
