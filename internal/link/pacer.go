package link

import (
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/link/erasure"
	"meridian.example/meridian/internal/link/frame"
)

const (
	fullDatagram = frame.MaxShard + frame.Overhead + network.HeaderBytes
	// headroom keeps the link's queue draining, whatever the two clocks do.
	headroom = 0.998
	// Timers fire late, so the pacer makes up for lost time, but for no more
	// than a link's short queue can take. Both are wall time.
	paceStep = 2 * time.Millisecond
	maxCatch = 40 * time.Millisecond
	// liveShare is the live lane's bytes for each of the backlog's, when both
	// have more than they can send.
	liveShare = 2
)

// group is a parcel cut into shards, with its parity.
type group struct {
	lane         frame.Lane
	size         int
	data, parity []byte
	// gap is the least time before each shard from spreadFrom on, so that one
	// burst of loss can't take them all.
	gap        time.Duration
	spreadFrom int
	// sent runs on the control loop after the last shard.
	sent func(start, end time.Duration)

	id         uint16
	next       int
	start, due time.Duration
}

// shardsFor is how many data shards a parcel takes.
func shardsFor(bytes int) int { return (bytes + frame.MaxShard - 1) / frame.MaxShard }

// newGroup takes the parcel over.
func newGroup(lane frame.Lane, parcel []byte, parity int) *group {
	k := shardsFor(len(parcel))
	size := (len(parcel) + 2*k - 1) / (2 * k) * 2
	data := append(parcel, make([]byte, k*size-len(parcel))...) //nolint:gocritic // the parcel is ours
	return &group{lane: lane, size: size, data: data, parity: erasure.Encode(data, size, parity)}
}

func (g *group) shards() int { return (len(g.data) + len(g.parity)) / g.size }

func (g *group) shard(i int) frame.Shard {
	s := frame.Shard{Lane: g.lane, Stripe: g.id, Index: i, Data: len(g.data) / g.size, Parity: len(g.parity) / g.size}
	if i < s.Data {
		s.Bytes = g.data[i*g.size:][:g.size]
	} else {
		s.Bytes = g.parity[(i-s.Data)*g.size:][:g.size]
	}
	return s
}

// pacer feeds every outbound link at just under its rate. Its callers queue a
// bounded number of groups.
type pacer struct {
	links   *Links
	loop    loop.Loop
	outlets []*outlet
	alarm   time.Duration // when a timer will fire, if that is in the future
}

// outlet is one link's token bucket and lanes.
type outlet struct {
	id      network.LinkID
	rate    float64          // bytes a second
	sent    [2]atomic.Uint64 // bytes on the wire, by lane
	parity  atomic.Uint64    // how many of those were parity
	waiting atomic.Int64     // backlog shards queued

	sealer *frame.Sealer
	lanes  [2][]*group
	groups uint16
	clock  time.Duration // the link is paid for up to here
	credit int           // bytes that live may send before the backlog's turn
}

func (p *pacer) newOutlet(link network.Link, key frame.Key) *outlet {
	l := p.links
	o := &outlet{
		id: link.ID(), sealer: frame.NewSealer(key, l.Runtime),
		rate: min(headroom*float64(link.Rate)/8, float64(l.Options.WallRate)/l.Network.Speed),
	}
	p.outlets = append(p.outlets, o)
	return o
}

func (p *pacer) enqueue(o *outlet, g *group) {
	if g.lane == frame.Backlog {
		o.waiting.Add(int64(g.shards()))
	}
	p.loop.Post(func() {
		if len(o.lanes[frame.Live])+len(o.lanes[frame.Backlog]) == 0 {
			o.clock = max(o.clock, p.links.now()-p.links.Network.Mission(paceStep))
		}
		g.id, o.groups = o.groups, o.groups+1
		o.lanes[g.lane] = append(o.lanes[g.lane], g)
		p.run()
	})
}

func (p *pacer) clear(o *outlet) {
	p.loop.Post(func() {
		for _, g := range o.lanes[frame.Backlog] {
			o.waiting.Add(int64(g.next - g.shards()))
		}
		o.lanes = [2][]*group{}
	})
}

func (p *pacer) run() {
	l := p.links
	if l.stopped.Load() {
		return
	}
	now, next := l.now(), pending
	for _, o := range p.outlets {
		o.clock = max(o.clock, now-l.Network.Mission(maxCatch))
		for o.clock <= now {
			g := o.choose(now)
			if g == nil {
				break
			}
			p.send(o, g, now)
		}
		for _, lane := range o.lanes {
			if len(lane) > 0 {
				next = min(next, max(o.clock, lane[0].due))
			}
		}
	}
	if l.Flush != nil {
		l.Flush()
	}
	next = max(next, now+l.Network.Mission(paceStep))
	if next < pending && (p.alarm <= now || next < p.alarm) {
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
func (o *outlet) choose(now time.Duration) *group {
	var ready [2]*group
	for lane, queue := range o.lanes {
		if len(queue) > 0 && queue[0].due <= now {
			ready[lane] = queue[0]
		}
	}
	if ready[frame.Live] != nil && (ready[frame.Backlog] == nil || o.credit >= 0) {
		return ready[frame.Live]
	}
	return ready[frame.Backlog]
}

func (p *pacer) send(o *outlet, g *group, now time.Duration) {
	if g.next == 0 {
		g.start, g.due = now, now
	}
	shard := g.shard(g.next)
	datagram := o.sealer.Seal(shard)
	bytes := len(datagram) + network.HeaderBytes
	p.links.Send(o.id, datagram)

	o.clock += time.Duration(float64(bytes) / o.rate * float64(time.Second))
	o.sent[g.lane].Add(uint64(bytes))
	if shard.Index >= shard.Data {
		o.parity.Add(uint64(bytes))
	}
	if g.lane == frame.Live {
		o.credit = max(o.credit-bytes, -fullDatagram)
	} else {
		o.credit = min(o.credit+liveShare*bytes, liveShare*fullDatagram)
		o.waiting.Add(-1)
	}

	if g.next++; g.next >= g.spreadFrom {
		g.due += g.gap
	}
	if g.next == g.shards() {
		o.lanes[g.lane][0] = nil
		o.lanes[g.lane] = o.lanes[g.lane][1:]
		sent, start := g.sent, g.start
		p.links.control.Post(func() { sent(start, now) })
	}
}
