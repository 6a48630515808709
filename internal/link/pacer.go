package link

import (
	"slices"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/link/frame"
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
	pace    atomic.Int64     // the bits a second that the link is thought to carry
	sent    [2]atomic.Uint64 // bytes on the wire, by lane
	parity  atomic.Uint64    // how many of those were parity
	probed  atomic.Uint64    // bytes on the wire in the probe lane
	waiting atomic.Int64     // backlog shards queued
	to      atomic.Pointer[[]network.Destination]

	sealer        *frame.Sealer
	lanes         [2][]*stripe
	train         *train
	stripes       uint16
	clock         time.Duration // what has been sent keeps the link busy until this time
	liveAllowance int           // bytes that live may send before the backlog's turn
}

func (p *pacer) newPacedLink(link network.Link, key frame.Key) *pacedLink {
	l := p.links
	o := &pacedLink{
		id: link.ID(), sealer: frame.NewSealer(key, l.Runtime),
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
	if len(o.lanes[frame.Live])+len(o.lanes[frame.Backlog]) == 0 {
		o.clock = max(o.clock, p.links.now()-p.links.Network.Mission(paceStep))
	}
}

func (p *pacer) enqueue(o *pacedLink, st *stripe) {
	if st.lane == frame.Backlog {
		o.waiting.Add(int64(st.shards()))
	}
	p.loop.Post(func() {
		p.wakeUp(o)
		st.id, o.stripes = o.stripes, o.stripes+1
		o.lanes[st.lane] = append(o.lanes[st.lane], st)
		p.run()
	})
}

func (p *pacer) clear(o *pacedLink) {
	p.loop.Post(func() {
		for _, st := range o.lanes[frame.Backlog] {
			o.waiting.Add(int64(st.next - st.shards()))
		}
		o.lanes, o.train = [2][]*stripe{}, nil
	})
}

// cancel drops a link's queued stripes, and tells their senders that they are gone.
func (p *pacer) cancel(o *pacedLink) {
	p.loop.Post(func() {
		now := p.links.now()
		for _, st := range slices.Concat(o.lanes[:]...) {
			if st.lane == frame.Backlog {
				o.waiting.Add(int64(st.next - st.shards()))
			}
			p.links.control.Post(func() { st.sent(now, now) })
		}
		o.lanes = [2][]*stripe{}
	})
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
			if p.sendFromTrain(o, now) {
				continue
			}
			st := o.choose(now)
			if st == nil {
				break
			}
			p.send(o, st, now)
		}
		if o.train != nil {
			next = min(next, max(o.clock, o.train.due))
		}
		for _, lane := range o.lanes {
			if len(lane) > 0 && !o.train.holdsBack(lane[0].lane) {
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
func (o *pacedLink) choose(now time.Duration) *stripe {
	var ready [2]*stripe
	for lane, queue := range o.lanes {
		if len(queue) > 0 && queue[0].due <= now && !o.train.holdsBack(queue[0].lane) {
			ready[lane] = queue[0]
		}
	}
	if ready[frame.Live] != nil && (ready[frame.Backlog] == nil || o.liveAllowance >= 0) {
		return ready[frame.Live]
	}
	return ready[frame.Backlog]
}

// midStripe reports whether either lane has sent only part of a stripe.
func (o *pacedLink) midStripe() bool {
	return slices.ContainsFunc(o.lanes[:], func(queue []*stripe) bool { return len(queue) > 0 && queue[0].next > 0 })
}

// transmit sends a datagram to each destination, and gives the bytes that all the copies cost.
func (p *pacer) transmit(o *pacedLink, to []network.Destination, datagram []byte) (bytes int) {
	if to == nil {
		to = *o.to.Load()
	}
	for _, destination := range to {
		bytes += p.links.Send(o.id, destination, datagram)
	}
	return bytes
}

func (p *pacer) send(o *pacedLink, st *stripe, now time.Duration) {
	if st.next == 0 {
		st.start, st.due = now, now
		if !o.midStripe() {
			o.sealer.Renew()
		}
	}
	shard := st.shard(st.next)
	datagram := o.sealer.Seal(shard)
	bytes := p.transmit(o, st.to, datagram)

	o.clock += transmission(bytes, o.rate())
	o.sent[st.lane].Add(uint64(bytes))
	if shard.Index >= shard.Data {
		o.parity.Add(uint64(bytes))
	}
	if st.lane == frame.Live {
		o.liveAllowance = max(o.liveAllowance-bytes, -fullDatagram)
	} else {
		o.liveAllowance = min(o.liveAllowance+liveShare*bytes, liveShare*fullDatagram)
		o.waiting.Add(-1)
	}

	if st.next++; st.next >= st.spreadFrom {
		st.due += st.gap
	}
	if st.next == st.shards() {
		o.lanes[st.lane][0] = nil
		o.lanes[st.lane] = o.lanes[st.lane][1:]
		sent, start := st.sent, st.start
		p.links.control.Post(func() { sent(start, now) })
	}
}
