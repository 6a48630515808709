package link

import (
	"math/bits"
	"time"

	"meridian.example/meridian/internal/link/frame"
	"meridian.example/meridian/internal/link/spans"
)

const (
	// backlogRisk is the accepted chance of losing a backlog stripe. It is low because a lost
	// stripe holds up all later entries for a round trip. journal/repair.md has its cost in
	// parity.
	backlogRisk = 1e-5
	// A failover or a blackout wastes the stripe that is being sent. So sending one may take at
	// most stripeTime, or the light time divided by stripesPerDelay if that is longer.
	stripeTime      = time.Minute
	stripesPerDelay = 6
	// shortStripe is the most shards in a stripe on a short link, where a round trip is cheap.
	shortStripe = 1024
	// The size of stripes is halved each time that failures outnumber arrivals by failuresToHalve
	// more.
	failuresToHalve = 4
	// cyclesPerDelay is the most times that a dark link repeats a small backlog in one light time.
	// More repeats deliver it sooner when the link returns, and cost bytes (journal/repair.md).
	cyclesPerDelay = 8
)

// backlogLane is one link's state for sending what the far end lacks.
type backlogLane struct {
	job      *buildJob // being built
	busy     bool      // the last stripe was full
	planDue  bool      // a round has begun since the last plan
	failures int
	repeats  int // how many of the next stripes carry retransmissions
	cycle    cycle
	covers   [len(outageLengths)]*cover
	restTill time.Duration
	nextPlan time.Duration // on a short link
}

// cycle is one pass over a backlog that is too small to keep a dark link busy.
type cycle struct {
	next time.Duration // the soonest that another may begin
	sent []spans.Set
}

// prompt reports whether the link repairs gaps at once, and not at the next round. That pays where
// a repair takes only seconds. A recovering outpost doesn't hurry, so that the report with its
// ballot goes ahead of the entries from its backup.
func (s *sender) prompt() bool { return s.belief.lit && !s.long() && !s.names.Recovering }

// feedBacklog starts building the next stripe while half of the previous one is still queued, so
// that the link never idles.
func (s *sender) feedBacklog(now time.Duration, round bool) {
	s.planDue = s.planDue || round
	if s.prompt() && now >= s.nextPlan {
		s.planDue, s.restTill, s.nextPlan = true, 0, now+s.timing.replan-s.timing.tick/2
	}
	limit := s.stripeShards(now)
	// Even when stripes are small, the queue must last until the next tick, which may come late.
	low := s.airtime(int(s.paced.waiting.Load())) <= max(s.airtime(limit/2), 3*s.timing.tick)
	if s.belief.gap || s.job != nil || !low || now < s.restTill || !s.busy && !s.planDue {
		return
	}
	s.planDue = false
	job := s.plan(now)
	if job == nil {
		s.busy = false
		return
	}
	job.shards, job.loss, job.spare = limit, s.loss(), s.spare(now)
	s.job = job
	s.building.Post(func() {
		b := job.build()
		s.control.Post(func() {
			if s.job == job {
				s.job = nil
				s.sendBuilt(job, b)
			}
		})
	})
}

func (s *sender) sendBuilt(job *buildJob, b buildResult) {
	now := s.now()
	if b.err != nil {
		s.damaged(b.err)
	}
	s.busy = b.full
	if job.cover != nil {
		*job.cover = *b.cover
	}
	if b.stripe == nil {
		return
	}
	if job.cover == nil {
		s.use.observe(b.entries, len(b.stripe.data))
	}
	for stream, sent := range s.cycle.sent {
		s.cycle.sent[stream] = sent.With(b.entries[stream]...)
	}
	if !s.belief.lit && !s.long() {
		// A short link's return is known within seconds, so repeating the backlog often gains
		// little.
		s.restTill = now + s.timing.flood
	}
	f := &flight{lane: frame.Backlog, entries: b.entries}
	if b.full && job.cover == nil {
		f.sizedFor = job.loss.Rate
	}
	s.launch(b.stripe, f, s.publishCursor)
	s.feedBacklog(now, false)
}

// spare is the extra parity for the next stripe, as a share of its data. It covers what no loss
// estimate predicts, such as a full socket or a stalled host. A link goes without it as long as a
// lost stripe is rare and a cover can make up for it. journal/outages.md measures what it costs.
func (s *sender) spare(now time.Duration) float64 {
	switch {
	case !s.long():
		return 0
	case s.repeats > 0: // retransmissions carry the oldest entries, which finality waits for
		s.repeats--
		return 0.25
	case s.flapping(now):
		return 0
	case !s.belief.lit || now < s.stallingTill || s.format < coverFormat: // a dark link's loss is a guess
		return 0.033
	default:
		return 0
	}
}

// stripeShards is the size of a full stripe, a power of two.
func (s *sender) stripeShards(now time.Duration) int {
	n := min(s.Options.StripeShards, int(max(stripeTime, s.delay()/stripesPerDelay)/max(s.airtime(1), 1)))
	if !s.long() {
		n = min(n, shortStripe)
	}
	n = min(s.fitBetweenOutages(now, n), n>>(s.failures/failuresToHalve))
	n = min(n, s.shardsLeft(now))
	return 1 << (bits.Len(uint(max(n, 4))) - 1)
}
