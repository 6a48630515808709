package bench

import (
	"sync"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/check"
)

const (
	liveSampleEvery = 50 * time.Millisecond
	livePoll        = 15 * time.Millisecond
)

// liveLane times how long new payments take to show at their payee's outpost,
// and to be spendable there, beyond the true light times over the links that are up.
type liveLane struct {
	rig     *rig
	at      entry.Outpost
	paths   *network.Network
	watches sync.WaitGroup

	mu                sync.Mutex
	next              time.Time
	excess, spendable durations
}

func (l *liveLane) offer(due time.Time, r *check.Receipt) {
	home, number, payee := r.From.Home(), r.Number, r.To
	if r.To.Home() != l.at || home == l.at {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if due.After(l.next) {
		l.next = due.Add(liveSampleEvery)
		l.watches.Go(func() { l.watch(due, home, number) })
		l.watches.Go(func() { l.watchSpendable(due, home, number, payee) })
	}
}

func (l *liveLane) watch(due time.Time, home entry.Outpost, number entry.Number) {
	r := l.rig
	paid := r.missionTime(due)
	earliest := due.Add(r.network.Wall(r.truth.arrivals(l.paths, home, paid)[l.at].Sub(paid)))
	request := &api.GetPaymentRequest{Id: r.id(home, number)}
	l.poll(earliest, &l.excess, func() bool {
		_, err := r.clients[l.at].GetPayment(r.ctx, request)
		return err == nil
	})
}

// poll records by how much done comes true after the earliest time that it could.
func (l *liveLane) poll(earliest time.Time, excess *durations, done func() bool) {
	// Polls thin out as a payment gets late, which adds at most a tenth to its excess.
	for wait := time.Until(earliest) + livePoll; l.rig.sleep(wait); wait = max(livePoll, time.Since(earliest)/10) {
		if done() {
			l.mu.Lock()
			defer l.mu.Unlock()
			excess.add(l.rig.network.Mission(time.Since(earliest)), 1)
			return
		}
	}
}

// report waits for the payments that are still on their way.
func (l *liveLane) report(f *Figures) {
	l.watches.Wait()
	f.add("live_excess_p50_s", l.excess.seconds(50))
	f.add("live_excess_p99_s", l.excess.seconds(99))
	f.add("credits_excess_p50_s", l.spendable.seconds(50))
	f.add("credits_excess_p99_s", l.spendable.seconds(99))
}
