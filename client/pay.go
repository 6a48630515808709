package client

import (
	"context"
	"errors"
	"slices"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
)

const (
	// senders is how many batches can be on their way at once. A payment never waits
	// for others to join it: batches form only while all senders are busy.
	senders = 4
	// maxRowBytes keeps a full batch within api.MaxBatchBytes. The few valid payments that are larger go alone.
	maxRowBytes = 1600
)

// Pay makes one payment, and returns an answer that is "accepted" or "refused".
// Any other outcome is an *Error. Concurrent calls share requests, unless NoBatching is set.
// Once it has returned, the payment is not sent again.
func (c *Client) Pay(ctx context.Context, payment *api.Payment) (*api.Answer, error) {
	if c.config.NoBatching || payment == nil || payment.SizeVT() > maxRowBytes {
		return c.LedgerClient.Pay(ctx, payment)
	}
	if _, ok := ctx.Deadline(); !ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, c.config.Timeout)
		defer cancel()
	}
	p := &pendingPayment{ctx: ctx, done: make(chan struct{}), payment: api.Payment{
		Key: payment.Key, From: payment.From, To: payment.To,
		AmountMinor: payment.AmountMinor, Memo: payment.Memo, PayeeName: payment.PayeeName, AllowDuplicate: payment.AllowDuplicate,
		Uetr: payment.Uetr, EndToEndId: payment.EndToEndId, Remittance: payment.Remittance,
	}}
	for queue := c.payments; ctx.Err() == nil && c.ctx.Err() == nil; {
		select {
		case queue <- p:
			queue = nil
		case <-p.done:
			if failure, ok := errors.AsType[*Error](p.err); ok && api.PutOff(failure.Reason) {
				return c.payAlone(ctx, payment, failure)
			}
			return p.answer, p.err
		case <-ctx.Done():
		case <-c.ctx.Done():
		}
	}
	select {
	case <-p.done:
		return p.answer, p.err
	default:
		return nil, p.leave()
	}
}

// payAlone tries again a payment that was put off, so that the rest of its batch needn't wait.
func (c *Client) payAlone(ctx context.Context, payment *api.Payment, putOff *Error) (*api.Answer, error) {
	answer, err := c.LedgerClient.Pay(ctx, payment)
	if failure, ok := errors.AsType[*Error](err); ok {
		return nil, failure.after(putOff)
	}
	return answer, err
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

// gather takes p and the payments queued behind it.
func (c *Client) gather(p *pendingPayment) (batch []*pendingPayment) {
	for batch = append(batch, p); len(batch) < api.MaxBatch; batch = append(batch, p) {
		select {
		case p = <-c.payments:
		default:
			return batch
		}
	}
	return batch
}

func (c *Client) send(batch []*pendingPayment) {
	latest := slices.MaxFunc(batch, byDeadline)
	ctx, cancel := context.WithDeadline(c.ctx, latest.deadline())
	defer cancel()
	g, response := &gathered{waiting: batch}, &api.PayBatchResponse{}
	err := (&call{client: c, ctx: ctx, procedure: apiconnect.LedgerPayBatchProcedure, writes: true, request: &g.request, gathered: g}).Receive(response)
	// A proxy may take less than a replica does, and these callers didn't ask to be sent together.
	if batch = g.waiting; Reason(err) == api.ReasonTooLarge && !Unsettled(err) && len(batch) > 1 {
		c.send(batch[:len(batch)/2])
		c.send(batch[len(batch)/2:])
		return
	}
	// Until the network is upgraded, one payment's details have the whole request turned down.
	if reason := Reason(err); (reason == api.ReasonRejected || reason == api.ReasonMalformed) && !Unsettled(err) {
		if plain := slices.DeleteFunc(slices.Clone(batch), (*pendingPayment).hasDetails); 0 < len(plain) && len(plain) < len(batch) {
			c.send(plain)
			batch = slices.DeleteFunc(batch, func(p *pendingPayment) bool { return !p.hasDetails() })
		}
	}
	if err == nil && len(response.Answers) != len(batch) {
		err = &Error{Outcome: api.OutcomeUnknown, Reason: api.ReasonInternal, Message: "the response lacks an answer for each payment"}
	}
	for i, p := range batch {
		switch {
		case err != nil && (ctx.Err() != nil || p.ctx.Err() != nil): // its caller is leaving, and knows why
		case err != nil:
			p.finish(nil, err)
		case api.PutOff(response.Answers[i].Reason):
			p.finish(nil, &Error{Outcome: api.OutcomeUnavailable, Reason: response.Answers[i].Reason, Message: response.Answers[i].Message})
		case response.Answers[i].Outcome == api.OutcomeInvalid:
			a := response.Answers[i]
			p.finish(nil, &Error{Outcome: a.Outcome, Reason: a.Reason, Message: a.Message, Matches: a.Matches, DuplicateOf: a.DuplicateOf, FirstAnswer: a.FirstAnswer})
		default:
			p.finish(response.Answers[i], nil)
		}
	}
}
