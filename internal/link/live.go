package link

import (
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/link/frame"
	"meridian.example/meridian/internal/link/spans"
	"meridian.example/meridian/internal/storage/block"
)

const (
	// liveRisk is the chance of losing a live group. On a link with room to
	// spare, the backlog lane sends everything again two rounds later.
	liveRisk = 1e-4
	// newsRisk is the same for marks and reports alone, which the next group repeats.
	newsRisk = 0.05
	// A stream that fills a block in this many ticks goes in whole blocks,
	// which cost half the bytes and need no encoding.
	blockTicks = 4
	// maxCutBlocks bounds one cut. The backlog lane takes what it skips.
	maxCutBlocks = 64
	// maxLiveShards bounds a live group, and maxLiveWait the queue before it.
	maxLiveShards = 1024
	maxLiveWait   = 20 * time.Second
	maxLiveBytes  = 8 << 20
	// While a backlog drains, live groups go this many ticks apart. Larger
	// groups need less parity, and each byte saved shortens the catch-up.
	busyTicks = 12
)

// liveSource is where new entries enter the live lanes.
type liveSource struct {
	started bool
	cut     entry.Number // own entries up to here have been dealt with
	count   entry.Number // the own stream's length a tick ago
	rate    float64      // own entries a tick, smoothed
	cutAt   time.Duration
	flooded []spans.Set // by stream
}

// cutLive floods the outpost's new entries.
func (l *Links) cutLive(h *Holdings, now time.Duration) {
	v, count := &l.live, h.Streams.Count(l.Home)
	before := min(v.count, count)
	v.rate += (float64(count-before) - v.rate) / blockTicks
	v.count = count
	if h.Recovering || count > v.cut+maxCutBlocks*block.Size {
		v.cut = count
	}
	upTo := count
	if v.rate*blockTicks >= block.Size && now-v.cutAt < 2*blockTicks*l.timing.tick {
		upTo = before / block.Size * block.Size // a tick's wait lets the store seal the block
	}
	for v.cut < upTo {
		p, err := h.Streams.Piece(l.Home, v.cut+1, upTo, false)
		if err != nil {
			l.damaged(err)
			v.cut = upTo
			return
		}
		v.cut, v.cutAt = p.Last(), now
		l.flood(p)
	}
}

// flood passes a piece on, if it has not come this way before. Relays don't
// wait to commit it: its home has, and a gap here must not hold it up.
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

// liveLane is one link's share of the flood.
type liveLane struct {
	queue       []block.Piece
	queuedBytes int
	sending     *group
	nextFlush   time.Duration
	nextFlood   time.Duration
	nextRelay   time.Duration // of other outposts' reports
}

func (s *sender) offerLive(p block.Piece) {
	switch s.routes.role(s.index, p.Stream) {
	case unneeded:
		return
	case standby:
		// A second path hides the loss of the first, but is not worth taking
		// from a backlog, or doubling a heavy stream for.
		if s.belief.lit && (s.busy || p.Count == block.Size) {
			return
		}
	case quickest:
	}
	// An overflow drops the whole queue, which leaves few and long gaps.
	if s.queuedBytes > maxLiveBytes || s.airtime(shardsFor(s.queuedBytes)) > maxLiveWait {
		s.queue, s.queuedBytes = nil, 0
	}
	s.queue, s.queuedBytes = append(s.queue, p), s.queuedBytes+len(p.Data)
}

// flushLive sends the next live group, if one is due.
func (s *sender) flushLive(now time.Duration) {
	overfull := shardsFor(s.queuedBytes) >= maxLiveShards
	if s.sending != nil || now < s.nextFlush && !overfull {
		return
	}
	period := s.timing.tick
	switch {
	case s.long() && s.busy:
		period *= busyTicks
	case s.long() || !s.belief.lit:
		period = s.timing.report
	}
	s.nextFlush = now + period - s.timing.tick/2

	parcel, f := s.takeLive()
	parcel = s.appendNews(parcel, now)
	if len(parcel) == 0 {
		return
	}
	parcel = s.names.appendLabels(parcel, len(s.in))
	k := shardsFor(len(parcel))
	parity := s.liveParity(k, f != nil, period/2)
	g := newGroup(frame.Live, parcel, parity)
	if s.long() && s.busy {
		g.gap = period / 2 / time.Duration(k+parity)
	} else if s.long() && parity > 0 {
		g.gap, g.spreadFrom = period/2/time.Duration(parity), k
	}
	if overfull {
		g.gap = 0
	}
	s.sending = g
	s.launch(g, f, func() {
		if s.sending == g {
			s.sending = nil
			if s.queuedBytes > 0 && s.now() > s.nextFlush+s.timing.tick/2 || overfull {
				s.flushLive(s.now())
			}
		}
	})
}

// liveParity sizes the parity of k live shards, which a busy link sends over spread.
func (s *sender) liveParity(k int, entries bool, spread time.Duration) int {
	loss, risk, limit := s.loss(), liveRisk, 4*k+12
	switch {
	case s.busy: // backlog shards come between live ones, and take most of any burst
		loss.Burst *= min(1, float64(s.airtime(k))/float64(spread))
	case s.long() && entries: // there is room to outlast a burst
		limit += 96
	}
	if !entries {
		risk = newsRisk
	}
	return loss.Parity(k, risk, limit)
}

// takeLive starts a parcel with the queued pieces. The flight is nil if there are none.
func (s *sender) takeLive() (parcel []byte, f *flight) {
	if len(s.queue) == 0 {
		return nil, nil
	}
	f = &flight{lane: frame.Live, entries: make([]spans.Set, len(s.in))}
	for len(s.queue) > 0 && shardsFor(len(parcel)) < maxLiveShards {
		p := s.queue[0]
		s.queue[0] = block.Piece{}
		s.queue, s.queuedBytes = s.queue[1:], s.queuedBytes-len(p.Data)
		parcel = appendPiece(parcel, p)
		f.entries[p.Stream] = f.entries[p.Stream].With(p.Range())
	}
	return parcel, f
}

// appendNews adds marks and reports. They go often on the two quickest ways to
// the far end, and now and then on every link, which is what guarantees that
// they get there when beliefs about links are wrong.
func (s *sender) appendNews(parcel []byte, now time.Duration) []byte {
	all, relay := now >= s.nextFlood, now >= s.nextRelay
	if all {
		s.nextFlood = now + s.timing.flood
	}
	if relay {
		s.nextRelay = now + s.timing.round
	}
	for i, r := range s.news.reports {
		origin := entry.Outpost(i)
		own := origin == s.Home
		if !own && !all && s.routes.role(s.index, origin) == unneeded {
			continue
		}
		for _, m := range s.news.marks[2*i:][:2] {
			if m != nil {
				parcel = appendMark(parcel, *m)
			}
		}
		// A neighbour on a short link needs our report at once, or it would
		// send again what we have just been given.
		if r != nil && origin != s.link.To && (all || relay || own && !s.long() && r.made == now) {
			parcel = r.append(append(parcel, tagReport), now)
		}
	}
	return parcel
}

func (l *Links) damaged(err error) {
	l.warn("cannot read entries to send", "err", err)
	if l.Damaged != nil {
		l.Damaged(err)
	}
}
