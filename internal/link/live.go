package link

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/parcel"
	"meridian.example/meridian/internal/base/spans"
	"meridian.example/meridian/internal/link/erasure"
	"meridian.example/meridian/internal/link/frame"
	"meridian.example/meridian/internal/link/pace"
	"meridian.example/meridian/internal/link/policy"
	"meridian.example/meridian/internal/storage/block"
)

const (
	// liveRisk is the accepted chance of losing a live stripe. A link with room sends its entries
	// again two rounds later (journal/lanes.md).
	liveRisk = 1e-4
	// announcementRisk applies to a stripe with only watermarks and reports. It is high because
	// later stripes repeat them.
	announcementRisk = 0.05
	// A stream that fills a block in every tick is sent in whole blocks, which take fewer bytes and need
	// no encoding. A slower one would wait too long for them (journal/lanes.md). Its rate is smoothed
	// over smoothTicks. Its blocks keep their model only once half of that rate has lasted for lastingTicks,
	// so the burst that follows a stall can be read behind a gap.
	smoothTicks, lastingTicks = 4, 60
	// If more than maxBlocksPerTick are new, the live lane skips them and leaves them to the
	// repair lane.
	maxBlocksPerTick = 64
	// maxLiveShards bounds a live stripe. maxLiveWait and memory.Live bound the queue of pieces
	// that wait for one.
	maxLiveShards = 1024
	maxLiveWait   = 20 * time.Second
	// While a backlog drains, live stripes are sent busyTicks apart. That delays live entries, but
	// larger stripes need less parity, which shortens the catch-up (journal/lanes.md).
	busyTicks = 20
	// Beside a backlog, live entries that would take over mostLoad of what the link delivers take turns (turns.go), since they
	// and their parity would not fit the lane's share. Beyond starvingLoss they get no stripes, since a stripe takes twice the bytes of a group.
	mostLoad, starvingLoss = 0.55, 0.75
)

// liveSource tracks which entries the live lanes have been given.
type liveSource struct {
	started     bool
	floodedUpTo entry.Number // own entries up to here have been flooded or skipped
	count       entry.Number // the own stream's length a tick ago
	rate        float64      // own entries a tick, smoothed
	lasting     float64      // the same, over lastingTicks
	floodedAt   time.Duration
	flooded     []spans.Set // by stream
}

// floodOwnEntries floods the outpost's new entries.
func (l *Links) floodOwnEntries(h *Holdings, now time.Duration) {
	v, count := &l.source, h.Streams.Count(l.Home)
	before := min(v.count, count)
	v.rate += (float64(count-before) - v.rate) / smoothTicks
	v.lasting += (float64(min(count-before, 2*block.Size)) - v.lasting) / lastingTicks
	v.count = count
	if h.Recovering || count > v.floodedUpTo+maxBlocksPerTick*block.Size {
		v.floodedUpTo = count
	}
	upTo := count
	if v.rate >= block.Size && now-v.floodedAt < 5*l.timing.tick/2 { // after part of a block, the next whole one takes two ticks
		upTo = before / block.Size * block.Size // a tick's wait lets the store seal the block
	}
	for v.floodedUpTo < upTo {
		p, err := h.Streams.Piece(l.Home, v.floodedUpTo+1, upTo, v.lasting < block.Size/2)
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
	if !l.source.started || l.routes == nil || l.source.flooded[p.Stream].Covers(p.Range()) {
		return
	}
	seen := l.source.flooded[p.Stream].With(p.Range())
	l.source.flooded[p.Stream] = seen[max(len(seen)-maxRanges, 0):]
	for _, s := range l.out {
		s.live.offerLive(p)
	}
}

// liveLane sends new entries and announcements on one link, each once, in stripes. It belongs to the control loop, and lasts for one leadership.
type liveLane struct {
	*channel
	busy    func() bool // whether a backlog is filling the link
	retired bool
	flights flights
	// load is the share of what the link delivers that live entries need, and share is what stripes take of its rate.
	load, share float64
	// offered and cut are the bytes of both since weighedAt.
	offered, cut int
	weighedAt    time.Duration
	// An overloaded link sends only some new entries ahead of its backlog. A starved one leaves that to the repair lane.
	overloaded, starved bool
	turns
	behindGaps int64 // about how many bytes wait behind gaps at the far end
	// backlogFrom is where each stream's backlog starts, or 0 if it has none.
	backlogFrom [entry.MaxOutposts]entry.Number
	passState
}

// passState is the part of a live lane that starts afresh with each pass.
type passState struct {
	queue       []block.Piece
	queuedBytes int
	// unread has the blocks that must be made plain before they join the queue.
	unread      []block.Piece
	unreadBytes int
	parcels     liveParcels
	sending     *pace.Job
	nextFlush   time.Duration
	announcing
	standbyLoad
	adviceRotations [adviceKinds]adviceCursor
}

func (s *liveLane) breakOff() {
	// A receiver gives up on a stripe long before the next pass, so one that is cut short is useless.
	s.flights.end(func(f *flight) bool { return f.End == pending })
	s.passState = passState{}
}

// makeWayFor weighs the load, over about a flood, and decides whether live entries must make way for a backlog.
func (s *liveLane) makeWayFor(b *backlog) {
	now, arrives := s.now(), 1-s.loss().Clamp().Rate
	if span := min(now-s.weighedAt, s.timing.flood); span >= s.timing.round/2 {
		follow := func(mean *float64, bytes int, rate float64) {
			*mean += (float64(bytes)/rate - *mean*span.Seconds()) / s.timing.flood.Seconds()
		}
		follow(&s.load, s.offered, s.paced.Rate()*arrives)
		follow(&s.share, s.cut, s.paced.Rate())
		s.offered, s.cut, s.weighedAt = 0, 0, now
	}
	takes := func(shards int) time.Duration { return s.airtime(int(float64(shards) / arrives)) }
	s.overloaded = s.load > mostLoad && takes(b.unsent) > maxLiveWait
	s.behindGaps = int64(float64(s.far().behindGaps()) * b.bytesPerEntry() * plainGrowth)
	s.starved = s.long() && 1-arrives > starvingLoss && takes(b.lacking) > s.delay()/starvedBatches
}

// inFlight is a stream's entries in the stripes that are counted on, or in the queue for one.
func (s *liveLane) inFlight(stream entry.Outpost) spans.Set {
	entries := s.flights.entries(stream)
	for _, p := range slices.Concat(s.queue, s.unread) {
		if p.Stream == stream {
			entries = append(entries, p.Range())
		}
	}
	return spans.Of(entries...)
}

// land ends the flights that the far end's report must show by now, and those that came near an outage. It doubts those with too
// little parity for the reported loss, for as long as that lasts. The repair lane sends what the far end lacks of them all.
func (s *liveLane) land(now time.Duration) {
	far, shown, arrives, edge := s.far(), -pending, 1-s.loss().Rate, s.timing.edge-s.timing.report
	if far != nil {
		shown = s.arrivedBy(far, now) - far.lag - 2*s.link.Jitter - s.timing.slackOn(s.link)
	}
	var dark policy.Outages
	if len(s.flights) > 0 {
		dark = s.outlook.Dark.Since(s.flights[0].Start - edge)
	}
	s.flights.end(func(f *flight) bool {
		if f.End >= shown {
			f.doubted = f.End != pending && f.needs > arrives
			return f.End != pending && len(dark) > 0 && dark.Lit(policy.Span{Start: f.Start - edge, End: f.End + edge}) < 1
		}
		for stream, sent := range f.entries {
			if missing := sent.Minus(far.held[stream]).Size(); missing > 0 && s.long() && !f.doubted {
				s.warn("sending again what a report shows missing", "to", s.net().Name(s.link.To), "entries", missing)
			}
		}
		return true
	})
}

// launch hands a stripe to the pacer. done runs once it has left or been dropped.
func (s *liveLane) launch(st *pace.Job, f *flight, done func()) {
	if f != nil {
		f.Start, f.End, f.needs = pending, pending, float64(len(st.Data)/st.Size)/float64(st.Shards())
		s.flights.add(f)
	}
	s.sending, st.Sent = st, func(left policy.Span, _ int) {
		if f != nil {
			f.Span = left
		}
		if s.sending == st && !s.retired {
			s.sending = nil
			done()
		}
	}
	if s.cut += st.Shards() * st.Size; !s.busy() {
		s.widenAim(st)
	}
	s.paced.Enqueue(st)
}

func (s *liveLane) offerLive(p block.Piece) {
	if s.state == resting {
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
	bytes, unread := len(p.Data), s.wouldLieUnread(p)
	if unread {
		bytes = int(plainGrowth * float64(bytes))
	}
	if s.offered += bytes; !s.admits(p, bytes, s.now()) || s.starved {
		return
	}
	// An overflow drops the whole queue. That leaves a few long gaps, which are cheaper to report
	// than many short ones.
	waiting, patience := s.queuedBytes+s.unreadBytes, maxLiveWait
	if s.overloaded { // a turn's pieces come all at once
		patience = s.timing.flood
	}
	if s.liveShare.Hold(int64(waiting)); s.liveShare.Over() || s.airtime(s.ShardsFor(waiting)) > patience {
		s.queue, s.queuedBytes, s.unread, s.unreadBytes = nil, 0, nil, 0
	}
	if unread {
		s.unread, s.unreadBytes = append(s.unread, p), s.unreadBytes+len(p.Data)
	} else {
		s.enqueue(p)
	}
}

func (s *liveLane) enqueue(p block.Piece) {
	s.queue, s.queuedBytes = append(s.queue, p), s.queuedBytes+len(p.Data)
}

// forget drops all that the lane has of a stream, whose incarnation has changed.
func (s *liveLane) forget(stream entry.Outpost) {
	without := func(pieces []block.Piece, bytes *int) []block.Piece {
		return slices.DeleteFunc(pieces, func(p block.Piece) bool {
			if p.Stream == stream {
				*bytes -= len(p.Data)
			}
			return p.Stream == stream
		})
	}
	s.queue, s.unread, s.passedOver[stream] = without(s.queue, &s.queuedBytes), without(s.unread, &s.unreadBytes), nil
	s.parcels.forget(stream)
	for _, f := range s.flights {
		f.entries[stream], f.parcels = nil, f.parcels.without(func(r parcel.Route) bool { return r.Stream == stream })
	}
}

// flushLive sends the next live stripe, if one is due.
func (s *liveLane) flushLive(now time.Duration) {
	s.makePlain()
	s.liveShare.Hold(int64(s.queuedBytes + s.unreadBytes + s.parcels.bytes))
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
	spread := max(min(period, s.passLeft(now))/2, 1)
	parity := s.liveParity(k, entries, spread)
	if overfull {
		parity = min(parity, affordableParity(k, s.loss()))
	}
	st := &pace.Job{Stripe: s.Cut(frame.Live, payload, parity)}
	if s.long() && s.busy() {
		st.Gap = spread / time.Duration(k+parity)
	} else if s.long() && parity > 0 {
		st.Gap, st.SpreadFrom = spread/time.Duration(parity), k
	}
	if overfull {
		st.Gap = 0
	}
	if s.starved { // parity makes even announcements dear, and the backlog must get the rest
		const share, mostFloods = 50, 2
		s.nextFlush = max(s.nextFlush, now+min(share*s.airtime(k+parity), mostFloods*s.timing.flood))
	} else if !s.long() && s.busy() { // fewer and larger stripes need less of it
		const share = 8
		s.nextFlush = max(s.nextFlush, now+min(share*pace.Transmission(parity*(st.Size+frame.Overhead+network.HeaderBytes), s.paced.Rate()), busyTicks*s.timing.tick))
	}
	s.launch(st, f, func() {
		if s.queuedBytes > 0 && s.now() > s.nextFlush+s.timing.tick/2 || overfull {
			s.flushLive(s.now())
		}
	})
}

// liveParity is how many parity shards k live data shards get. A busy link spreads the stripe over
// the time spread.
func (s *liveLane) liveParity(k int, entries bool, spread time.Duration) int {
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

// takeLive starts a payload with the queued pieces and parcels. The flight is nil if there are none.
func (s *liveLane) takeLive() (payload []byte, f *flight) {
	if len(s.queue)+len(s.parcels.queue) == 0 {
		return nil, nil
	}
	f = &flight{entries: make([]spans.Set, len(s.in))}
	for len(s.queue) > 0 && s.ShardsFor(len(payload)) < maxLiveShards {
		p := s.queue[0]
		s.queue[0] = block.Piece{}
		s.queue, s.queuedBytes = s.queue[1:], s.queuedBytes-len(p.Data)
		payload = appendPiece(payload, p)
		f.entries[p.Stream] = f.entries[p.Stream].With(p.Range())
	}
	return s.parcels.take(payload, f, maxLiveShards*int(s.Size)), f
}

func (l *Links) damaged(err error) {
	l.warn("cannot read entries to send", "err", err)
	if l.Damaged != nil {
		l.Damaged(err)
	}
}
