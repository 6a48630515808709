package link

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/link/erasure"
	"meridian.example/meridian/internal/link/frame"
)

// These bound the memory that one link's incoming stripes can take.
const (
	maxAssemblies    = 64
	maxAssemblyBytes = 36 << 20 // three of the second release's largest, in progress or waiting for a loop
)

// receiver is this replica's end of one inbound link. It collects shards into stripes.
type receiver struct {
	link      network.Link
	silence   time.Duration
	waiting   atomic.Int64  // bytes of complete stripes that are not yet unpacked
	lightTime atomic.Int64  // the link's, as well as the control loop knows it
	longerBy  time.Duration // than the opposite link's delay, in the network file
	clock     func() entry.Time
	keeper    *keeper
	callers   int // the far end's replicas

	mu         sync.Mutex
	opener     *frame.Opener
	litSince   time.Duration
	lastHeard  time.Duration // starts at the present, so that a new process takes the link as lit
	assemblies []*assembly   // roughly by last use
	delayGauge
	roll roll
	// reverse is the state of the opposite link in the last beacon, which came at reverseAt.
	reverse   *inboundState
	reverseAt time.Duration
}

// assembly collects the shards of one stripe. Once the stripe is complete the assembly stays,
// without its data, so that late shards are ignored and don't start a new one.
type assembly struct {
	first   frame.Shard // without its bytes
	size    int
	began   time.Duration
	touched time.Duration
	missing int // how many more shards it takes
	shards
}

type shards struct {
	data   []byte
	have   []bool
	parity [][]byte
}

func (l *Links) newReceiver(link network.Link, key frame.Key) *receiver {
	now := l.now()
	r := &receiver{
		link: link, clock: l.Clock, keeper: l.keeper, callers: len(l.Network.Outposts[link.From].Replicas), silence: l.timing.silenceOn(link), litSince: now, lastHeard: now,
		opener: frame.NewOpener(key, priorLoss(link), 2*link.Jitter+l.timing.edge, outageRun(link)),
	}
	r.lightTime.Store(int64(link.Delay))
	if opposite, ok := l.Network.Link(network.LinkID{From: link.To, To: link.From}); ok {
		r.longerBy = link.Delay - opposite.Delay
	}
	return r
}

// outageRun is the longest run of losses that counts towards a link's loss, and so gets parity. A
// short link repairs a rare long run far more cheaply by sending it again.
func outageRun(link network.Link) int {
	const long, short = 512, 32
	if isLong(link) {
		return long
	}
	return min(max(short, int(8*link.Burst)), long)
}

func priorLoss(link network.Link) erasure.Loss {
	return erasure.Loss{Rate: link.Loss, Burst: link.Burst}
}

func (r *receiver) inboundState(now time.Duration) inboundState {
	r.mu.Lock()
	defer r.mu.Unlock()
	h := inboundState{from: r.link.From, lit: true, lasted: now - r.litSince, loss: r.opener.Loss(), measurement: r.measurement(now)}
	if now-r.lastHeard > r.silence {
		r.assemblies, h.lit, h.lasted, h.loss = nil, false, now-r.lastHeard, priorLoss(r.link).Clamp()
	}
	h.missed = r.roll.missed(r.callers, h.loss.Rate)
	return h
}

// reverseState is the opposite link's state as its receiver last gave it in a beacon, or nil.
func (r *receiver) reverseState() (h *inboundState, made time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.reverse, r.sentAt(r.reverseAt)
}

// sentAt is when a datagram that arrived at the given time was sent.
func (r *receiver) sentAt(arrived time.Duration) time.Duration {
	return arrived - time.Duration(r.lightTime.Load())
}

// Deliver takes a datagram from the network. It keeps no reference to it. It reports whether the
// datagram was authentic and new.
func (l *Links) Deliver(datagram []byte) (fresh bool) {
	if l.stopped.Load() {
		return false
	}
	from, err := frame.Sender(datagram)
	if err == nil && (int(from) >= len(l.in) || l.in[from] == nil) {
		err = frame.ErrForged
	}
	if err != nil {
		l.refuse(err)
		return false
	}
	r := l.in[from]
	stripe, err := r.receive(datagram, l.now())
	if err != nil {
		l.refuse(err)
	} else if stripe != nil {
		l.unpack(r, stripe)
	}
	return err == nil
}

// receive returns the stripe that a datagram completes, if any.
func (r *receiver) receive(datagram []byte, now time.Duration) (*assembly, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	shard, err := r.opener.Open(datagram, now)
	if err != nil {
		return nil, err
	}
	if shard.Lane == frame.Call {
		return nil, r.roll.hear(shard.Bytes[0])
	}
	if now-r.lastHeard > r.silence {
		r.litSince, r.ahead = now, nil
		r.opener.Outage()
	}
	r.lastHeard = now
	if shard.Lane == frame.Beacon {
		return nil, r.hearBeacon(shard, now)
	}
	if shard.Lane == frame.Group {
		r.keeper.add(shard, now)
		return nil, nil
	}

	a := r.assemblyOf(shard, now)
	a.touched = now
	if a.missing == 0 || !a.add(shard) || a.missing > 0 {
		return nil, nil
	}
	complete := *a
	a.shards = shards{}
	return &complete, nil
}

func (r *receiver) assemblyOf(shard frame.Shard, now time.Duration) *assembly {
	for _, a := range slices.Backward(r.assemblies) {
		f := &a.first
		if f.Stripe == shard.Stripe && f.Session == shard.Session && f.Data == shard.Data && f.Parity == shard.Parity && a.size == len(shard.Bytes) {
			return a
		}
	}
	a := &assembly{first: shard, size: len(shard.Bytes), began: now, missing: shard.Data}
	a.first.Bytes = nil
	r.makeRoom(shard.Data*a.size, now)
	a.shards = shards{make([]byte, shard.Data*a.size), make([]bool, shard.Data), make([][]byte, shard.Parity)}
	r.assemblies = append(r.assemblies, a)
	return a
}

// makeRoom drops the stripes that have gone longest without a shard.
func (r *receiver) makeRoom(bytes int, now time.Duration) {
	slices.SortStableFunc(r.assemblies, func(a, b *assembly) int { return cmp.Compare(a.touched, b.touched) })
	for _, a := range r.assemblies {
		bytes += len(a.data)
	}
	drop := 0
	for _, a := range r.assemblies {
		if bytes <= maxAssemblyBytes && len(r.assemblies)-drop < maxAssemblies && now-a.touched <= r.silence {
			break
		}
		bytes -= len(a.data)
		drop++
	}
	r.assemblies = slices.Delete(r.assemblies, 0, drop)
}

func (a *assembly) add(s frame.Shard) (fresh bool) {
	if i := s.Index - s.Data; i >= 0 {
		if a.parity[i] != nil {
			return false
		}
		a.parity[i] = slices.Clone(s.Bytes)
	} else {
		if a.have[s.Index] {
			return false
		}
		a.have[s.Index] = true
		copy(a.data[s.Index*a.size:], s.Bytes)
	}
	a.missing--
	return true
}

// unpack rebuilds a stripe's lost datagrams from its parity, and decodes the payload. Backlog
// stripes are large, so they go to the repair loop, where they can't delay live ones.
func (l *Links) unpack(r *receiver, a *assembly) {
	bytes := int64(len(a.data))
	if r.waiting.Add(bytes) > maxAssemblyBytes {
		r.waiting.Add(-bytes)
		l.refused.overflow.Add(1)
		l.warn("dropping a stripe, since repair has fallen behind", "from", l.Network.Name(r.link.From))
		return
	}
	worker := l.control
	if a.first.Lane == frame.Backlog {
		worker = l.repairing
	}
	worker.Post(func() {
		if slices.Contains(a.have, false) {
			erasure.Repair(a.data, a.have, a.parity)
		}
		p, err := readPayload(a.data, len(l.in), r.sentAt(a.began))
		l.control.Post(func() {
			r.waiting.Add(-bytes)
			if err != nil {
				l.refuse(err)
				return
			}
			l.accept(p, a.first.Lane)
		})
	})
}
