package replica

import (
	"bytes"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/link"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/status"
)

// How soon one step follows another. Each costs an fsync on every replica, so
// they come only as often as there is something to gain. The pauses trade CPU against the
// delay of finality, and were measured in journal/bottlenecks.md.
const (
	idleStepEvery = time.Second           // mission time: an idle outpost's watermark (R2)
	workStepEvery = 50 * time.Millisecond // wall time: there is something to take in or send out
	busyStepEvery = 15 * time.Millisecond // wall time: entries are moving
	cursorEvery   = 10 * time.Second      // mission time: the links' cursor is committed, for the next leader to resume from
)

// stepBytes is how many bytes of pieces a step asks for. The links give more when pieces pile up (journal/repair.md).
const stepBytes = 512 << 10

// stepRetry is the wall time after which a step that could not be proposed is tried again.
const stepRetry = 5 * time.Millisecond

// stepper proposes Steps, one at a time, while this replica is the leader.
type stepper struct {
	place
	state *state
	// loop runs the stepper, and trigger posts a call of step to it.
	loop    loop.Loop
	trigger func()
	now     func() time.Duration
	// limit is the highest ledger.Step.Limit to propose.
	limit int

	links     inbox
	clock     stepClock
	reporter  stepReporter
	proposer  stepProposer
	control   proposalGate
	space     interface{ ofOutpost() raftgroup.Space }
	gossip    interface{ readFormat() ledger.Format }
	registrar interface{ sealed(*ledger.Summary) bool }
	formats   interface {
		common(*ledger.Summary) ledger.Format
	}
	announcer interface{ summary() *ledger.Summary }
	digests   interface {
		mayStep(last *ledger.Summary) bool
	}
	auditor interface {
		audit(statuses, outranked []link.PeerStatus)
	}
	backlogs interface {
		fill(*ledger.Step, *link.Inbound, *ledger.Summary)
	}
	group interface {
		propose(command []byte, tag any, failed func(error))
	}

	// hasWork says that the links, or the outpost's own stream, have something for the next step.
	hasWork atomic.Bool

	// generation counts changes of leadership, so that late answers from before a change are ignored.
	generation        int
	leading, inFlight bool
	// full says that the last step left pieces with the links.
	full bool
	// delivered is what has been proposed since the last step.
	delivered deliveries
	// last is when the last step was proposed, timerAt when the earliest timer fires, and cursorAt when the cursor was last read.
	last, timerAt, cursorAt time.Duration
}

// inbox is what the stepper needs of the links.
type inbox interface {
	Take(maxBytes int) link.Inbound
	TakeLive(maxBytes int) link.Inbound
	TakeBacklog(maxBytes int) link.Inbound
	Cursor() []byte
}

// stepClock is what the stepper needs of the timekeeper.
type stepClock interface {
	reading() entry.Time
	inDoubt() bool
	pull(reading entry.Time)
	vouch(from entry.Outpost, reading entry.Time)
	confirm(outposts func() []status.Outpost)
}

// stepReporter is what the stepper needs of the Reporter.
type stepReporter interface {
	Newest() []status.Outpost
	Forecast(now entry.Time) contacts.Forecast
}

// stepProposer is what the stepper needs of the proposer.
type stepProposer interface {
	busy() bool
	ride(func()) bool
}

// wake has the stepper look whether a step is due. It may be called from any loop.
func (s *stepper) wake() { s.trigger() }

// onWork says that there is something for the next step. It may be called from any loop.
func (s *stepper) onWork() {
	if !s.hasWork.Swap(true) {
		s.wake()
	}
}

func (s *stepper) setLeading(leading bool) {
	s.loop.Post(func() {
		s.generation++
		s.leading, s.inFlight, s.delivered = leading, false, deliveries{}
		s.step()
	})
}

// pause is how long after the last step the next is due.
func (s *stepper) pause(l *ledger.Ledger) time.Duration {
	idle := s.net.Wall(idleStepEvery)
	undone, result := l.Behind()
	switch {
	case undone || s.full || s.delivered.bytes > stepBytes/2:
		return 0
	case result || s.proposer.busy() || s.delivered.bytes > 0:
		return min(busyStepEvery, idle)
	case s.hasWork.Load():
		return min(workStepEvery, idle)
	}
	return idle
}

func (s *stepper) step() { s.stepIfDue(false) }

// stepIfDue waits to go with the payments' next command, unless it is riding with one now.
func (s *stepper) stepIfDue(riding bool) {
	l := s.state.ledger.Load()
	if !s.leading || l == nil {
		return
	}
	if last := l.Summary(); s.inFlight || !l.Ready() || last != s.announcer.summary() || !s.digests.mayStep(last) {
		s.deliver(l)
		return
	}
	now := s.now()
	if pause := s.pause(l); s.last+pause > now {
		s.wakeAt(s.last+pause, now)
		return
	} else if pause > 0 && !riding && s.proposer.ride(func() { s.stepIfDue(true) }) {
		return
	}
	if _, err := s.control.mayPropose(); err != nil {
		s.wakeAt(now+stepRetry, now)
		return
	}
	step := s.gather(l, now)
	s.last = now
	format := s.state.format()
	if step.CommonFormat >= s.oldest { // a step in a newer format raises the outpost's
		format = max(format, s.gossip.readFormat())
	}
	if seed, shared := l.KeySeed(); !shared && format >= ledger.Format7 {
		step.KeySeed = seed
	}
	inDoubt := s.clock.inDoubt()
	s.inFlight = true
	s.send(ledger.WithDoubt(step.Command(format, s.clock.reading()), inDoubt), func() { s.inFlight = false })
	s.deliver(l)
}

// deliver proposes some of the backlog for the next step, while that step has to wait.
func (s *stepper) deliver(l *ledger.Ledger) {
	last, now := l.Summary(), s.now()
	if s.delivered.fill(deliveredLimit(s.limit, last.Accounts)) || !last.EveryOutpostReads(s.oldest) || s.takesNoEntries(last) {
		return
	}
	if due := s.delivered.nextAt(); due > now {
		if s.delivered.flowing {
			s.wakeAt(due, now)
		}
		return
	}
	if _, err := s.control.mayPropose(); err != nil {
		return
	}
	in := s.links.TakeBacklog(stepBytes)
	if s.delivered.add(in.Pieces); len(in.Pieces) > 0 {
		s.send(ledger.DeliveryCommand(l.Format(), s.clock.reading(), in.LastClosing, in.Pieces), func() {})
		s.deliver(l)
	}
}

func (s *stepper) takesNoEntries(last *ledger.Summary) bool {
	return s.space.ofOutpost() == raftgroup.SpaceCritical || s.registrar.sealed(last)
}

// send proposes a command, and calls settled once it has been applied or has failed.
func (s *stepper) send(command []byte, settled func()) {
	s.delivered.underWay, s.delivered.sentAt = s.delivered.underWay+1, s.now()
	generation := s.generation
	ended := func(err error) {
		s.loop.Post(func() {
			if s.generation != generation {
				return
			}
			s.delivered.underWay--
			if settled(); err != nil { // the links will offer its contents again
				s.loop.After(stepRetry, s.step)
				return
			}
			s.step()
		})
	}
	s.group.propose(command, ended, ended)
}

func (s *stepper) wakeAt(due, now time.Duration) {
	if s.timerAt <= now || due < s.timerAt {
		s.timerAt = due
		s.loop.After(due-now, s.step)
	}
}

// gather builds a step from what the links have brought.
func (s *stepper) gather(l *ledger.Ledger, now time.Duration) *ledger.Step {
	summary := l.Summary()
	room, common := stepBytes, s.formats.common(summary)
	if s.takesNoEntries(summary) || common < s.oldest {
		room = 0
	}
	s.hasWork.Store(false)
	take, limit := s.links.Take, s.limit
	if s.delivered.bytes > 0 { // a small step commits sooner
		take = s.links.TakeLive
	}
	if s.delivered.bytes > 0 || summary.Format >= ledger.Format7 && summary.View.Waiting(2*s.limit) == 2*s.limit {
		limit = deliveredLimit(s.limit, summary.Accounts)
	}
	in := take(room)
	if common < s.oldest { // the links offer them again
		in.Watermarks, in.Advices = nil, nil
	}
	step := &ledger.Step{Limit: limit, FileLead: s.Network().Outposts[s.home].Lead, LastClosing: in.LastClosing, CommonFormat: common}
	if room > 0 {
		step.Pieces = in.Pieces
	}
	size := s.delivered.bytes
	s.delivered.entries, s.delivered.bytes = 0, 0
	for _, p := range step.Pieces {
		size += len(p.Data)
	}
	for _, p := range in.Parcels {
		size += len(p.Body)
	}
	s.full = size > stepBytes/2
	s.delivered.flowing = s.full
	for _, m := range in.Watermarks {
		// A peer's clock pulls ours forward. Its watermark, which may be a promise, never does.
		s.clock.pull(m.Clock)
		heard := ledger.StreamWatermark{Stream: m.Stream, Watermark: m.Watermark}
		// A promise has the count from when it was made, and the clock from when it was sent. A clock in doubt completes no period.
		if !m.Promise && !m.InDoubt {
			heard.Clock = m.Clock
			s.clock.vouch(m.Stream, m.Clock)
		}
		step.Watermarks = append(step.Watermarks, heard)
	}
	s.clock.confirm(s.reporter.Newest)
	step.PlannedLead, step.Promise = followFavor(s.reporter.Forecast(s.clock.reading()), s.Network(), s.home, summary)
	s.backlogs.fill(step, &in, summary)
	s.auditor.audit(in.Statuses, in.Outranked)
	if now-s.cursorAt >= s.net.Wall(cursorEvery) {
		s.cursorAt = now
		if cursor := s.links.Cursor(); !bytes.Equal(cursor, summary.LinkCursor) {
			step.LinkCursor = cursor
		}
	}
	return step
}
