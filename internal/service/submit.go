package service

import (
	"context"
	"errors"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/service/gate"
	"meridian.example/meridian/internal/service/rpc"
)

// submit settles a batch, if the token's share has room for all of its answers. Only the leader can.
// It gives a receipt for each part. They are of different moments, so they are never merged.
func (s *service) submit(ctx context.Context, batch *ledger.Batch) ([]ledger.Receipt, error) {
	who := callerOf(ctx)
	// A restore ends tokens until the outpost serves again, so the order of these two matters.
	if err := s.node.TakesPayments(); err != nil {
		return nil, err
	}
	if err := s.endedMeanwhile(who.Claims, s.node); err != nil {
		return nil, err
	}
	sh, rows := who.share, len(batch.Requests)
	if who.class == classUrgent {
		receipt, err := s.node.Submit(ctx, batch)
		return []ledger.Receipt{receipt}, err
	}
	if debt := s.node.Debt(who.tokenID()); debt > 0 {
		s.shares.owe(sh, debt)
	}
	if wait := s.shares.reserveAnswers(sh, rows); wait > 0 {
		return nil, rateLimited(wait, "this token is past its share of payments, which an operator can raise")
	}
	parts, err := s.submitInParts(ctx, who, batch)
	if errors.Is(err, replica.ErrUnknown) {
		return nil, err // they may all have been recorded
	}
	recorded, refused := 0, 0
	for _, part := range parts {
		for i := range part.Answers {
			if a := &part.Answers[i]; a.Recorded() {
				if recorded++; a.Outcome == ledger.Refused {
					refused++
				}
			}
		}
	}
	s.shares.settleAnswers(sh, rows-recorded, refused)
	return parts, err
}

// submitInParts submits a batch a part at a time, unless it is atomic. Every payment
// of the outpost waits behind the commands ahead of it, so none should be long.
// Staff that are past their allowance or yielding get a holder's size of part.
// Those past their allowance also get a holder's limit on parts in progress.
func (s *service) submitInParts(ctx context.Context, who *caller, batch *ledger.Batch) (parts []ledger.Receipt, _ error) {
	sh, limits := who.share, who.share.limits
	// Single payments share commands, so a limit on them would only tie a holder's rate to the disk's speed (journal/front.md).
	if limits.public && len(batch.Requests) > 1 || who.indebted {
		limits = holderLimits
		if !acquire(ctx, sh.submissions) {
			return nil, errBusy
		}
		defer func() { <-sh.submissions }()
	}
	for part, rest := *batch, batch.Requests; len(rest) > 0; rest = rest[len(part.Requests):] {
		part.Requests = limits.nextPart(batch, rest)
		if len(batch.Requests) > 1 && who.mustYield(turnCost(part.Requests)) { // the call's own turn covers one payment
			part.Requests = holderLimits.nextPart(batch, rest)
			who.queue(ctx, turnCost(part.Requests))
		}
		if parts != nil {
			memory.AwaitCollector()
		}
		part.Prompt = who.favoured
		receipt, err := s.node.Submit(ctx, &part)
		switch {
		case err != nil && parts == nil:
			return nil, err
		case err != nil: // it is not wrapped, since the call has had an effect whatever it says
			return nil, partlySettled{err.Error()}
		}
		parts = append(parts, receipt)
	}
	return parts, nil
}

// partlySettled is a batch that failed after its first part. Like a lost leader, it leaves the call in doubt.
type partlySettled struct{ why string }

func (e partlySettled) Error() string {
	return "only some of the batch was settled, so send it again with the same keys: " + e.why
}

func (partlySettled) Unwrap() error { return replica.ErrUnknown }

// nextPart gives the first of a batch's remaining requests that may go into the log together.
func (l *limits) nextPart(batch *ledger.Batch, requests []ledger.Request) []ledger.Request {
	if batch.Atomic {
		return requests
	}
	n := 0
	for text := 0; n < min(len(requests), l.partRows) && text < l.partText; n++ {
		text += textBytes(&requests[n])
	}
	return requests[:n]
}

func textBytes(r *ledger.Request) int { return len(r.Memo) + len(r.PayeeName) }

// chargeRows charges for the work on a batch's rows. Their memory was taken before they were decoded.
func (c *caller) chargeRows(rows int) {
	c.cost += float64(rows) * batchRowCost
	c.waste.neededBytes += rows * rowTextBytes
}

// explainedRowBytes is what an answer takes beyond rowBytes if it has a message of its own, and names other entries.
const explainedRowBytes = 3 << 10

// awaitRoomToExplain charges for a batch's long answers before they are built, as for a page.
// The batch has had its effect, so it waits for room and is not turned away.
func (c *caller) awaitRoomToExplain(ctx context.Context, parts []ledger.Receipt) error {
	var bytes int64
	for _, part := range parts {
		for _, a := range part.Answers {
			if a.Reason == ledger.PossibleDuplicate || a.Reason == ledger.KeyReused {
				bytes += explainedRowBytes
			}
		}
	}
	// The wait has an end, since such batches may between them keep all the memory that their answers need.
	for end := time.Now().Add(api.MaxWait); bytes > gate.Small && c.takePage(ctx, bytes) != nil; {
		if c.releasePage(); !rpc.Pause(ctx, sweepEvery) || c.ended.Load() != nil || time.Now().After(end) {
			return partlySettled{"there was no room for its answer"}
		}
	}
	return nil
}

// waiveRecorded takes back the cost of a call's work, as far as its answers were recorded, and counts the rest as waste.
func (c *caller) waiveRecorded(answers ...*api.Answer) {
	recorded := 0
	for _, a := range answers {
		switch {
		case a.Outcome == api.OutcomeInvalid:
			c.waste.invalidRows++
		case a.Replayed:
			c.waste.replayedRows++
		default:
			recorded++
		}
	}
	if recorded > 0 {
		c.cost -= (c.cost + callCost - recordedCallCost) * float64(recorded) / float64(len(answers))
	}
}
