package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/api"
)

// pendingPayment is a call of Pay that is waiting for its batch.
type pendingPayment struct {
	ctx     context.Context // the caller's, which has a deadline
	payment api.Payment     // a copy, since the caller may leave early
	done    chan struct{}
	answer  *api.Answer
	err     error

	mu   sync.Mutex
	left bool
	// sending is set while an attempt carries the payment. failure is what its ended attempts have come to, if it has had any.
	sending bool
	failure *Error
}

func (p *pendingPayment) deadline() time.Time {
	deadline, _ := p.ctx.Deadline()
	return deadline
}

func (p *pendingPayment) hasDetails() bool {
	return p.payment.Uetr != "" || p.payment.EndToEndId != "" || p.payment.Remittance != ""
}

func (p *pendingPayment) finish(answer *api.Answer, err error) {
	p.answer, p.err = answer, err
	close(p.done)
}

// leave gives the error of a caller that waits no longer. No attempt carries the payment after it.
func (p *pendingPayment) leave() *Error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.left = true
	switch {
	case p.sending:
		cut := &Error{Outcome: api.OutcomeUnknown, Reason: api.ReasonUnknown, Message: whyEnded(p.ctx) + " before its answer came", cause: p.ctx.Err()}
		return cut.after(p.failure)
	case p.failure != nil:
		return p.failure.endedBy(p.ctx.Err())
	}
	return notSent(p.ctx)
}

// board reports whether the caller is still there, and if so puts the payment in doubt.
func (p *pendingPayment) board() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.left || p.ctx.Err() != nil {
		return false
	}
	p.sending = true
	return true
}

// gathered is the payments that share a request. Each attempt carries only those whose
// callers still wait. The methods do nothing for nil, which stands for any other request.
type gathered struct {
	request api.PayBatchRequest
	waiting []*pendingPayment
	// aboard is those of the last attempt. It is read while a connection is being made, on another goroutine.
	aboard atomic.Pointer[[]*pendingPayment]
}

// beginAttempt makes the request, and reports whether anything is left to send.
func (g *gathered) beginAttempt() bool {
	if g == nil {
		return true
	}
	aboard := slices.DeleteFunc(g.waiting, func(p *pendingPayment) bool { return !p.board() })
	g.waiting, g.request.Payments = aboard, make([]*api.Payment, len(aboard))
	for i, p := range aboard {
		g.request.Payments[i] = &p.payment
	}
	g.aboard.Store(new(slices.Clone(aboard)))
	return len(aboard) > 0
}

// firstDeadline is the earliest of the next attempt's callers.
func (g *gathered) firstDeadline() time.Time {
	if g == nil {
		return time.Time{}
	}
	return slices.MinFunc(g.waiting, byDeadline).deadline()
}

func byDeadline(a, b *pendingPayment) int { return a.deadline().Compare(b.deadline()) }

// deserted reports whether every caller of the last attempt has left.
func (g *gathered) deserted() bool {
	return g != nil && !slices.ContainsFunc(*g.aboard.Load(), func(p *pendingPayment) bool { return p.ctx.Err() == nil })
}

// stale reports whether any caller of the last attempt has left.
func (g *gathered) stale() bool {
	return slices.ContainsFunc(g.waiting, func(p *pendingPayment) bool { return p.ctx.Err() != nil })
}

// endAttempt records what a caller is told if it leaves before the next attempt.
func (g *gathered) endAttempt(failure *Error) {
	if g == nil {
		return
	}
	for _, p := range g.waiting {
		p.mu.Lock()
		p.sending, p.failure = false, failure
		p.mu.Unlock()
	}
}

// dropDueBefore ends the payments that have no time for another attempt.
func (g *gathered) dropDueBefore(t time.Time, failure *Error) {
	if g == nil {
		return
	}
	g.waiting = slices.DeleteFunc(g.waiting, func(p *pendingPayment) bool {
		due := p.deadline().Before(t)
		if due {
			p.finish(nil, failure.endedBy(context.DeadlineExceeded))
		}
		return due
	})
}
