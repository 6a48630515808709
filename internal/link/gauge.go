package link

import (
	"math"
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/link/frame"
)

// delayGauge measures an inbound link's delay from its beacons.
//
// The difference between our clock and a beacon's is the delay plus the skew between the two
// outposts' clocks. While both directions are lit, beacons give that difference for each, and the
// skew cancels in their sum. The skew is remembered. So the first beacon after a blackout gives the
// new delay, a light time before any round trip could.
type delayGauge struct {
	// ahead is how far the last few beacons' clocks were ahead of this process's time. The highest
	// counts, because a queue or a stall can only make a beacon late.
	ahead    []time.Duration
	skew     time.Duration // how far the sender's clock is ahead of ours
	skewSeen bool
	// ownAhead is how far our outpost's clock was ahead of this process's time, and jumpedTo is its
	// reading when that last changed abruptly.
	ownAhead time.Duration
	jumpedTo entry.Time

	delay   time.Duration
	delayAt time.Duration
}

// seen is what the sender's clock read when it sent what is arriving now, or zero.
func (g *delayGauge) seen(now time.Duration) entry.Time {
	if len(g.ahead) == 0 {
		return 0
	}
	return entry.Time(now + slices.Max(g.ahead))
}

// measureDelay takes a beacon that came when our outpost's clock read clock.
func (r *receiver) measureDelay(b beacon, clock entry.Time, now time.Duration) {
	const keep = 3
	g := &r.delayGauge
	g.ahead = append(g.ahead[max(len(g.ahead)-keep+1, 0):], time.Duration(b.clock)-now)
	if clock == 0 {
		return
	}
	ownAhead := time.Duration(clock) - now
	if jump := ownAhead - g.ownAhead; g.ownAhead != 0 && jump.Abs() > r.silence {
		g.skew, g.jumpedTo = g.skew-jump, clock
	}
	g.ownAhead = ownAhead

	inward := clock.Sub(g.seen(now))
	if h := b.reverse; h != nil && h.lit && h.seen > g.jumpedTo && h.seen <= clock {
		outward := b.clock.Sub(h.seen)
		g.skew, g.skewSeen = (outward-inward+r.longerBy)/2, true
	} else if delay := inward + g.skew; delay <= 0 || delay > r.link.Delay+farthest || !g.skewSeen && !isLong(r.link) {
		// A clock is off, or on a short link could be off by more than the delay itself.
		return
	}
	g.delay, g.delayAt = min(max(inward+g.skew, time.Millisecond), maxAge), now
}

// rateGauge measures an inbound link's rate from its probes.
type rateGauge struct {
	pace int64 // the sender's, as of its last beacon
	// bytes counts all that has arrived, and marks has its value one and two rate windows ago.
	bytes int64
	marks [2]byteMark
	probe *heardProbe
	// A full link never pauses. steadySince is when arrivals last resumed after a pause, such as an
	// outage too short to count as darkness.
	countedAt, steadySince time.Duration

	gentleLoss float64 // smoothed over probes
	// overloaded means that the sender's pace is above the link's rate. The measured loss then says
	// nothing of what the link will lose once the sender slows down.
	overloaded bool
	probed     bool
	rate       int64
	rateAt     time.Duration
}

type byteMark struct {
	at    time.Duration
	bytes int64
}

// heardProbe is what has arrived of one probe.
type heardProbe struct {
	first           frame.Shard // without its bytes
	size            int         // of each datagram on the wire
	before          float64     // bits a second that were arriving before the probe, or zero if unknown
	firstAt, lastAt time.Duration
	paused          bool
	// gentle datagrams came, with indexes from lowest to highest.
	gentle, lowest, highest int
	fast                    []time.Duration // when each came
}

func (g *rateGauge) count(datagram []byte, now time.Duration) {
	g.bytes += int64(len(datagram) + network.HeaderBytes)
	window := rateWindow(max(g.pace, 1))
	if now-g.countedAt > window/2 {
		g.steadySince = now
	}
	g.countedAt = now
	if now-g.marks[1].at >= window {
		g.marks = [2]byteMark{g.marks[1], {now, g.bytes}}
	}
}

// hearProbeLane takes a beacon, or a datagram of a probe.
func (r *receiver) hearProbeLane(shard frame.Shard, now time.Duration) error {
	if shard.Data > 1 {
		r.hearProbe(shard, now)
		return nil
	}
	b, err := readBeacon(shard.Bytes)
	if err != nil {
		return err
	}
	r.measureDelay(b, r.clock(), now)
	r.reverse, r.reverseAt = b.reverse, now
	g := &r.rateGauge
	if p := g.probe; p != nil && now-p.lastAt > r.link.Jitter {
		g.probe = nil
		r.judgeProbe(p, now)
	}
	if clearlyBelow(b.pace, g.pace) {
		g.overloaded = false
		r.opener.Outage() // the loss so far came from the old pace
	}
	g.pace = b.pace
	return nil
}

func (r *receiver) hearProbe(shard frame.Shard, now time.Duration) {
	g := &r.rateGauge
	p := g.probe
	if p == nil || p.first.Stripe != shard.Stripe || p.first.Session != shard.Session {
		p = &heardProbe{first: shard, firstAt: now, size: len(shard.Bytes) + frame.Overhead + network.HeaderBytes, lowest: shard.Data}
		p.first.Bytes, g.probe = nil, p
		if m := g.marks[0]; g.pace > 0 && m.at > g.steadySince && now > m.at {
			p.before = 8 * float64(g.bytes-m.bytes) / (now - m.at).Seconds()
		}
	}
	p.lastAt, p.paused = now, g.steadySince > p.firstAt
	if shard.Index < shard.Data {
		p.gentle, p.lowest, p.highest = p.gentle+1, min(p.lowest, shard.Index), max(p.highest, shard.Index)
	} else if len(p.fast) < maxFastShards {
		p.fast = append(p.fast, now)
		r.opener.Skip() // a fast train is meant to overflow the link
	}
}

// judgeProbe works out the link's rate, once a probe is over.
func (r *receiver) judgeProbe(p *heardProbe, now time.Duration) {
	const (
		// margin keeps the pace below the link's rate, although the measure is a percent or two off.
		margin = 0.98
		// Loss of up to noticeable more than the gentle train's is taken as chance.
		noticeable = 0.03
	)
	g, spanned := &r.rateGauge, p.highest-p.lowest+1
	fast := p.first.Parity > 0
	if p.paused || spanned < p.first.Data/2 || fast && len(p.fast) < minFastShards/8 || !fast && p.before == 0 {
		return // an outage cut the probe short, or came just before it
	}
	lost := 1 - float64(p.gentle)/float64(spanned)
	if !g.probed {
		g.gentleLoss = lost
	}
	g.gentleLoss = (g.gentleLoss + lost) / 2
	delivered := margin / (1 - min(max(g.gentleLoss, r.link.Loss), 0.5))

	// If the link were merely lossy, the gentle train would lose as much as the rest, give or take
	// chance. The square root of a share of losses has about the same standard error at any share.
	usual, gentle := r.opener.Loss().Rate, max(g.gentleLoss, lost)
	standardError := math.Sqrt(max(2*r.link.Burst-1, 1)/float64(spanned)) / 2
	excess := usual - gentle
	g.overloaded = excess > suspectLoss && math.Sqrt(usual)-math.Sqrt(gentle) > 3*standardError
	// The loss may be from outages that are over, if nearly all has arrived lately.
	g.overloaded = g.overloaded && (fast || delivered*p.before < nearlyAll*float64(g.pace))
	g.probed, g.rate, g.rateAt = true, 0, now
	switch {
	case fast:
		g.rate = int64(delivered * p.fastRate())
		if excess < noticeable && nearlyAll*float64(g.rate) < float64(g.pace) {
			g.rate = g.pace // it fits the link, and a change this small is noise
		}
	case g.overloaded:
		g.rate = int64(delivered * p.before)
	}
}

// fastRate is the bits a second at which the fast train arrived. It leaves out the first and last
// eighths, which jitter spreads out.
func (p *heardProbe) fastRate() float64 {
	middle := p.fast[len(p.fast)/8 : len(p.fast)-len(p.fast)/8]
	return 8 * float64((len(middle)-1)*p.size) / max(middle[len(middle)-1]-middle[0], time.Millisecond).Seconds()
}

// measurement is what the gauges show. The caller holds the lock.
func (r *receiver) measurement(now time.Duration) measurement {
	m := unmeasured
	m.seen = r.seen(now)
	if r.delay > 0 {
		m.delay, m.delayAge = r.delay, now-r.delayAt
	}
	if r.probed {
		m.rate, m.rateAge = r.rate, now-r.rateAt
	}
	return m
}
