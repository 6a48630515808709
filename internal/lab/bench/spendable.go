package bench

import (
	"fmt"
	"sync"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/audit"
	"meridian.example/meridian/internal/lab/check"
)

const (
	// spendableSamples is how many credits are timed in a wall second, over all pairs of outposts. More
	// would add enough reads to show in the acknowledgements' latency.
	spendableSamples = 100
	// Polls thin out as a wait grows, which adds at most 1/spendablePrecision to it.
	spendablePrecision = 200
	// One timed credit in so many is read again later, to see that it has stayed spendable. Its polls read its payee's balance too.
	rereadOneIn = 4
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
	// cleared is the last credit that was found spendable.
	cleared sample
}

func (r *rig) newCreditWaits() *creditWaits {
	w := &creditWaits{rig: r}
	for range r.sites {
		w.between = append(w.between, make([]pairWaits, len(r.sites)))
	}
	return w
}

func (w *creditWaits) offer(due time.Time, r *check.Receipt) {
	s := sample{due: due, home: r.From.Home(), payee: r.To.Home(), to: r.To, number: r.Number}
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
		previous := p.cleared
		p.pending, p.cleared = p.pending[1:], s
		if more = len(p.pending) > 0; more {
			s = p.pending[0]
		}
		if p.mu.Unlock(); previous.number%rereadOneIn == 1 {
			w.watches.Go(func() { w.rig.readCredit(previous) })
		}
	}
}

// await returns true once the payee's home shows a credit as spendable, or false if the run ends first.
func (w *creditWaits) await(s sample) bool {
	r := w.rig
	for !r.readCredit(s) {
		if !r.sleep(r.probePeriod(max(finalityPoll, time.Since(s.due)/spendablePrecision))) {
			return false
		}
	}
	return true
}

// readCredit reports whether the payee's home calls a credit spendable, and shows the checker its answer. An outage shows as a wait.
func (r *rig) readCredit(s sample) bool {
	read := check.CreditRead{Clock: entry.Time(r.sites[s.payee].committed.Load()), Called: int64(time.Since(r.began))}
	if s.number%rereadOneIn == 1 { // until the entry arrives, only a balance tells whether an advice has cleared it
		if b, err := r.clients[s.payee].GetBalance(r.ctx, &api.GetBalanceRequest{Account: r.network.FormatAccount(s.to)}); err == nil {
			read.Advised = new(stampOf(b.ClearedThrough))
		}
	}
	there, err := r.clients[s.payee].GetPayment(r.ctx, &api.GetPaymentRequest{Id: r.id(s.home, s.number)})
	if err != nil && client.Reason(err) != api.ReasonNotFound {
		return false
	}
	read.ID = entry.ID{Stream: s.home, Incarnation: entry.Incarnation(r.sites[s.home].incarnation.Load()), Number: s.number}
	read.Returned, read.Spendable = int64(time.Since(r.began)), api.StateRank(there.GetState()) >= api.StateRank(api.StateSpendable)
	if read.Unknown = err != nil; read.Spendable {
		paid := audit.Fields(r.network, there.Entry)
		read.Payee, read.Amount, read.By = paid.To, paid.Amount, entry.Time(stampOf(there.Entry.SpendableBy))
		read.Stamp = stampOf(there.Entry.Stamp)
	}
	r.checker.SawCredit(read)
	return read.Spendable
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
