package replica

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/raftgroup"
)

// Bounds on what waits for the log. A full queue is about 100 ms of work at
// capacity; anything more is turned away at once, as waiting would not help it.
const (
	maxQueuedRows    = 200_000
	maxQueuedBatches = 8192
)

// A command costs every replica an fsync and a dozen wake-ups, whatever it
// holds. So batches that come close together share one. It leaves a while after
// the last, or as soon as it has enough. That while grows with the time by which
// commits exceed a quick one, so commands get fewer as the machine gets busier.
// A lone client never waits.
const (
	quickCommit           = 750 * time.Microsecond
	gatherFactor          = 3
	maxGather             = 6 * time.Millisecond
	enoughBatches         = 64
	enoughBytes           = 8 << 10
	smallCommandsInFlight = 2
	// A full command leaves however many are in flight.
	fullCommandBytes = 128 << 10
)

// proposer gathers batches into commands.
type proposer struct {
	r     *Replica
	flush func()
	// rows and batches count what is queued or in flight.
	rows, batches atomic.Int64

	mu       sync.Mutex
	queue    ledger.Proposals
	inFlight int
	// crowded says that the last command was shared, or that a batch has since come while another was under way.
	crowded bool
	// prompt says that a queued batch is not to be held for others.
	prompt bool
	// holdUntil is when the next command may leave without having enough. holding says that a timer is set for then.
	holdUntil time.Duration
	holding   bool
	// commitTime is how long a command takes, smoothed.
	commitTime time.Duration
}

func newProposer(r *Replica) *proposer {
	p := &proposer{r: r}
	p.flush = loop.Trigger(r.lead, p.send)
	return p
}

// Overloaded reports whether a batch would be turned away for lack of room.
func (r *Replica) Overloaded() bool {
	return r.proposer.rows.Load() >= maxQueuedRows || r.proposer.batches.Load() >= maxQueuedBatches
}

// SubmitAsync settles a batch, or says why it couldn't. It keeps no reference to b.
func (r *Replica) SubmitAsync(b *ledger.Batch, done func(ledger.Receipt, error)) {
	err := r.admit(isUrgent(b))
	var proposal *ledger.Proposal
	if err == nil {
		proposal, err = ledger.Prepare(b, r.config.Home, len(r.config.Network.Outposts))
	}
	switch {
	case err != nil:
		done(ledger.Receipt{}, err)
	case proposal.Size() == 0:
		proposal.Receipt.FinalPosition = r.news.summary().Final.Position
		done(proposal.Receipt, nil)
	default:
		r.propose(proposal, b.Prompt, done)
	}
}

func (r *Replica) propose(proposal *ledger.Proposal, prompt bool, done func(ledger.Receipt, error)) {
	if l := r.ledger.Load(); l != nil {
		l.JudgeNames(proposal)
	}
	r.proposer.add(proposal, prompt, done)
}

func (r *Replica) admit(urgent bool) error {
	switch {
	case !r.leading.Load():
		if _, err := r.mayPropose(); err != nil {
			return err
		}
	case r.Overloaded() && !urgent:
		return ErrOverloaded
	}
	switch l := r.ledger.Load(); {
	case r.space.ofOutpost() != raftgroup.SpaceEnough && !urgent:
		return ErrDiskFull
	case l != nil && !l.Summary().Serves():
		return ErrHalted
	}
	return nil
}

func (p *proposer) add(proposal *ledger.Proposal, prompt bool, done func(ledger.Receipt, error)) {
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
			p.r.chores.Post(func() { p.r.propose(proposal, prompt, done) })
		default:
			done(ledger.Receipt{}, err)
		}
	}
	proposal.Err, proposal.Done = nil, func() { p.r.confirmOutcome(proposal.Err, answer) }
	p.mu.Lock()
	p.queue = append(p.queue, proposal)
	p.crowded, p.prompt = p.crowded || !alone, p.prompt || prompt
	due := proposal.Size() >= enoughBytes ||
		p.inFlight < smallCommandsInFlight && p.mayLeave()
	p.mu.Unlock()
	if due {
		p.flush()
	}
}

// mayLeave reports whether the queue need not wait for the timer. The caller has the lock.
func (p *proposer) mayLeave() bool { return !p.holding || p.prompt || len(p.queue) >= enoughBatches }

// take removes the next command's batches from the queue, if one is due.
func (p *proposer) take() ledger.Proposals {
	p.mu.Lock()
	defer p.mu.Unlock()
	n, size := 0, 0
	for ; n < len(p.queue) && size < fullCommandBytes; n++ {
		size += p.queue[n].Size()
	}
	if n == 0 || size < fullCommandBytes && p.inFlight >= smallCommandsInFlight {
		return nil
	}
	now := p.r.config.Runtime.Now()
	if p.crowded && !p.prompt && now < p.holdUntil && n < enoughBatches && size < enoughBytes {
		p.hold(p.holdUntil - now)
		return nil
	}
	p.holdUntil, p.crowded = now+min(gatherFactor*(p.commitTime-quickCommit), maxGather), n > 1
	taken := p.queue[:n:n]
	p.queue = append(ledger.Proposals(nil), p.queue[n:]...)
	p.prompt = p.prompt && len(p.queue) > 0
	p.inFlight++
	return taken
}

// hold looks at the queue again after a while. The caller has the lock.
func (p *proposer) hold(d time.Duration) {
	if p.holding {
		return
	}
	p.holding = true
	p.r.lead.After(d, func() {
		p.mu.Lock()
		p.holding = false
		p.mu.Unlock()
		p.send()
	})
}

func (p *proposer) send() {
	for proposals := p.take(); proposals != nil; proposals = p.take() {
		first := proposals[0]
		done, sent := first.Done, p.r.config.Runtime.Now()
		first.Done = func() {
			p.mu.Lock()
			p.inFlight--
			p.commitTime += (min(p.r.config.Runtime.Now()-sent, maxGather) - p.commitTime) / 16
			due := len(p.queue) > 0 && p.mayLeave()
			p.mu.Unlock()
			if due {
				p.flush()
			}
			done()
		}
		if now, err := p.r.mayPropose(); err != nil {
			proposals.Fail(err)
		} else {
			p.r.Group().Propose(proposals.Command(p.r.format(), now), proposals, proposals.Fail)
		}
	}
}
