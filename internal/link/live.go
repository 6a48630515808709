package link

import (
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/link/erasure"
	"meridian.example/meridian/internal/link/frame"
	"meridian.example/meridian/internal/link/pace"
	"meridian.example/meridian/internal/link/spans"
	"meridian.example/meridian/internal/storage/block"
)

const (
	// liveRisk is the accepted chance of losing a live stripe. It can exceed backlogRisk because a
	// link with room sends everything again by the backlog lane two rounds later
	// (journal/lanes.md).
	liveRisk = 1e-4
	// announcementRisk applies to a stripe with only watermarks and reports. It is high because
	// later stripes repeat them.
	announcementRisk = 0.05
	// A stream that fills a block in every tick is sent in whole blocks, which take fewer bytes and need
	// no encoding. A slower one would wait too long for them (journal/lanes.md). Its rate is smoothed
	// over smoothTicks.
	smoothTicks = 4
	// If more than maxBlocksPerTick are new, the live lane skips them and leaves them to the
	// backlog lane.
	maxBlocksPerTick = 64
	// maxLiveShards bounds a live stripe. maxLiveWait and maxLiveBytes bound the queue of pieces
	// that wait for one.
	maxLiveShards = 1024
	maxLiveWait   = 20 * time.Second
	maxLiveBytes  = 8 << 20
	// While a backlog drains, live stripes are sent busyTicks apart. That delays live entries, but
	// larger stripes need less parity, which shortens the catch-up (journal/lanes.md).
	busyTicks = 20
)

// liveSource tracks which entries the live lanes have been given.
type liveSource struct {
	started     bool
	floodedUpTo entry.Number // own entries up to here have been flooded or skipped
	count       entry.Number // the own stream's length a tick ago
	rate        float64      // own entries a tick, smoothed
	floodedAt   time.Duration
	flooded     []spans.Set // by stream
}

// floodOwnEntries floods the outpost's new entries.
func (l *Links) floodOwnEntries(h *Holdings, now time.Duration) {
	v, count := &l.live, h.Streams.Count(l.Home)
	before := min(v.count, count)
	v.rate += (float64(count-before) - v.rate) / smoothTicks
	v.count = count
	if h.Recovering || count > v.floodedUpTo+maxBlocksPerTick*block.Size {
		v.floodedUpTo = count
	}
	upTo := count
	if v.rate >= block.Size && now-v.floodedAt < 2*l.timing.tick {
		upTo = before / block.Size * block.Size // a tick's wait lets the store seal the block
	}
	for v.floodedUpTo < upTo {
		p, err := h.Streams.Piece(l.Home, v.floodedUpTo+1, upTo, false)
		if err != nil {
			l.damaged(err)
			v.floodedUpTo = upTo
			return
		}
		v.floodedUpTo, v.floodedAt = p.Last(), now
		l.flood(p)
	}
}

// flood offers a piece to every link's live lane, unless it has been flooded before. A relay
// doesn't wait to commit the piece: its home already has, and a gap here must not delay it.
func (l *Links) flood(p block.Piece) {
	const maxRanges = 64
	if !l.live.started || l.routes == nil || l.live.flooded[p.Stream].Covers(p.Range()) {
		return
	}
	seen := l.live.flooded[p.Stream].With(p.Range())
	l.live.flooded[p.Stream] = seen[max(len(seen)-maxRanges, 0):]
	for _, s := range l.out {
		s.offerLive(p)
	}
}

// liveLane is one link's state for sending new entries and announcements.
type liveLane struct {
	queue       []block.Piece
	queuedBytes int
	sending     *pace.Job
	nextFlush   time.Duration
	announcing
	standbyLoad
	adviceRotation adviceCursor
}

func (s *sender) offerLive(p block.Piece) {
	if s.state == resting || s.starved() {
		return
	}
	switch s.routes.role(s.index, p.Stream) {
	case unneeded:
		return
	case standby:
		// A standby path hides losses on the quickest one. That isn't worth slowing a backlog,
		// sending a heavy stream twice, or crowding a short link.
		now := s.now()
		if s.weighStandby(p, now); s.belief.lit && (s.busy() || p.Count == block.Size) || s.crowded(now) {
			return
		}
	case quickest:
	}
	// An overflow drops the whole queue. That leaves a few long gaps, which are cheaper to report
	// than many short ones.
	if s.queuedBytes > maxLiveBytes || s.airtime(s.ShardsFor(s.queuedBytes)) > maxLiveWait {
		s.queue, s.queuedBytes = nil, 0
	}
	s.queue, s.queuedBytes = append(s.queue, p), s.queuedBytes+len(p.Data)
}

// flushLive sends the next live stripe, if one is due.
func (s *sender) flushLive(now time.Duration) {
	queued := s.ShardsFor(s.queuedBytes)
	overfull := queued >= maxLiveShards || s.airtime(queued) > maxLiveWait/2
	if s.sending != nil || now < s.nextFlush && !overfull {
		return
	}
	period := s.timing.tick
	switch {
	case s.long() && s.busy():
		period *= busyTicks
	case s.long() || !s.belief.lit:
		period = s.timing.report
	}
	if s.state == resting {
		s.sendGapProbe(now)
		return
	}
	period = min(period, max(s.passLeft(now)/2, s.timing.tick)) // the last entries must leave before the pass ends
	s.nextFlush = now + period - s.timing.tick/2

	payload, f := s.takeLive()
	payload = s.appendAnnouncements(payload, now)
	announced := len(payload)
	payload = s.appendChunks(payload, now)
	entries := f != nil || len(payload) > announced // chunks are as slow to repeat as entries
	if len(payload) == 0 {
		return
	}
	payload = s.incarnations.appendLabels(payload, len(s.in))
	k := s.ShardsFor(len(payload))
	parity := s.liveParity(k, entries, period/2)
	if overfull {
		parity = min(parity, affordableParity(k, s.loss()))
	}
	st := &pace.Job{Stripe: s.Cut(frame.Live, payload, parity)}
	if s.long() && s.busy() {
		st.Gap = period / 2 / time.Duration(k+parity)
	} else if s.long() && parity > 0 {
		st.Gap, st.SpreadFrom = period/2/time.Duration(parity), k
	}
	if overfull {
		st.Gap = 0
	}
	if s.starved() { // parity makes even announcements dear, and the backlog must get the rest
		const share, mostFloods = 50, 2
		s.nextFlush = max(s.nextFlush, now+min(share*s.airtime(k+parity), mostFloods*s.timing.flood))
	} else if !s.long() && s.busy() { // fewer and larger stripes need less of it
		const share = 8
		s.nextFlush = max(s.nextFlush, now+min(share*pace.Transmission(parity*(st.Size+frame.Overhead+network.HeaderBytes), s.paced.Rate()), busyTicks*s.timing.tick))
	}
	s.sending = st
	s.launch(st, f, func() {
		if s.sending == st {
			s.sending = nil
			if s.queuedBytes > 0 && s.now() > s.nextFlush+s.timing.tick/2 || overfull {
				s.flushLive(s.now())
			}
		}
	})
}

// liveParity is how many parity shards k live data shards get. A busy link spreads the stripe over
// the time spread.
func (s *sender) liveParity(k int, entries bool, spread time.Duration) int {
	loss, risk, limit := s.loss(), liveRisk, 4*k+12
	switch {
	case s.busy(): // backlog shards come between live ones, and take most of any burst
		loss.Burst *= min(1, float64(s.airtime(k))/float64(spread))
	case s.long() && entries: // there is room to outlast a burst
		limit += 96
	}
	if !entries {
		risk = announcementRisk
	}
	return loss.Parity(k, risk, min(int(float64(limit)/(1-loss.Clamp().Rate)), erasure.MaxShards-k))
}

// affordableParity is the parity for k data shards that makes up for the mean loss, with half as much again. A live
// lane that has fallen behind sends no more, since an overflow of its queue loses far more than bursts do.
func affordableParity(k int, loss erasure.Loss) int {
	return int(1.5*float64(k)/(1-loss.Clamp().Rate)) + 1 - k
}

// takeLive starts a payload with the queued pieces. The flight is nil if there are none.
func (s *sender) takeLive() (payload []byte, f *flight) {
	if len(s.queue) == 0 {
		return nil, nil
	}
	f = &flight{kind: liveCopy, entries: make([]spans.Set, len(s.in))}
	for len(s.queue) > 0 && s.ShardsFor(len(payload)) < maxLiveShards {
		p := s.queue[0]
		s.queue[0] = block.Piece{}
		s.queue, s.queuedBytes = s.queue[1:], s.queuedBytes-len(p.Data)
		payload = appendPiece(payload, p)
		f.entries[p.Stream] = f.entries[p.Stream].With(p.Range())
	}
	return payload, f
}

func (l *Links) damaged(err error) {
	l.warn("cannot read entries to send", "err", err)
	if l.Damaged != nil {
		l.Damaged(err)
	}
}
