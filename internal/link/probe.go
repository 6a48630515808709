package link

import (
	"time"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/link/frame"
)

// A link that is slower than we think drops datagrams, and so does a lossy one. A probe tells them
// apart with a gentle train of padding, which only a lossy link thins out. On a link that is known
// to be slow, a train at the full stated rate follows, to show what the link can carry now.
// journal/learning.md has what probes cost.
const (
	// The gentle train has gentleShards datagrams, at 1/gentleShare of the pace. Where losses come in
	// bursts it is long enough for gentleBursts of them, up to maxGentleShards.
	gentleBursts    = 32
	maxGentleShards = 1024
	gentleShards    = 96
	gentleShare     = 8
	// The fast train lasts fastTime, which is long against a second of jitter.
	fastTime                     = 8 * time.Second
	minFastShards, maxFastShards = 128, 4096
	// Probes take at most 1/probeShare of a busy link's time. An idle link is probed more rarely
	// still, so that 99% of live entries never wait for a fast train.
	probeShare     = 40
	idleProbeShare = 160
	// suspectLoss is how far the loss must exceed the network file's for a probe to be worth sending.
	suspectLoss = 0.08
	// darkBeforeProbing keeps probes out of short outages, in which a link is unlikely to change.
	darkBeforeProbing = 5 * time.Minute
)

// probing is one link's state for sending beacons and probes.
type probing struct {
	nextBeacon time.Duration
	training   bool          // the pacer has a train
	idleAt     time.Duration // when the backlog lane last had nothing queued
	probedAt   time.Duration
	probeTook  time.Duration
	probes     uint16
}

// train is a run of datagrams in the probe lane: one beacon, or one probe. Its first shard.Data
// datagrams leave gap apart, and the shard.Parity after them at fastRate.
type train struct {
	shard    frame.Shard // the next to leave
	gap      time.Duration
	fastRate float64       // bytes a second
	pause    time.Duration // after the train, for the link's queue to drain
	due      time.Duration
	sent     func() // runs on the control loop
}

func (t *train) fast() bool { return t.shard.Index >= t.shard.Data }

// holdsBack reports whether a lane must wait for the train. Live stripes are too small to disturb a
// gentle train, but a fast one would make the link drop them.
func (t *train) holdsBack(lane frame.Lane) bool {
	return t != nil && (lane == frame.Backlog || t.fast())
}

// rateWindow is how long a link must be kept full for its receiver to measure the rate of arrivals.
func rateWindow(pace int64) time.Duration {
	return max(10*time.Second, 256*8*network.MaxDatagram*time.Second/time.Duration(pace))
}

// feedProbeLane sends a probe if one is due, and otherwise a beacon.
func (s *sender) feedProbeLane(now time.Duration) {
	if s.paced.waiting.Load() == 0 {
		s.idleAt = now
	}
	switch {
	case s.format < measuringFormat || s.training:
	case !s.belief.gap && s.probeDue(now):
		s.sendProbe(now)
	default:
		s.sendBeacon(now)
	}
}

func (s *sender) slowed(now time.Duration) bool { return s.pace < s.ceiling(s.link, now) }

func (s *sender) probeDue(now time.Duration) bool {
	full, since := now-s.idleAt > 3*rateWindow(s.pace), now-s.probedAt
	if len(*s.paced.to.Load()) > 1 {
		return false // the far end would count only one of the copies that share the link
	}
	if !full {
		return s.slowed(now) && since > idleProbeShare*s.probeTook
	}
	// A dark link may come back slower, and its first report takes a round trip to ask for a probe.
	unseen := s.long() && !s.belief.lit && s.belief.asOf-s.belief.since > darkBeforeProbing
	return since > probeShare*s.probeTook && (unseen || s.slowed(now) || s.loss().Rate > s.link.Loss+suspectLoss)
}

func (s *sender) sendProbe(now time.Duration) {
	s.probes++
	gentle := min(max(gentleShards, int(gentleBursts*s.link.Burst)), maxGentleShards)
	t := &train{
		shard: frame.Shard{Lane: frame.Probe, Stripe: s.probes, Data: gentle, Bytes: make([]byte, s.shardSize)},
		gap:   s.airtime(gentleShare),
		due:   now + s.airtime(gentleShare),
	}
	if s.slowed(now) {
		// The gentle train can be as quick as on a link at its full rate, if it stays well below the pace.
		ceiling := s.ceiling(s.link, now)
		t.fastRate, t.gap = float64(ceiling)/8, max(time.Duration(float64(t.gap)*float64(s.pace)/float64(ceiling)), s.airtime(2))
		t.shard.Parity = min(max(int(fastTime.Seconds()*t.fastRate)/s.wireBytes(), minFastShards), maxFastShards)
		t.pause = min(fastTime, s.timing.silenceOn(s.link)/4)
	}
	s.probedAt, s.probeTook = now, time.Duration(gentle)*t.gap+s.airtime(t.shard.Parity)
	s.startTrain(t)
}

func (s *sender) startTrain(t *train) {
	s.training = true
	t.sent = func() { s.training = false }
	s.pacer.loop.Post(func() {
		s.pacer.wakeUp(s.paced)
		s.paced.train = t
		s.pacer.run()
	})
}

// sendFromTrain sends the next datagram of a link's train, if one is due.
func (p *pacer) sendFromTrain(o *pacedLink, now time.Duration) bool {
	t := o.train
	if t == nil || t.due > now {
		return false
	}
	bytes := p.transmit(o, nil, o.sealer.Seal(t.shard))
	o.probed.Add(uint64(bytes))

	if t.fast() {
		o.clock += transmission(bytes, t.fastRate)
	} else {
		o.clock += transmission(bytes, o.rate())
	}
	if t.shard.Index++; !t.fast() {
		t.due = max(t.due, now-p.links.Network.Mission(maxCatch)) + t.gap
	}
	if t.shard.Index == t.shard.Data+t.shard.Parity {
		o.clock += t.pause
		o.train = nil
		p.links.control.Post(t.sent)
	}
	return true
}
