package server

import (
	"context"
	"errors"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/node"
)

// submit settles a batch, if the token's share has room for all of its answers. Only the leader can.
func (s *service) submit(ctx context.Context, batch *ledger.Batch) (ledger.Receipt, error) {
	who := callerOf(ctx)
	sh, rows := who.share, len(batch.Requests)
	if who.class == classUrgent {
		return s.node.Submit(ctx, batch)
	}
	if wait := s.shares.reserveAnswers(sh, rows); wait > 0 {
		return ledger.Receipt{}, rateLimited(wait, "this token is past its share of payments, which an operator can raise")
	}
	receipt, err := s.node.Submit(ctx, batch)
	if errors.Is(err, node.ErrUnknown) {
		return receipt, err // they may all have been recorded
	}
	recorded, refused := 0, 0
	for i := range receipt.Answers {
		if a := &receipt.Answers[i]; a.Outcome != ledger.Invalid && !a.Replayed {
			if recorded++; a.Outcome == ledger.Refused {
				refused++
			}
		}
	}
	s.shares.settleAnswers(sh, rows-recorded, refused)
	return receipt, err
}

// takeRows charges for the rows of a batch, which can cost far more than their bytes suggest.
func (c *caller) takeRows(rows int) error {
	c.cost += float64(rows) * batchRowCost
	if problem := c.take(0, int64(rows)*rowBytes); problem != nil {
		return problem
	}
	return nil
}

// waiveRecorded takes back the cost of a call's work, as far as its answers were recorded.
func (c *caller) waiveRecorded(answers ...*api.Answer) {
	if !c.share.limits.paced {
		return
	}
	recorded := 0
	for _, a := range answers {
		if a.Outcome != api.OutcomeInvalid && !a.Replayed {
			recorded++
		}
	}
	if recorded > 0 {
		c.cost -= (c.cost + callCost - recordedCallCost) * float64(recorded) / float64(len(answers))
	}
}
