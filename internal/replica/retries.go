package replica

import (
	"sync"

	"meridian.example/meridian/internal/ledger"
)

const (
	// leastSharedBytes is the size from which a batch's retries wait for it. A smaller one costs little more to apply than to look for.
	leastSharedBytes = 4 << 10
	// maxRetries bounds the retries that wait for one batch.
	maxRetries = 64
)

// retries lets the retry of a large batch wait for the first attempt, if that is still under way. A slow leader
// otherwise fills its log with copies that nobody waits for, and answers each one later than its caller's patience.
type retries struct {
	proposer *proposer
	replica  interface {
		answerByReading(ledger.Receipt, func(ledger.Receipt, error))
	}

	mu       sync.Mutex
	underWay map[uint64]*firstAttempt
}

type firstAttempt struct {
	proposal *ledger.Proposal
	waiting  []func(ledger.Receipt, error)
	// submitLast submits the last retry after all. The callers of earlier ones have most likely left, so their rows are not kept.
	submitLast func()
}

// submit passes a proposal on, unless the same one is under way.
func (r *retries) submit(p *ledger.Proposal, prompt bool, done func(ledger.Receipt, error)) {
	sum, whole := p.Sum()
	if !whole {
		r.proposer.submit(p, prompt, false, done)
		return
	}
	r.mu.Lock()
	switch first := r.underWay[sum]; {
	case first == nil:
		r.underWay[sum] = &firstAttempt{proposal: p}
		r.mu.Unlock()
		r.proposer.submit(p, prompt, false, func(receipt ledger.Receipt, err error) {
			r.finish(sum, receipt, err)
			done(receipt, err)
		})
	case !first.proposal.Same(p):
		r.mu.Unlock()
		r.proposer.submit(p, prompt, false, done)
	case len(first.waiting) == maxRetries:
		r.mu.Unlock()
		done(ledger.Receipt{}, ErrOverloaded)
	default:
		first.waiting, first.submitLast = append(first.waiting, done), func() { r.proposer.submit(p, prompt, false, done) }
		r.mu.Unlock()
	}
}

// finish answers the retries of a batch that has ended.
func (r *retries) finish(sum uint64, receipt ledger.Receipt, err error) {
	r.mu.Lock()
	first := r.underWay[sum]
	delete(r.underWay, sum)
	r.mu.Unlock()
	for i, done := range first.waiting {
		switch replay, known := receipt.Replay(); {
		case err != nil:
			done(ledger.Receipt{}, err)
		case known:
			r.replica.answerByReading(replay, done)
		case i == len(first.waiting)-1:
			r.proposer.chores.Post(first.submitLast)
		default:
			done(ledger.Receipt{}, ErrUnknown)
		}
	}
}
