package link

import (
	"time"

	"meridian.example/meridian/internal/link/frame"
	"meridian.example/meridian/internal/link/pace"
	"meridian.example/meridian/internal/link/spans"
)

// backlogLane is one link's state for sending what the far end lacks. Whole runs of blocks go as
// groups (groups.go), and the rest as stripes (plan.go) until it is overdue (overdue.go).
type backlogLane struct {
	job        *int // identifies the work on the build loop, if there is any
	planDue    bool
	stripes    []*buildJob   // planned, and not yet built
	fullStripe bool          // the last stripe had no room for all that was waiting
	nextPlan   time.Duration // on a short link
	nextSpare  time.Duration
	restTill   time.Duration
	// batch is the entries, by stream, that may go as stripes while the link is starved. batching is the next.
	batch, batching []spans.Set
	nextBatch       time.Duration
}

// busy reports whether a backlog is filling the link.
func (s *sender) busy() bool {
	return s.fullStripe || s.paced.Runs.Load() > 0
}

// prompt reports whether the link repairs gaps at once, and not at the next round. That pays where
// a repair takes only seconds. A recovering outpost doesn't hurry, so that the report with its
// ballot goes ahead of the entries from its backup.
func (s *sender) prompt() bool { return s.belief.lit && !s.long() && !s.incarnations.Recovering }

// feedBacklog starts building the next stripe or run of shards, if the pacer will soon need one.
func (s *sender) feedBacklog(now time.Duration, round bool) {
	s.planDue = s.planDue || round
	if s.prompt() && now >= s.nextPlan {
		s.planDue, s.restTill, s.nextPlan = true, 0, now+s.timing.replan-s.timing.tick/2
	}
	if s.state == resting || s.job != nil || now < s.restTill {
		return
	}
	// The queue must last until the next tick, which may come late.
	if s.planDue && len(s.stripes) == 0 && s.airtime(int(s.paced.Waiting.Load())) <= 3*s.timing.tick {
		s.planDue, s.fullStripe = false, false
		s.plan(now)
	}
	if len(s.stripes) > 0 {
		s.buildStripe(s.stripes[0])
		s.stripes = s.stripes[1:]
		return
	}
	s.feedGroups(now)
}

// build runs work on the build loop, and then its result on the control loop, unless the lane has
// been reset meanwhile.
func (s *sender) build(work func() (then func())) {
	job := new(int)
	s.job = job
	s.building.Post(func() {
		then := work()
		s.control.Post(func() {
			if s.job == job {
				s.job = nil
				then()
				s.feedBacklog(s.now(), false)
			}
		})
	})
}

func (s *sender) buildStripe(job *buildJob) {
	s.build(func() func() {
		b := job.build()
		return func() {
			if b.err != nil {
				s.damaged(b.err)
			}
			if b.stripe == nil {
				return
			}
			if b.full { // what is left of it comes before any later job
				s.fullStripe, s.planDue, s.stripes = true, true, nil
			}
			s.use.observe(b.count(), len(b.stripe.Data))
			s.launch(b.stripe, &flight{kind: job.kind, entries: b.entries, expected: job.loss.Rate}, s.backlogLeft)
			s.restIfDark(b.stripe)
		}
	})
}

// backlogLeft runs when a stripe or a run of shards has left.
func (s *sender) backlogLeft() {
	if s.leading && s.live.started {
		s.feedBacklog(s.now(), false)
	}
}

// restIfDark slows a dark short link to a full stripe in each flood. Its return is known within
// seconds, so repeating the backlog often gains little.
func (s *sender) restIfDark(sent *pace.Job) {
	if !s.belief.lit && !s.long() {
		s.restTill = s.now() + s.timing.flood*time.Duration(sent.Shards())/maxStripeShards
	}
}

// backlogSent is the bytes that both carriers of the backlog have put on the wire.
func backlogSent(o *pace.Link) uint64 {
	return o.Sent[frame.Backlog].Load() + o.Sent[frame.Group].Load()
}
