package bench

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/workload"
)

const (
	// burstRate is the usual load of Peak, in payments a mission second.
	burstRate = 4000
	// peakDuration gives each fault ten seconds, of which the leader is away for three.
	peakDuration = 25 * time.Second
	// peakClients have room for a second of either load, so that every payment is sent when it is due.
	peakClients = 4096
	// Latency is normal in a window whose median is within normalFactor of the median before any fault.
	latencyWindow = 250 * time.Millisecond
	normalFactor  = 2
)

// Peak kills, and later pauses, the leader of one outpost in a burst of payments, with its building if it names one.
// One account is in half of them, and clients send old payments again at the same rate.
func Peak(ctx context.Context, o Options) (*Report, error) {
	if o.Attach == "" && o.Network == nil {
		o.Outposts, o.Speed = cmp.Or(o.Outposts, 1), cmp.Or(o.Speed, 1)
	}
	o.Rate, o.Duration = cmp.Or(o.Rate, burstRate), max(cmp.Or(o.Duration, peakDuration), shortestFailover)
	payments := func(n *network.Network) int64 { return int64(o.Rate * n.Mission(o.Duration).Seconds()) }
	return run(ctx, o, scenario{name: "peak", prepare: o.checkDark, payments: payments, drive: func(r *rig) error {
		r.sleep(settleFor)
		if o.Distance > 0 {
			took, err := r.timeSync()
			if err != nil {
				return err
			}
			r.report.Figures.add("floor_ms", milliseconds(o.Distance+took))
		}
		r.abortOn(r.switchDark("blackout"))
		r.enter("load", "sending %s payments a wall second, and as many old ones again, for %v", grouped(uint64(r.wallRate())), o.Duration)
		waits, past := &waitsByTime{began: time.Now()}, newPastPayments(len(r.sites), r.options.Seed)
		t := traffic{rate: r.wallRate(), batch: cmp.Or(o.Batch, 1), duration: o.Duration, timed: waits.add}
		t.clients = cmp.Or(o.Clients, max(peakClients/len(r.sites)/t.batch, openBatchClients))
		again := t
		t.rewrite, t.remember, again.resend = r.involveBusiest, past, past
		fresh, resent := r.startLoad(t), r.startLoad(again)

		calm, turn := o.Duration/5, 2*o.Duration/5
		for i, f := range leaderFaults {
			if r.local() && r.sleep(time.Until(waits.began.Add(calm+time.Duration(i)*turn))) {
				r.abortOn(r.interruptBuilding(0, f.action, f.undo, min(leaderDown, turn/2)))
			}
		}
		if err := cmp.Or(fresh.wait(), resent.wait()); err != nil {
			return err
		}
		r.abortOn(r.switchDark("restore"))
		figures := &r.report.Figures
		figures.add("offered_per_s", r.wallRate())
		figures.add("resent_per_s", resent.perSecond(resent.total().repeated))
		fresh.reportAnswers(figures)
		before := slices.Concat(waits.between(0, calm)...)
		normal := median(before)
		figures.add("calm_p50_ms", milliseconds(normal))
		figures.add("calm_p99_ms", milliseconds(percentile(before, 99)))
		if !r.local() {
			r.caveat("no leader was stopped, as the replicas are not this machine's; ack_max_ms covers any that you stop")
			return r.drain()
		}
		for i, f := range leaderFaults {
			from := calm + time.Duration(i)*turn
			longest, recovery := disturbance(waits.between(from, from+turn), normalFactor*normal)
			figures.add(f.action+"_wait_ms", milliseconds(longest))
			figures.add(f.action+"_recovery_ms", recovery)
		}
		return r.drain()
	}})
}

// involveBusiest has the busiest account of the payer's outpost receive a quarter of the payments, and make another quarter.
func (r *rig) involveBusiest(p *workload.Payment) {
	busiest := r.accountsAt(p.From.Home())[0]
	switch choice := (uint64(p.From.Number()) + uint64(p.To.Number()) + uint64(p.Amount)) % 4; {
	case p.From == busiest || p.To == busiest:
	case choice == 0:
		p.To = busiest
	case choice == 1:
		p.From, p.Amount = busiest, 1 // it was not funded for more
	}
}

// pastPayments keeps the payments that have been answered, to be sent again.
type pastPayments struct {
	mu     sync.Mutex
	random *rand.Rand
	at     [][]request
}

// pastKept bounds the payments that are kept for each outpost. Further ones replace others at random.
const pastKept = 1 << 20

func newPastPayments(outposts int, seed uint64) *pastPayments {
	return &pastPayments{random: rand.New(rand.NewPCG(seed, 0)), at: make([][]request, outposts)}
}

func (p *pastPayments) add(home entry.Outpost, r request) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.at[home]) < pastKept {
		p.at[home] = append(p.at[home], r)
	} else {
		p.at[home][p.random.IntN(pastKept)] = r
	}
}

// draw appends n of an outpost's payments, if it has had any.
func (p *pastPayments) draw(to []request, home entry.Outpost, n int) []request {
	p.mu.Lock()
	defer p.mu.Unlock()
	for kept := p.at[home]; n > 0 && len(kept) > 0; n-- {
		to = append(to, kept[p.random.IntN(len(kept))])
	}
	return to
}

// waitsByTime keeps the waits of the first outpost's requests, by the window in which each was due.
type waitsByTime struct {
	began   time.Time
	mu      sync.Mutex
	windows [][]time.Duration
}

func (w *waitsByTime) add(home entry.Outpost, due time.Time) {
	if home != 0 {
		return
	}
	wait, window := time.Since(due), int(due.Sub(w.began)/latencyWindow)
	w.mu.Lock()
	defer w.mu.Unlock()
	for len(w.windows) <= window {
		w.windows = append(w.windows, nil)
	}
	w.windows[window] = append(w.windows[window], wait)
}

// between gives the windows of a part of the run. It begins a window early, to cover the requests that were under way.
func (w *waitsByTime) between(from, to time.Duration) [][]time.Duration {
	at := func(d time.Duration) int { return min(max(int(d/latencyWindow)-1, 0), len(w.windows)) }
	return w.windows[at(from):at(to)]
}

// disturbance gives the longest wait after a fault, and the milliseconds from the fault until every window's
// median was within limit. That is NaN if the last window's was not.
func disturbance(windows [][]time.Duration, limit time.Duration) (longest time.Duration, recovery float64) {
	for i, waits := range windows {
		for _, wait := range waits {
			longest = max(longest, wait)
		}
		if median(waits) > limit {
			if recovery = milliseconds(time.Duration(i) * latencyWindow); i == len(windows)-1 {
				recovery = math.NaN()
			}
		}
	}
	return longest, recovery
}

// median sorts waits, and gives 0 if there are none.
func median(waits []time.Duration) time.Duration { return percentile(waits, 50) }

func percentile(waits []time.Duration, percent int) time.Duration {
	if slices.Sort(waits); len(waits) == 0 {
		return 0
	}
	return waits[len(waits)*percent/100]
}
