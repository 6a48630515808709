// Package pace seals datagrams and sends them within each link's rate, sharing that between the lanes.
package pace

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/link/frame"
	"meridian.example/meridian/internal/link/policy"
	"meridian.example/meridian/internal/link/stripes"
)

const (
	// FullDatagram is the bytes of the largest datagram on the wire.
	FullDatagram = frame.MaxShard + frame.Overhead + network.HeaderBytes
	// Headroom is the share of a link's rate that is used. The rest keeps the link's queue
	// draining even if our clock runs slightly fast.
	Headroom = 0.998
	// paceStep is the shortest sleep between sends. Timers fire late, so the pacer catches up on
	// lost time, but by at most maxCatch, which a link's short queue can absorb. Both are wall
	// time.
	paceStep = 2 * time.Millisecond
	maxCatch = 40 * time.Millisecond
	// LiveShare is the live lane's bytes for each of the backlog's, when both
	// have more than they can send.
	LiveShare = 2
)

// Config is what a Pacer needs.
type Config struct {
	Runtime loop.Runtime
	Network *network.Network
	// Send returns a datagram's size on the wire. Flush, if set, follows each run of them.
	Send    func(network.LinkID, network.Destination, []byte) int
	Flush   func()
	Control loop.Loop // where Job.Sent runs
	Stopped *atomic.Bool
}

// Pacer feeds every outbound link at just under its rate. It has no bound of its own, so callers
// must limit how many stripes they queue.
type Pacer struct {
	config   Config
	loop     loop.Loop
	outbound atomic.Pointer[[]*Link]
	alarm    time.Duration // when a timer will fire, if that is in the future
}

// New starts a Pacer on a loop of its own.
func New(c Config) *Pacer { return &Pacer{config: c, loop: c.Runtime.NewLoop("link-pace")} }

func (p *Pacer) now() time.Duration { return p.config.Network.Mission(p.config.Runtime.Now()) }

// Job is a stripe to send.
type Job struct {
	*stripes.Stripe
	// Gap is the least time before each shard from SpreadFrom on, so that one
	// burst of loss can't take them all.
	Gap        time.Duration
	SpreadFrom int
	// To, if set, replaces the link's current destinations.
	To []network.Destination
	// Sent runs once the stripe has left or been dropped, with how many of its shards left and when.
	Sent func(left policy.Span, shards int)

	id         uint16
	next       int
	start, due time.Duration
}

// Link is one link's token bucket, and its queue for each lane. What it exports is safe for concurrent use.
type Link struct {
	Pace   atomic.Int64                  // bits a second
	Sent   [frame.Call + 1]atomic.Uint64 // bytes on the wire, by lane
	Parity atomic.Uint64                 // how many of those were parity
	Runs   atomic.Int64                  // queued in the Group lane
	RunGap atomic.Int64                  // the least mission time between the shards of groups
	To     atomic.Pointer[[]network.Destination]

	pacer              *Pacer
	id                 network.LinkID
	sealer, callSealer *frame.Sealer
	live, runs         []*Job
	// Runs take turns, a shard each. A fixed order could fall in step with a full queue that drops every nth
	// datagram, so they are shuffled for each round.
	turn          int
	runsDue       time.Duration // when the next of their shards may leave
	shuffle       *rand.Rand
	stripes       uint16
	clock         time.Duration // what has been sent keeps the link busy until this time
	ends          Ends
	liveAllowance int // bytes that live may send before the backlog's turn
}

// NewLink adds a link. The caller sets its Pace and To.
func (p *Pacer) NewLink(key frame.Key) *Link {
	l := p.config
	o := &Link{
		pacer: p, id: key.Link, ends: Endless, shuffle: rand.New(new(rand.PCG)), sealer: frame.NewSealer(key, l.Runtime), callSealer: frame.NewSealer(key, l.Runtime),
	}
	p.outbound.Store(new(append(slices.Clip(p.links()), o)))
	return o
}

// Rate is how many bytes a second are sent.
func (o *Link) Rate() float64 { return Headroom * float64(o.Pace.Load()) / 8 }

// Transmission is how long bytes take at a rate of bytes a second.
func Transmission(bytes int, rate float64) time.Duration {
	return time.Duration(float64(bytes) / rate * float64(time.Second))
}

// wakeUp keeps an idle link from making up for the time in which it had nothing to send.
func (p *Pacer) wakeUp(o *Link) {
	if live, runs := o.open(p.now()); len(live)+len(runs) == 0 {
		o.clock = max(o.clock, p.now()-p.config.Network.Mission(paceStep))
	}
}

// queueOf is the lane's queue.
func (o *Link) queueOf(lane frame.Lane) *[]*Job {
	if lane == frame.Group {
		return &o.runs
	}
	return &o.live
}

// Enqueue puts a stripe at the end of its lane.
func (o *Link) Enqueue(st *Job) {
	p := o.pacer
	if st.Lane == frame.Group {
		o.Runs.Add(1)
	}
	p.loop.Post(func() {
		p.wakeUp(o)
		st.id, o.stripes = o.stripes, o.stripes+1
		*o.queueOf(st.Lane) = append(*o.queueOf(st.Lane), st)
		p.run()
	})
}

// SendAtOnce sends a small datagram ahead of every queue, which then makes up for it. Any destinations
// replace the link's current ones.
func (o *Link) SendAtOnce(shard frame.Shard, to ...network.Destination) {
	p := o.pacer
	p.loop.Post(func() {
		p.wakeUp(o)
		p.transmit(o, to, shard)
		p.run()
	})
}

// SendUnsealed is SendAtOnce for a whole datagram. It is counted with the beacons.
func (o *Link) SendUnsealed(datagram []byte, to ...network.Destination) {
	p := o.pacer
	p.loop.Post(func() {
		p.wakeUp(o)
		p.emit(o, to, frame.Beacon, datagram)
		p.run()
	})
}

// Ends is the time from which each lane's queue must wait.
type Ends struct{ Live, Runs time.Duration }

// Endless is how a link starts.
var Endless = Ends{policy.Queued, policy.Queued}

// SendUntil replaces the link's Ends.
func (o *Link) SendUntil(ends Ends) {
	p := o.pacer
	p.loop.Post(func() {
		stopped := p.now() >= min(o.ends.Live, o.ends.Runs)
		p.wakeUp(o)
		if o.ends = ends; stopped {
			p.run()
		}
	})
}

// open gives the queues that may be sent from.
func (o *Link) open(now time.Duration) (live, runs []*Job) {
	if now < o.ends.Live {
		live = o.live
	}
	if now < o.ends.Runs {
		runs = o.runs
	}
	return live, runs
}

// Clear drops a lane's queued stripes.
func (o *Link) Clear(lane frame.Lane) {
	p := o.pacer
	p.loop.Post(func() {
		for _, st := range slices.Clone(*o.queueOf(lane)) {
			p.finish(o, st, p.now())
		}
	})
}

// finish takes a stripe off its queue, and tells its sender how much of it has left.
func (p *Pacer) finish(o *Link, st *Job, now time.Duration) {
	if st.Lane == frame.Group {
		o.Runs.Add(-1)
	}
	*o.queueOf(st.Lane) = slices.DeleteFunc(*o.queueOf(st.Lane), func(other *Job) bool { return other == st })
	sent, left, shards := st.Sent, policy.Span{Start: st.start, End: now}, st.next
	p.config.Control.Post(func() { sent(left, shards) })
}

func (p *Pacer) run() {
	l := p.config
	if l.Stopped.Load() {
		return
	}
	now, next := p.now(), policy.Queued
	for _, o := range p.links() {
		o.clock = max(o.clock, now-l.Network.Mission(maxCatch))
		for o.clock <= now {
			st := o.choose(now)
			if st == nil {
				break
			}
			p.send(o, st, now)
		}
		live, runs := o.open(now)
		if len(live) > 0 {
			next = min(next, max(o.clock, live[0].due))
		}
		if len(runs) > 0 {
			next = min(next, max(o.clock, o.runsDue))
		}
	}
	if l.Flush != nil {
		l.Flush()
	}
	next = max(next, now+l.Network.Mission(paceStep))
	if next < policy.Queued && (p.alarm <= now || next < p.alarm) {
		p.alarm = next
		p.loop.After(l.Network.Wall(next-now), func() {
			if p.alarm == next { // or else a later timer has taken over
				p.alarm = 0
				p.run()
			}
		})
	}
}

// choose puts the live lane first, up to its share.
func (o *Link) choose(now time.Duration) *Job {
	live, runs := o.open(now)
	if o.runsDue > now {
		runs = nil
	}
	switch {
	// A live shard keeps its place within a burst. At the head of each it would always get through a full queue.
	case len(live) > 0 && (live[0].due <= o.clock && o.liveAllowance >= 0 || live[0].due <= now && len(runs) == 0):
		return live[0]
	case len(runs) > 0:
		if o.turn >= len(runs) {
			o.turn = 0
			o.shuffle.Shuffle(len(runs), func(i, j int) { runs[i], runs[j] = runs[j], runs[i] })
		}
		o.turn++
		return runs[o.turn-1]
	default:
		return nil
	}
}

// transmit sends a shard to each destination, and gives the bytes that all the copies cost.
func (p *Pacer) transmit(o *Link, to []network.Destination, shard frame.Shard) int {
	sealer := o.sealer
	if shard.Lane == frame.Call {
		sealer = o.callSealer
	}
	datagram := sealer.Seal(shard)
	if datagram == nil { // with no key it is lost, but it takes its time, or the lanes would spin
		o.clock += Transmission(len(shard.Bytes), o.Rate())
		return len(shard.Bytes)
	}
	return p.emit(o, to, shard.Lane, datagram)
}

func (p *Pacer) emit(o *Link, to []network.Destination, lane frame.Lane, datagram []byte) (bytes int) {
	if to == nil {
		to = *o.To.Load()
	}
	for _, destination := range to {
		bytes += p.config.Send(o.id, destination, datagram)
	}
	o.clock += Transmission(bytes, o.Rate())
	o.Sent[lane].Add(uint64(bytes))
	return bytes
}

func (p *Pacer) send(o *Link, st *Job, now time.Duration) {
	if st.next == 0 {
		st.start, st.due = now, now
		if len(o.live) == 0 || o.live[0].next == 0 {
			o.sealer.Renew()
		}
	}
	if first, due := o.sealer.Introduction(); due && st.Lane == frame.Group {
		p.transmit(o, st.To, first)
	}
	shard := st.Shard(st.next)
	shard.Stripe = st.id
	bytes := p.transmit(o, st.To, shard)
	if shard.Index >= shard.Data+shard.Group.Shards { // one of the two is zero
		o.Parity.Add(uint64(bytes))
	}
	if st.Lane == frame.Live {
		o.liveAllowance = max(o.liveAllowance-bytes, -FullDatagram)
	} else {
		o.liveAllowance = min(o.liveAllowance+LiveShare*bytes, LiveShare*FullDatagram)
		o.runsDue = max(o.runsDue, now-p.config.Network.Mission(maxCatch)) + time.Duration(o.RunGap.Load())
	}
	if st.next++; st.next >= st.SpreadFrom {
		st.due += st.Gap
	}
	if st.next == st.Shards() {
		p.finish(o, st, now)
	}
}

// links lists those that have been added, which may happen while the pacer runs.
func (p *Pacer) links() []*Link {
	if all := p.outbound.Load(); all != nil {
		return *all
	}
	return nil
}
