package replica

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/ledger"
)

// Bounds on what waits for the log. A full queue is about 100 ms of work at
// capacity; anything more is turned away at once, as waiting would not help it.
const (
	maxQueuedRows    = 200_000
	maxQueuedBatches = 8192
)

// A command leaves at its pace, or as soon as it has enough batches or bytes. A lone client never waits.
const (
	enoughBatches = 64
	enoughBytes   = 8 << 10
	// A full command is sent at once, however many are in flight.
	fullCommandBytes = 128 << 10
)

// proposer gathers batches into commands.
type proposer struct {
	// loop sends the commands, and chores resubmits a batch whose verdicts went stale.
	loop, chores loop.Loop
	now          func() time.Duration
	state        *state
	clock        interface{ inDoubt() bool }
	control      proposalControl
	group        proposalGroup

	flush func()
	// rows and batches count what is queued or in flight.
	rows, batches atomic.Int64

	mu    sync.Mutex
	queue ledger.Proposals
	pace  pace
	// crowded says that the last command was shared, or that a batch has since come while another was under way.
	crowded bool
	// prompt says that a queued batch is not to be held for others.
	prompt bool
	// holdUntil is when the next command may be sent even if it is small. holding says that a timer is set for that time.
	holdUntil time.Duration
	holding   bool
	// rider waits for a command in flight to end, and riding says that one has.
	rider  func()
	riding bool
}

// proposalControl is what the proposer needs of the controller.
type proposalControl interface {
	proposalGate
	confirmOutcome(outcome error, done func(error))
}

// proposalGroup is what the proposer needs of the Raft group.
type proposalGroup interface {
	distance() time.Duration
	propose(command []byte, tag any, failed func(error))
	proposeUrgent(command []byte, tag any, failed func(error))
}

// newProposer completes p, whose dependencies are set.
func newProposer(p *proposer) *proposer {
	p.flush = loop.Trigger(p.loop, p.send)
	return p
}

// full reports whether the queue has reached one of its bounds.
func (p *proposer) full() bool {
	return p.rows.Load() >= maxQueuedRows || p.batches.Load() >= maxQueuedBatches
}

// busy reports whether any batch is queued or in flight.
func (p *proposer) busy() bool { return p.batches.Load() > 0 }

// submit queues a batch, and calls done with its confirmed outcome.
// An urgent one is a command of its own at once, since it must not share a large batch's wait or its refusal.
func (p *proposer) submit(proposal *ledger.Proposal, prompt, urgent bool, done func(ledger.Receipt, error)) {
	if l := p.state.ledger.Load(); l != nil {
		l.JudgeNames(proposal)
	}
	rows := int64(len(proposal.Receipt.Answers))
	p.rows.Add(rows)
	alone := p.batches.Add(1) == 1
	answer := func(err error) {
		p.rows.Add(-rows)
		p.batches.Add(-1)
		switch {
		case err == nil:
			done(proposal.Receipt, nil)
		case errors.Is(err, ledger.ErrStaleVerdict):
			p.chores.Post(func() { p.submit(proposal, prompt, urgent, done) })
		default:
			done(ledger.Receipt{}, err)
		}
	}
	proposal.Err, proposal.Done = nil, func() { p.control.confirmOutcome(proposal.Err, answer) }
	if urgent {
		p.loop.Post(func() { p.command(ledger.Proposals{proposal}, p.group.proposeUrgent) })
		return
	}
	p.mu.Lock()
	p.queue = append(p.queue, proposal)
	p.crowded, p.prompt = p.crowded || !alone, p.prompt || prompt
	due := proposal.Size() >= enoughBytes || !p.pace.full(len(p.queue) >= enoughBatches) && p.mayLeave()
	p.mu.Unlock()
	if due {
		p.flush()
	}
}

// mayLeave reports whether the queue need wait for neither the timer nor the last command. The caller has the lock.
func (p *proposer) mayLeave() bool {
	held := p.holding && p.now() < p.holdUntil // a timer can be a millisecond late
	return !held && !p.pace.awaitsLast() || p.prompt || len(p.queue) >= enoughBatches
}

// take removes the next command's batches from the queue, if one is due.
func (p *proposer) take() ledger.Proposals {
	p.mu.Lock()
	defer p.mu.Unlock()
	n, size := 0, 0
	for ; n < len(p.queue) && size < fullCommandBytes; n++ {
		size += p.queue[n].Size()
	}
	if n == 0 || size < fullCommandBytes && p.pace.full(n >= enoughBatches) {
		return nil
	}
	now := p.now()
	switch {
	case p.prompt || n >= enoughBatches || size >= enoughBytes:
	case p.pace.awaitsLast():
		return nil
	case p.crowded && now < p.holdUntil:
		p.hold(p.holdUntil - now)
		return nil
	}
	p.holdUntil, p.crowded = now+p.pace.gap(), n > 1
	taken := p.queue[:n:n]
	p.queue = append(ledger.Proposals(nil), p.queue[n:]...)
	p.prompt = p.prompt && len(p.queue) > 0
	p.pace.inFlight++
	return taken
}

// hold looks at the queue again after a while. The caller has the lock.
func (p *proposer) hold(d time.Duration) {
	if p.holding {
		return
	}
	p.holding = true
	p.loop.After(d, func() {
		p.mu.Lock()
		p.holding = false
		p.mu.Unlock()
		p.send()
	})
}

func (p *proposer) send() {
	for proposals := p.take(); proposals != nil; proposals = p.take() {
		first := proposals[0]
		done, sent := first.Done, p.now()
		first.Done = func() {
			p.mu.Lock()
			p.pace.ended(p.now()-sent, p.group.distance())
			p.riding = p.rider != nil
			due := p.riding || len(p.queue) > 0 && p.mayLeave()
			p.mu.Unlock()
			if due {
				p.flush()
			}
			done()
		}
		p.command(proposals, p.group.propose)
	}
	p.mu.Lock()
	rider, riding := p.rider, p.riding
	if riding {
		p.rider, p.riding = nil, false
	}
	p.mu.Unlock()
	if riding {
		rider()
	}
}

// ride has f called just behind the next command, so that what f proposes shares that command's write of the log.
// It reports false, and does nothing, unless a command is about to end. It replaces any earlier f.
func (p *proposer) ride(f func()) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.pace.awaitsLast() {
		p.rider = f
	}
	return p.pace.awaitsLast()
}

func (p *proposer) command(proposals ledger.Proposals, propose proposeFunc) {
	inDoubt := p.clock.inDoubt()
	now, err := p.control.mayPropose()
	if err != nil {
		proposals.Fail(err)
		return
	}
	var late ledger.Proposals
	proposals = slices.DeleteFunc(proposals, func(batch *ledger.Proposal) bool {
		passed := batch.NotAfter != 0 && batch.NotAfter < now
		if passed {
			late = append(late, batch)
		}
		return passed
	})
	if late.Fail(ErrTooLate); len(proposals) > 0 {
		propose(ledger.WithDoubt(proposals.Command(p.state.format(), now), inDoubt), proposals, proposals.Fail)
	}
}
