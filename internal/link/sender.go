package link

import (
	"slices"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/link/erasure"
	"meridian.example/meridian/internal/link/frame"
	"meridian.example/meridian/internal/link/pace"
	"meridian.example/meridian/internal/link/policy"
	"meridian.example/meridian/internal/link/spans"
	"meridian.example/meridian/internal/link/stripes"
)

// sender decides what goes out on one link. It belongs to the control loop.
type sender struct {
	*Links
	stripes.Size
	aim
	link         network.Link
	index        int // in Network.Links
	paced        *pace.Link
	part         int // its rank among the links to the far end
	groupBlocks  int // the most in a group
	use          usage
	current      conditions   // as of the last tick
	pace         int64        // bits a second: the stated rate, within what an emulator can carry
	measuredLoss erasure.Loss // as of the last tick
	unsettled    bool         // it may be far too low
	past         pastLoss
	trust
	overdrive
	caller
	ages         ages
	contactsCopy contactsCopy
	missedAt     atomic.Int64 // see Unanswered
	nextBeacon   time.Duration
	leaderState
}

// leaderState is the part of a sender that is discarded when leadership changes.
type leaderState struct {
	flights []*flight
	// wary is the loss that backlog stripes expect while some that failed are sent again. The measured loss is an
	// average, and a slow link takes more than that from a burst.
	wary float64
	liveLane
	backlogLane
	groupLane
}

// flight is a stripe's entries, which were queued or sent too recently for any report to show
// whether they arrived.
type flight struct {
	kind        flightKind
	policy.Span             // pending until the last shard has left
	entries     []spans.Set // by stream
	expected    float64     // the loss that a backlog stripe was sized for
	needs       float64     // the share of its shards that must arrive, if that is known
}

// flightKind says which copy of its entries a flight is.
type flightKind int

const (
	liveCopy flightKind = iota
	backlogCopy
	spareCopy // sent in case an outage took the others
)

const (
	pending = policy.Queued
	// maxFlights is only reached when reports have stopped. The oldest flights are then forgotten,
	// so their entries are sent again.
	maxFlights = 4096
)

func (l *Links) newSender(link network.Link, key frame.Key) *sender {
	s := &sender{Links: l, Size: stripes.SizeOn(link), link: link, index: slices.Index(l.Network.Links, link)}
	for _, other := range l.Network.Links[:s.index] {
		if other.To == link.To {
			s.part++
		}
	}
	s.groupBlocks = l.groupBlocksTo(link.To)
	s.belief.lit, s.paced = true, l.pacer.NewLink(key)
	s.startAiming()
	s.followConditions(l.now())
	s.followLoss(l.now())
	return s
}

func (s *sender) reset() {
	s.leaderState = leaderState{}
	s.paced.Clear()
}

func (s *sender) long() bool { return s.delay() >= longDelay }

// far is the far end's newest report, or nil.
func (s *sender) far() *report { return s.announcer.reports[s.link.To] }

// farHolds is what the far end is known to hold of a stream.
func (s *sender) farHolds(stream entry.Outpost) spans.Set {
	if far := s.far(); far != nil {
		return far.held[stream]
	}
	return s.openings[stream]
}

// wanted reports whether the far end accepts a stream. An outpost accepts its own stream only
// while it is recovering.
func (s *sender) wanted(stream entry.Outpost) bool {
	return stream != s.link.To || s.far() != nil && s.far().recovering
}

// airtime is how long the link takes to send this many full datagrams.
func (s *sender) airtime(shards int) time.Duration {
	return pace.Transmission(shards*s.WireBytes(), s.paced.Rate())
}

// landStripes ends the flights that the far end's report must show by now, and those with too little
// parity for the loss that has come to light. What the report doesn't show is then sent again.
func (s *sender) landStripes(now time.Duration) {
	arrives := 1 - s.loss().Rate
	s.flights = slices.DeleteFunc(s.flights, func(f *flight) bool { return f.needs > arrives && f.End != pending })
	far := s.far()
	if far == nil {
		return
	}
	shown := s.arrivedBy(far, now) - far.lag - 2*s.link.Jitter - s.timing.slackOn(s.link)
	s.flights = slices.DeleteFunc(s.flights, func(f *flight) bool {
		if f.End < shown && f.kind == backlogCopy {
			s.checkDelivery(f, far)
		}
		return f.End < shown
	})
}

// checkDelivery has the next stripes expect less to arrive than one that failed, or as is now measured.
// Each that arrives wins a little back.
func (s *sender) checkDelivery(f *flight, far *report) {
	const setback, regain, most = 0.6, 1.02, 0.96 // journal/groups.md
	for stream, sent := range f.entries {
		if missing := sent.Minus(far.held[stream]).Size(); missing > 0 {
			s.warn("sending again what a report shows missing", "to", s.Network.Name(s.link.To), "entries", missing)
			s.wary = max(s.wary, min(1-(1-max(f.expected, s.loss().Rate))*setback, most))
			return
		}
	}
	s.wary = max(1-(1-s.wary)*regain, 0)
}

// launch hands a stripe to the pacer. done runs once it has left or been dropped.
func (s *sender) launch(st *pace.Job, f *flight, done func()) {
	if f != nil {
		f.Start, f.End, f.needs = pending, pending, float64(len(st.Data)/st.Size)/float64(st.Shards())
		s.flights = append(slices.Delete(s.flights, 0, len(s.flights)/maxFlights), f)
	}
	st.Sent = func(left policy.Span, _ int) {
		if f != nil {
			f.Span = left
		}
		done()
	}
	s.widenAim(st)
	s.paced.Enqueue(st)
}

// flown is a stream's entries in flight, by kind.
type flown [spareCopy + 1]spans.Set

func (f *flown) all() spans.Set { return spans.Of(slices.Concat(f[:]...)...) }

// inFlight is a stream's entries in the flights that ended after a time, or in the live lane's queue.
func (s *sender) inFlight(stream entry.Outpost, since time.Duration) *flown {
	var all flown
	for _, f := range s.flights {
		if f.End < since {
			continue
		}
		ranges := &all[f.kind]
		for _, r := range f.entries[stream] {
			// Most flights carry on from the last, and joining them here saves sorting thousands.
			if n := len(*ranges); n > 0 && (*ranges)[n-1].Last+1 == r.First {
				(*ranges)[n-1].Last = r.Last
			} else {
				*ranges = append(*ranges, r)
			}
		}
	}
	for _, p := range s.queue { // on a busy link these wait for longer than the backlog lane does
		if p.Stream == stream {
			all[liveCopy] = append(all[liveCopy], p.Range())
		}
	}
	for kind, ranges := range all {
		all[kind] = spans.Of(ranges...)
	}
	return &all
}
