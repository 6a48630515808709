package link

import (
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/link/erasure"
	"meridian.example/meridian/internal/link/frame"
	"meridian.example/meridian/internal/link/stripes"
)

// receiver is this replica's end of one inbound link. It collects shards into stripes.
type receiver struct {
	link      network.Link
	timing    timing
	lightTime atomic.Int64  // the link's, as well as the control loop knows it
	gapAt     atomic.Int64  // the last tick at which the plan had nothing arriving
	longerBy  time.Duration // than the opposite link's delay, in the network file
	clock     func() entry.Time
	keeper    *keeper
	absences  *absences
	callers   func() network.SlotSet // the far end's replicas

	mu        sync.Mutex
	opener    *frame.Opener
	silence   time.Duration // after which the link is dark
	litSince  time.Duration
	lastHeard time.Duration // starts at the present, so that a new process takes the link as lit
	everHeard bool
	// silentBefore is for how long the link had been silent when this process started, if that is known.
	silentBefore time.Duration
	assembler    stripes.Assembler
	delayGauge
	roll     roll
	lastCall time.Duration
	// rollInTheDark starts afresh with any other datagram, and with each absence that it shows.
	rollInTheDark roll
	// reverse is the state of the opposite link in the last beacon, which came at reverseAt.
	reverse   *inboundState
	reverseAt time.Duration
}

func (l *Links) newReceiver(link network.Link, key frame.Key) *receiver {
	now := l.now()
	r := &receiver{
		link: link, clock: l.Clock, keeper: l.keeper, absences: &l.absences, timing: l.timing, litSince: now, lastHeard: now,
		opener: frame.NewOpener(key, priorLoss(link), 2*link.Jitter+l.timing.edge, outageRun(link)),
	}
	r.callers = func() network.SlotSet { return l.outpost(link.From).Listed() }
	r.assembler.Share = l.Options.Memory.Share(memory.Stripes)
	r.followPace(link.Rate)
	r.lightTime.Store(int64(link.Delay))
	if opposite, ok := l.net().Link(network.LinkID{From: link.To, To: link.From}); ok {
		r.longerBy = link.Delay - opposite.Delay
	}
	return r
}

// followPace allows for the pauses between the datagrams of a sender that goes slower than the network file says.
func (r *receiver) followPace(pace int64) {
	link := r.link
	link.Rate = min(link.Rate, pace)
	r.silence = r.timing.silenceOn(link)
	r.assembler.Patience = r.silence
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
	h := inboundState{from: r.link.From, lit: true, lasted: now - r.litSince, quiet: now - r.lastHeard, loss: r.opener.Loss(), measurement: r.measurement(now)}
	if h.quiet > r.silence {
		r.assembler.Clear()
		h.lit, h.lasted, h.loss = false, h.quiet, priorLoss(r.link).Clamp()
		if !r.everHeard {
			h.lasted += r.silentBefore
		}
	}
	if h.missed = r.roll.missed(r.callers(), h.loss.Rate); h.missed != 0 {
		h.callAge = now - r.lastCall
	}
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
	if isNotice(datagram) {
		return l.hearNotice(datagram)
	}
	from, err := frame.Sender(datagram)
	r := l.receiverFrom(from)
	if err == nil && r == nil {
		err = frame.ErrForged
	}
	if err != nil {
		l.refuse(err)
		return false
	}
	stripe, err := r.receive(datagram, l.now())
	if err != nil {
		l.refuse(err)
		return false
	}
	if l.refused.versionRun.Store(0); stripe != nil {
		l.unpack(r, stripe)
	}
	return true
}

// receive returns the stripe that a datagram completes, if any.
func (r *receiver) receive(datagram []byte, now time.Duration) (*stripes.Assembly, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	shard, err := r.opener.Open(datagram, now)
	if err != nil {
		return nil, err
	}
	if shard.Lane == frame.Call {
		return nil, r.hearCall(shard.Bytes, now)
	}
	if now-r.lastHeard > r.silence {
		r.litSince, r.ahead = now, nil
		r.opener.Outage()
	} else if now-r.lastHeard > r.timing.edge && time.Duration(r.gapAt.Load()) > r.lastHeard {
		r.opener.Outage() // the probes that went into a short gap are no loss
	}
	r.lastHeard, r.everHeard = now, true
	if shard.Lane == frame.Beacon {
		return nil, r.hearBeacon(shard, now)
	}
	if shard.Lane == frame.Group {
		r.keeper.add(shard, now)
		return nil, nil
	}
	return r.assembler.Add(shard, now), nil
}

// unpack rebuilds a stripe's lost datagrams from its parity, and decodes the payload.
func (l *Links) unpack(r *receiver, a *stripes.Assembly) {
	bytes, waiting := int64(a.Bytes()), l.unpacking
	if all := waiting.Add(bytes); all > bytes && waiting.Over() {
		waiting.Add(-bytes)
		l.refused.overflow.Add(1)
		l.warn("dropping a stripe, since repair has fallen behind", "from", l.net().Name(r.link.From))
		return
	}
	l.control.Post(func() {
		defer waiting.Add(-bytes)
		if p, err := readPayload(a.Payload(), l.founders, r.sentAt(a.Began)); err != nil {
			l.refuse(err)
		} else {
			l.accept(p, a.Lane())
		}
	})
}
