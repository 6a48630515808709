package bench

import (
	"context"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/radix"
	"meridian.example/meridian/internal/lab/check"
	"meridian.example/meridian/internal/lab/workload"
)

// These bound the requests in flight. An open loop needs enough at each outpost to ride out a short
// stall. A closed loop needs enough to keep all outposts busy.
const (
	singleClients      = 512
	openBatchClients   = 64
	closedBatchClients = 8
	// mostClients is for all outposts together. Each may come to have a connection to every replica of its outpost,
	// and those must fit in 20,000 open files.
	mostClients = 4096
	// Payments that share requests need no connections, so an open loop has enough senders for answers that take this long.
	joinedPatience    = time.Second / 2
	mostJoinedClients = 1 << 15
)

// traffic describes one phase of load. With neither payments nor duration, it
// lasts until it is stopped.
type traffic struct {
	rate     float64 // payments a wall second; 0 for as fast as they are answered
	batch    int
	clients  int
	payments int64
	duration time.Duration
	// shed drops a request that is turned away as overloaded, in place of retrying it.
	shed bool
	// rewrite, if set, may change each payment before it is sent, from many goroutines.
	rewrite func(*workload.Payment)
	// accepted, if set, is shown each accepted payment, from many goroutines.
	accepted func(due time.Time, r *check.Receipt)
	// timed, if set, is called as each request is answered, from many goroutines.
	timed func(home entry.Outpost, due time.Time)
	// remember, if set, keeps the answered payments. With resend, the load sends those in place of new ones.
	remember, resend *pastPayments
}

// load is traffic that is running or has run.
type load struct {
	traffic
	rig      *rig
	began    time.Time
	ended    time.Time
	sending  context.Context // ends when the load is stopped, or the run is
	end      context.CancelFunc
	workers  sync.WaitGroup
	outposts []outpostLoad
}

// outpostLoad is what a load has measured at one outpost.
type outpostLoad struct {
	mu                                sync.Mutex
	accepted, refused, repeated, shed int64
	latency, shedLatency, window      durations
	lastAnswer                        time.Time
	longestGap, recentGap             time.Duration
	// slowestCall counts from when a request was sent, and not from when it was due.
	slowestCall time.Duration
}

// site is what all loads of a run know of one outpost.
type site struct {
	requests atomic.Uint64 // numbers the generators, so that no two requests share one
	highest  atomic.Uint64 // the highest number acknowledged
	latest   atomic.Pointer[check.Receipt]
	// committed is a time that the outpost's committed clock has reached.
	committed atomic.Int64
	// incarnation is that of the ids in its answers.
	incarnation atomic.Uint64
	// With habits, all requests draw from one generator, since its runs and counts span requests.
	drawing sync.Mutex
	habits  *workload.Generator
}

// id names an entry that this run has had acknowledged.
func (r *rig) id(home entry.Outpost, n entry.Number) string {
	return r.network.FormatID(entry.ID{Stream: home, Number: n, Incarnation: entry.Incarnation(r.sites[home].incarnation.Load())})
}

func (s *site) acknowledged(r check.Receipt) {
	s.latest.Store(&r)
	s.raise(r.Number)
}

func (s *site) raise(n entry.Number) {
	for old := s.highest.Load(); uint64(n) > old && !s.highest.CompareAndSwap(old, uint64(n)); {
		old = s.highest.Load()
	}
}

func (r *rig) startLoad(t traffic) *load {
	outposts := len(r.sites)
	l := &load{traffic: t, rig: r, outposts: make([]outpostLoad, outposts)}
	for i := range l.outposts {
		l.outposts[i].latency, l.outposts[i].shedLatency = newDurations(), newDurations()
	}
	l.sending, l.end = context.WithCancel(r.ctx)
	l.began = time.Now()
	for i := range l.outposts {
		l.outposts[i].lastAnswer = l.began
	}
	newSchedule := func(payments int64) *schedule {
		s := &schedule{batch: t.batch, left: payments, due: l.began}
		if t.payments == 0 {
			s.left = math.MaxInt64
		}
		if t.duration > 0 {
			s.end = l.began.Add(t.duration)
		}
		return s
	}
	if t.rate == 0 {
		s := newSchedule(t.payments)
		s.population, s.sent = r.population, make([]float64, outposts)
		l.startWorkers(s, singleClients, closedBatchClients*outposts)
		return l
	}
	var shares float64
	var scheduled int64
	for home := range r.outposts() {
		shares += r.population.Share(home)
		s := newSchedule(int64(math.Round(shares*float64(t.payments))) - scheduled)
		scheduled += s.left
		s.home, s.rate = home, t.rate*r.population.Share(home)/float64(t.batch)
		s.arrivals = r.population.Generator(home, r.sites[home].requests.Add(1))
		l.startWorkers(s, r.openSingleClients(s.rate), openBatchClients)
	}
	return l
}

func (r *rig) singleClientsEach() int { return min(singleClients, mostClients/len(r.sites)) }

// openSingleClients is the senders for so many single payments a second. With too few, payments would queue here as
// soon as answers were slow, and that wait would grow for as long as they stayed so (journal/bugs/K37.md).
func (r *rig) openSingleClients(rate float64) int {
	if !r.options.Join {
		return r.singleClientsEach()
	}
	return max(r.singleClientsEach(), int(min(rate*joinedPatience.Seconds(), mostJoinedClients)))
}

func (l *load) startWorkers(s *schedule, forSingles, forBatches int) {
	n := l.clients
	switch {
	case n > 0:
	case l.batch == 1:
		n = forSingles
	default:
		n = forBatches
	}
	for range n {
		l.workers.Go(func() { l.rig.abortOn((&sender{load: l}).run(s)) })
	}
}

// wait returns once the load has run its course and all of it is answered.
func (l *load) wait() error {
	l.workers.Wait()
	l.ended = time.Now()
	l.end()
	return l.rig.err()
}

// stop ends the load early, and waits for the answers to what was sent.
func (l *load) stop() error {
	l.end()
	return l.wait()
}

// answered records a request that was due at some time, and was sent then or later.
func (o *outpostLoad) answered(due, sent time.Time, accepted, refused, repeated int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	now := time.Now()
	o.accepted, o.refused, o.repeated = o.accepted+int64(accepted), o.refused+int64(refused), o.repeated+int64(repeated)
	o.latency.add(now.Sub(due), accepted+refused+repeated)
	if o.window.micros != nil {
		o.window.add(now.Sub(due), 1)
	}
	o.longestGap, o.recentGap = max(o.longestGap, now.Sub(o.lastAnswer)), max(o.recentGap, now.Sub(o.lastAnswer))
	o.lastAnswer, o.slowestCall = now, max(o.slowestCall, now.Sub(sent))
}

func (o *outpostLoad) turnedAway(sent time.Time, payments int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.shed += int64(payments)
	o.shedLatency.add(time.Since(sent), payments)
}

// takeGap returns the longest time with no answer since the last call. That
// includes a silence that has not ended yet.
func (o *outpostLoad) takeGap() time.Duration {
	o.mu.Lock()
	defer o.mu.Unlock()
	gap := max(o.recentGap, time.Since(o.lastAnswer))
	o.recentGap = 0
	return gap
}

// total adds up the outposts. Call it after wait.
func (l *load) total() *outpostLoad {
	sum := &outpostLoad{latency: newDurations(), shedLatency: newDurations()}
	for i := range l.outposts {
		o := &l.outposts[i]
		sum.accepted, sum.refused = sum.accepted+o.accepted, sum.refused+o.refused
		sum.repeated, sum.shed = sum.repeated+o.repeated, sum.shed+o.shed
		sum.longestGap, sum.slowestCall = max(sum.longestGap, o.longestGap), max(sum.slowestCall, o.slowestCall)
		sum.latency.micros.Merge(o.latency.micros)
		sum.shedLatency.micros.Merge(o.shedLatency.micros)
	}
	return sum
}

// perSecond is a count over the wall time that the load took.
func (l *load) perSecond(count int64) float64 {
	return math.Round(float64(count) / l.ended.Sub(l.began).Seconds())
}

func (l *load) reportAnswers(f *Figures) {
	total := l.total()
	f.add("accepted_per_s", l.perSecond(total.accepted))
	f.add("refused", total.refused)
	f.add("sent_twice", total.repeated)
	f.add("ack_p50_ms", total.latency.ms(50))
	f.add("ack_p99_ms", total.latency.ms(99))
	f.add("ack_p999_ms", total.latency.ms(99.9))
	f.add("ack_max_ms", total.latency.ms(100))
	f.add("slowest_call_ms", milliseconds(total.slowestCall))
	f.add("longest_gap_ms", milliseconds(total.longestGap))
}

// accountNames spares the load generator from formatting an account for each payment. An outpost's
// names share one string, since collecting beside millions of strings would delay the requests that are timed.
type accountNames struct {
	population *workload.Population
	// These are by home. starts has each name's place in the text, and then the text's end.
	text   []string
	starts [][]uint32
}

func (r *rig) nameAccounts() accountNames {
	names := accountNames{population: r.population}
	for home := range r.outposts() {
		var text strings.Builder
		starts := []uint32{0}
		for _, account := range radix.Sorted(slices.Clone(r.population.Accounts(home))) {
			text.WriteString(r.network.FormatAccount(account))
			starts = append(starts, uint32(text.Len()))
		}
		names.text, names.starts = append(names.text, text.String()), append(names.starts, starts)
	}
	return names
}

func (n accountNames) of(a entry.Account) string {
	starts := n.starts[a.Home()][n.population.Index(a):]
	return n.text[a.Home()][starts[0]:starts[1]]
}
