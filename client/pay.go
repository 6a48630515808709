package client

import (
	"context"
	"sync/atomic"
	"time"

	"meridian.example/meridian/api"
)

const (
	// senders is how many batches can be on their way at once. A payment never waits
	// for others to join it: batches form only while all senders are busy.
	senders = 4
	// maxRowBytes keeps a full batch within api.MaxBatchBytes. No valid payment is larger.
	maxRowBytes = 1600
)

// pendingPayment is a call of Pay that is waiting for its batch.
type pendingPayment struct {
	payment  api.Payment // a copy, since the caller may leave early
	deadline time.Time
	claimed  atomic.Bool // by a sender, or by the caller leaving first
	done     chan struct{}
	answer   *api.Answer
	err      error
}

// Pay makes one payment, and returns an answer that is "accepted" or "refused".
// Any other outcome is an *Error. Concurrent calls share requests, unless NoBatching is set.
func (c *Client) Pay(ctx context.Context, payment *api.Payment) (*api.Answer, error) {
	if c.config.NoBatching || payment == nil || payment.SizeVT() > maxRowBytes {
		return c.LedgerClient.Pay(ctx, payment)
	}
	if _, ok := ctx.Deadline(); !ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, c.config.Timeout)
		defer cancel()
	}
	p := &pendingPayment{done: make(chan struct{}), payment: api.Payment{
		Key: payment.Key, From: payment.From, To: payment.To,
		AmountMinor: payment.AmountMinor, Memo: payment.Memo, PayeeName: payment.PayeeName, AllowDuplicate: payment.AllowDuplicate,
	}}
	p.deadline, _ = ctx.Deadline()
	for queue := c.payments; ctx.Err() == nil && c.ctx.Err() == nil; {
		select {
		case queue <- p:
			queue = nil
		case <-p.done:
			return p.answer, p.err
		case <-ctx.Done():
		case <-c.ctx.Done():
		}
	}
	if p.claimed.CompareAndSwap(false, true) {
		return nil, notSent(ctx)
	}
	select {
	case <-p.done:
		return p.answer, p.err
	default:
		return nil, &Error{Outcome: api.OutcomeUnknown, Reason: api.ReasonUnknown, Message: whyEnded(ctx) + " before its answer came", cause: ctx.Err()}
	}
}

func (c *Client) startSenders() {
	c.payments = make(chan *pendingPayment, api.MaxBatch)
	for range senders {
		c.senders.Go(func() {
			for {
				select {
				case p := <-c.payments:
					c.send(c.gather(p))
				case <-c.ctx.Done():
					return
				}
			}
		})
	}
}

// gather claims p and the payments queued behind it.
func (c *Client) gather(p *pendingPayment) (batch []*pendingPayment) {
	for {
		if p.claimed.CompareAndSwap(false, true) {
			if batch = append(batch, p); len(batch) == api.MaxBatch {
				return batch
			}
		}
		select {
		case p = <-c.payments:
		default:
			return batch
		}
	}
}

func (c *Client) send(batch []*pendingPayment) {
	if len(batch) == 0 {
		return
	}
	request := &api.PayBatchRequest{Payments: make([]*api.Payment, len(batch))}
	var deadline time.Time
	for i, p := range batch {
		request.Payments[i] = &p.payment
		if p.deadline.After(deadline) {
			deadline = p.deadline
		}
	}
	ctx, cancel := context.WithDeadline(c.ctx, deadline)
	defer cancel()
	response, err := c.PayBatch(ctx, request)
	// A proxy may take less than a replica does, and these callers didn't ask to be sent together.
	if Reason(err) == api.ReasonTooLarge && !Unsettled(err) && len(batch) > 1 {
		c.send(batch[:len(batch)/2])
		c.send(batch[len(batch)/2:])
		return
	}
	if err == nil && len(response.Answers) != len(batch) {
		err = &Error{Outcome: api.OutcomeUnknown, Reason: api.ReasonInternal, Message: "the response lacks an answer for each payment"}
	}
	for i, p := range batch {
		if err != nil {
			p.err = err
		} else if a := response.Answers[i]; a.Outcome == api.OutcomeInvalid {
			p.err = &Error{Outcome: a.Outcome, Reason: a.Reason, Message: a.Message, Matches: a.Matches, DuplicateOf: a.DuplicateOf, FirstAnswer: a.FirstAnswer}
		} else {
			p.answer = a
		}
		close(p.done)
	}
}
