package link

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/link/frame"
)

// delayGauge measures an inbound link's delay from its beacons.
//
// The difference between our clock and a beacon's is the delay plus the skew between the two
// outposts' clocks. While both directions are lit, beacons give that difference for each, and the
// skew cancels in their sum. The skew is remembered. So the first beacons after a blackout give the
// new delay, a light time before any round trip could.
type delayGauge struct {
	// ahead is how far the last few beacons' clocks were ahead of this process's time. The highest
	// counts, because a queue or a stall can only make a beacon late.
	ahead    []time.Duration
	beaconAt time.Duration // when the last came
	lastSent entry.Time    // its clock
	inStep   int           // how many in a row have taken as long as the one before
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

// onTime reports whether a beacon took as long to come as the one before. Those that waited for a paused
// process are read all at once, and say nothing of the link. But a stall between two of them can look like
// their spacing. Waiting only makes a beacon late, so one that says the link is now longer needs a run of others.
func (r *receiver) onTime(b beacon, clock entry.Time, now time.Duration) bool {
	const run = 4 // a longer one would outlast the sender's wait for it (awaitsBeacon)
	sentApart, cameApart := b.clock.Sub(r.lastSent), now-r.beaconAt
	r.lastSent, r.beaconAt = b.clock, now
	if (cameApart - sentApart).Abs() > min(sentApart, r.timing.round)/2 {
		r.inStep = 0
		return false
	}
	r.inStep++
	late := clock.Sub(b.clock) + r.skew - time.Duration(r.lightTime.Load())
	return r.inStep >= run || late <= r.link.Jitter+r.timing.round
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

// hearBeacon takes a datagram of the Beacon lane. Introductions come there too.
func (r *receiver) hearBeacon(shard frame.Shard, now time.Duration) error {
	if shard.Data > 1 {
		return nil
	}
	b, err := readBeacon(shard.Bytes)
	if err != nil {
		return err
	}
	r.reverse, r.reverseAt = b.reverse, now
	r.followPace(b.pace)
	if clock := r.clock(); r.onTime(b, clock, now) {
		r.measureDelay(b, clock, now)
	}
	return nil
}

// measurement is what the gauges show. The caller holds the lock.
func (r *receiver) measurement(now time.Duration) measurement {
	m := unmeasured
	// Beacons that stop while the link is lit tell their sender that its address is dead (aim.go).
	if now-r.beaconAt <= time.Duration(missedCallsAt(min(r.opener.Loss().Rate, knockLoss)))*r.timing.round || now-r.lastHeard > r.silence {
		m.seen = r.seen(now)
	}
	if r.delay > 0 {
		m.delay, m.delayAge = r.delay, now-r.delayAt
	}
	return m
}
