package replica

import (
	"bytes"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/raftgroup"
)

// How soon one step follows another. Each costs an fsync on every replica, so
// they come only as fast as there is something to gain.
const (
	idleStepEvery = time.Second           // mission time: an idle outpost's watermark (R2)
	newsStepEvery = 50 * time.Millisecond // wall time: there is something to take in or send out
	busyStepEvery = 15 * time.Millisecond // wall time: entries are moving
	cursorEvery   = 10 * time.Second      // mission time: the links' hint is committed
)

// stepBytes is the pieces in one step. The links give more when they pile up.
const stepBytes = 512 << 10

// stepRetry is the wall time after which a step that could not be proposed is tried again.
const stepRetry = 5 * time.Millisecond

// stepper is the leader proposing Steps, one at a time. It runs on the lead loop.
type stepper struct {
	r        *Replica
	consider func()
	// news says that the links, or the outpost's own stream, have something for the next step.
	news atomic.Bool

	// reign counts changes of leadership, so that late answers from an earlier one are ignored.
	reign             int
	leading, inFlight bool
	// full says that the last step left pieces with the links.
	full                  bool
	last, alarm, cursorAt time.Duration
}

func newStepper(r *Replica) *stepper {
	s := &stepper{r: r}
	s.consider = loop.Trigger(r.lead, s.step)
	return s
}

func (s *stepper) onNews() {
	if !s.news.Swap(true) {
		s.consider()
	}
}

func (s *stepper) lead(leading bool) {
	s.r.lead.Post(func() {
		s.reign++
		s.leading, s.inFlight = leading, false
		s.step()
	})
}

// pause is how long after the last step the next is due.
func (s *stepper) pause(l *ledger.Ledger) time.Duration {
	idle := s.r.config.Network.Wall(idleStepEvery)
	undone, result := l.Behind()
	switch {
	case undone || s.full:
		return 0
	case result || s.r.proposer.batches.Load() > 0:
		return min(busyStepEvery, idle)
	case s.news.Load():
		return min(newsStepEvery, idle)
	}
	return idle
}

func (s *stepper) step() {
	l := s.r.ledger.Load()
	if !s.leading || s.inFlight || l == nil || !l.Ready() {
		return
	}
	if last := l.Summary(); last != s.r.news.summary() || !s.r.digests.mayStep(last) {
		return
	}
	now := s.r.config.Runtime.Now()
	if due := s.last + s.pause(l); due > now {
		s.wakeAt(due, now)
		return
	}
	if _, err := s.r.mayPropose(); err != nil {
		s.wakeAt(now+stepRetry, now)
		return
	}
	step := s.gather(l, now)
	s.last, s.inFlight = now, true
	reign := s.reign
	ended := func(err error) {
		s.r.lead.Post(func() {
			if s.reign != reign {
				return
			}
			s.inFlight = false
			if err != nil { // the links will offer its contents again
				s.r.lead.After(stepRetry, s.step)
				return
			}
			s.step()
		})
	}
	format := max(l.Format(), s.r.fellows.readFormat()) // a step in a newer format raises the outpost's
	s.r.Group().Propose(step.Command(format, s.r.time.reading()), ended, ended)
}

func (s *stepper) wakeAt(due, now time.Duration) {
	if s.alarm <= now || due < s.alarm {
		s.alarm = due
		s.r.lead.After(due-now, s.step)
	}
}

// gather builds a step from what the links have brought.
func (s *stepper) gather(l *ledger.Ledger, now time.Duration) *ledger.Step {
	c, summary := &s.r.config, l.Summary()
	room := stepBytes
	if s.r.space.ofOutpost() == raftgroup.SpaceCritical {
		room = 0
	}
	s.news.Store(false)
	in := s.r.links.Take(room)
	step := &ledger.Step{Limit: c.Options.StepLimit, FileLead: c.Network.Outposts[c.Home].Lead, Lineage: in.Lineage}
	if room > 0 {
		step.Pieces = in.Pieces
	}
	size := 0
	for _, p := range step.Pieces {
		size += len(p.Data)
	}
	s.full = size > stepBytes/2
	for _, m := range in.Watermarks {
		// A peer's clock pulls ours forward. Its watermark, which may be a promise, never does.
		s.r.time.pull(m.Clock)
		step.Watermarks = append(step.Watermarks, ledger.StreamWatermark{Stream: m.Stream, Watermark: m.Watermark})
	}
	s.r.time.confirm()
	s.r.news.audit(in.Statuses, in.Outranked)
	if now-s.cursorAt >= c.Network.Wall(cursorEvery) {
		s.cursorAt = now
		if cursor := s.r.links.Cursor(); !bytes.Equal(cursor, summary.LinkCursor) {
			step.LinkCursor = cursor
		}
	}
	return step
}
