package link

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/link/frame"
	"meridian.example/meridian/internal/link/policy"
)

const (
	fullDatagram = frame.MaxShard + frame.Overhead + network.HeaderBytes
	// headroom is the share of a link's rate that is used. The rest keeps the link's queue
	// draining even if our clock runs slightly fast.
	headroom = 0.998
	// paceStep is the shortest sleep between sends. Timers fire late, so the pacer catches up on
	// lost time, but by at most maxCatch, which a link's short queue can absorb. Both are wall
	// time.
	paceStep = 2 * time.Millisecond
	maxCatch = 40 * time.Millisecond
	// liveShare is the live lane's bytes for each of the backlog's, when both
	// have more than they can send.
	liveShare = 2
)

// pacer feeds every outbound link at just under its rate. It has no bound of its own, so callers
// must limit how many stripes they queue.
type pacer struct {
	links    *Links
	loop     loop.Loop
	outbound []*pacedLink
	alarm    time.Duration // when a timer will fire, if that is in the future
}

// pacedLink is one link's token bucket, and its queue for each lane.
type pacedLink struct {
	id      network.LinkID
	pace    atomic.Int64                  // bits a second
	sent    [frame.Call + 1]atomic.Uint64 // bytes on the wire, by lane
	parity  atomic.Uint64                 // how many of those were parity
	waiting atomic.Int64                  // shards queued in backlog stripes
	runs    atomic.Int64                  // queued in the Group lane
	to      atomic.Pointer[[]network.Destination]

	sealer, callSealer *frame.Sealer
	lanes              [frame.Group + 1][]*stripe
	// Runs take turns, a shard each. A fixed order could fall in step with a full queue that drops every nth
	// datagram, so they are shuffled for each round.
	turn          int
	shuffle       *rand.Rand
	stripes       uint16
	clock         time.Duration // what has been sent keeps the link busy until this time
	liveAllowance int           // bytes that live may send before the backlog's turn
}

func (p *pacer) newPacedLink(link network.Link, key frame.Key) *pacedLink {
	l := p.links
	o := &pacedLink{
		id: link.ID(), shuffle: rand.New(new(rand.PCG)), sealer: frame.NewSealer(key, l.Runtime), callSealer: frame.NewSealer(key, l.Runtime),
	}
	p.outbound = append(p.outbound, o)
	return o
}

// rate is how many bytes a second are sent.
func (o *pacedLink) rate() float64 { return headroom * float64(o.pace.Load()) / 8 }

// transmission is how long bytes take at a rate of bytes a second.
func transmission(bytes int, rate float64) time.Duration {
	return time.Duration(float64(bytes) / rate * float64(time.Second))
}

// wakeUp keeps an idle link from making up for the time in which it had nothing to send.
func (p *pacer) wakeUp(o *pacedLink) {
	if len(o.lanes[frame.Live])+len(o.lanes[frame.Backlog])+len(o.lanes[frame.Group]) == 0 {
		o.clock = max(o.clock, p.links.now()-p.links.Network.Mission(paceStep))
	}
}

// countQueued adds what is left of a stripe to its link's figures, or with a sign of -1 takes it away.
func (o *pacedLink) countQueued(st *stripe, sign int64) {
	if st.lane == frame.Backlog {
		o.waiting.Add(sign * int64(st.shards()-st.next))
	}
	if st.lane == frame.Group {
		o.runs.Add(sign)
	}
}

func (p *pacer) enqueue(o *pacedLink, st *stripe) {
	o.countQueued(st, 1)
	p.loop.Post(func() {
		p.wakeUp(o)
		st.id, o.stripes = o.stripes, o.stripes+1
		o.lanes[st.lane] = append(o.lanes[st.lane], st)
		p.run()
	})
}

// sendAtOnce sends a small datagram ahead of every queue, which then makes up for it.
func (p *pacer) sendAtOnce(o *pacedLink, shard frame.Shard) {
	p.loop.Post(func() {
		p.wakeUp(o)
		p.transmit(o, nil, shard)
		p.run()
	})
}

// clear drops a link's queued stripes.
func (p *pacer) clear(o *pacedLink) {
	p.loop.Post(func() {
		for _, st := range slices.Concat(o.lanes[:]...) {
			p.finish(o, st, p.links.now())
		}
	})
}

// finish takes a stripe off its queue, and tells its sender how much of it has left.
func (p *pacer) finish(o *pacedLink, st *stripe, now time.Duration) {
	o.countQueued(st, -1)
	o.lanes[st.lane] = slices.DeleteFunc(o.lanes[st.lane], func(other *stripe) bool { return other == st })
	sent, left, shards := st.sent, policy.Span{Start: st.start, End: now}, st.next
	p.links.control.Post(func() { sent(left, shards) })
}

func (p *pacer) run() {
	l := p.links
	if l.stopped.Load() {
		return
	}
	now, next := l.now(), pending
	for _, o := range p.outbound {
		o.clock = max(o.clock, now-l.Network.Mission(maxCatch))
		for o.clock <= now {
			st := o.choose(now)
			if st == nil {
				break
			}
			p.send(o, st, now)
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

// choose puts the live lane first, up to its share, and backlog stripes before groups.
func (o *pacedLink) choose(now time.Duration) *stripe {
	live, stripes, runs := o.lanes[frame.Live], o.lanes[frame.Backlog], o.lanes[frame.Group]
	switch {
	// A live shard keeps its place within a burst. At the head of each it would always get through a full queue.
	case len(live) > 0 && (live[0].due <= o.clock && o.liveAllowance >= 0 || live[0].due <= now && len(stripes)+len(runs) == 0):
		return live[0]
	case len(stripes) > 0:
		return stripes[0]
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

// midStripe reports whether either lane of stripes has sent only part of one.
func (o *pacedLink) midStripe() bool {
	return slices.ContainsFunc(o.lanes[:frame.Backlog+1], func(queue []*stripe) bool { return len(queue) > 0 && queue[0].next > 0 })
}

// transmit sends a shard to each destination, and gives the bytes that all the copies cost.
func (p *pacer) transmit(o *pacedLink, to []network.Destination, shard frame.Shard) (bytes int) {
	if to == nil {
		to = *o.to.Load()
	}
	sealer := o.sealer
	if shard.Lane == frame.Call {
		sealer = o.callSealer
	}
	datagram := sealer.Seal(shard)
	for _, destination := range to {
		bytes += p.links.Send(o.id, destination, datagram)
	}
	o.clock += transmission(bytes, o.rate())
	o.sent[shard.Lane].Add(uint64(bytes))
	return bytes
}

func (p *pacer) send(o *pacedLink, st *stripe, now time.Duration) {
	if st.next == 0 {
		st.start, st.due = now, now
		if !o.midStripe() {
			o.sealer.Renew()
		}
	}
	if first, due := o.sealer.Introduction(); due && st.lane == frame.Group {
		p.transmit(o, st.to, first)
	}
	shard := st.shard(st.next)
	bytes := p.transmit(o, st.to, shard)
	if shard.Index >= shard.Data+shard.Group.Shards { // one of the two is zero
		o.parity.Add(uint64(bytes))
	}
	if st.lane == frame.Live {
		o.liveAllowance = max(o.liveAllowance-bytes, -fullDatagram)
	} else {
		o.liveAllowance = min(o.liveAllowance+liveShare*bytes, liveShare*fullDatagram)
	}
	if st.lane == frame.Backlog {
		o.waiting.Add(-1)
	}

	if st.next++; st.next >= st.spreadFrom {
		st.due += st.gap
	}
	if st.next == st.shards() {
		p.finish(o, st, now)
	}
}
