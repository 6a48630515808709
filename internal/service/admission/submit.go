package admission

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

// Log is where batches are settled.
type Log interface {
	Submit(context.Context, *ledger.Batch) (ledger.Receipt, error)
	// Debt is how long a token's recorded answers take to pay off.
	Debt(ledger.TokenID) time.Duration
}

// Submit settles a batch, if the token's share has room for all of its answers.
// It gives a receipt for each part. They are of different moments, so they are never merged.
func (c *Caller) Submit(ctx context.Context, log Log, batch *ledger.Batch) ([]ledger.Receipt, error) {
	sh, rows := c.share, len(batch.Requests)
	if c.class == Urgent {
		receipt, err := log.Submit(ctx, batch)
		return []ledger.Receipt{receipt}, err
	}
	if debt := log.Debt(ledger.TokenID(c.ID)); debt > 0 {
		c.shares.owe(sh, debt)
	}
	if wait := c.shares.reserveAnswers(sh, rows); wait > 0 {
		return nil, rateLimited(wait, "this token is past its share of payments, which an operator can raise")
	}
	parts, err := c.submitInParts(ctx, log, batch)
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
	c.shares.settleAnswers(sh, rows-recorded, refused)
	return parts, err
}

// submitInParts submits a batch a part at a time, unless it is atomic. Every payment
// of the outpost waits behind the commands ahead of it, so none should be long.
// Staff that are past their allowance or yielding get a holder's size of part.
// Those past their allowance also get a holder's limit on parts in progress.
func (c *Caller) submitInParts(ctx context.Context, log Log, batch *ledger.Batch) (parts []ledger.Receipt, _ error) {
	sh, limits := c.share, c.share.limits
	// Single payments share commands, so a limit on them would only tie a holder's rate to the disk's speed (journal/front.md).
	if limits.public && len(batch.Requests) > 1 || c.indebted {
		limits = holderLimits
		if !acquire(ctx, sh.submissions) {
			return nil, errBusy
		}
		defer func() { <-sh.submissions }()
	}
	for part, rest := *batch, batch.Requests; len(rest) > 0; rest = rest[len(part.Requests):] {
		part.Requests = limits.nextPart(batch, rest)
		if len(batch.Requests) > 1 && c.mustYield(turnCost(part.Requests)) { // the call's own turn covers one payment
			part.Requests = holderLimits.nextPart(batch, rest)
			c.queue(ctx, turnCost(part.Requests))
		}
		if parts != nil {
			memory.AwaitCollector()
		}
		part.Prompt = c.favoured
		receipt, err := log.Submit(ctx, &part)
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

// ChargeRows charges for the work on a batch's rows. Their memory was taken before they were decoded.
func (c *Caller) ChargeRows(rows int) {
	c.cost += float64(rows) * batchRowCost
	c.waste.neededBytes += rows * rowTextBytes
}

// explainedRowBytes is what an answer takes beyond rowBytes if it has a message of its own, and names other entries.
const explainedRowBytes = 3 << 10

// AwaitRoomToExplain charges for a batch's long answers before they are built, as for a page.
// The batch has had its effect, so it waits for room and is not turned away.
func (c *Caller) AwaitRoomToExplain(ctx context.Context, parts []ledger.Receipt) error {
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
		if c.ReleasePage(); !rpc.Pause(ctx, sweepEvery) || c.ended.Load() != nil || time.Now().After(end) {
			return partlySettled{"there was no room for its answer"}
		}
	}
	return nil
}

// WaiveRecorded takes back the cost of a call's work, as far as its answers were recorded, and counts the rest as waste.
func (c *Caller) WaiveRecorded(answers ...*api.Answer) {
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

// Every replica looks up the entry that a capture, a release or a refund names, while all other payments wait. For an old
// entry that takes as long as a thousand payments. So a token may have only this much of it in the log at once (journal/holds.md).
const (
	lookUpsInProgress = 2 * time.Millisecond
	// leastLookUp allows for an entry that only this replica has read lately.
	leastLookUp = lookUpsInProgress / 16
)

// AwaitLookUp holds a request whose entry took so long to look up, until the token's others have left room for that. done must follow its answer.
func (c *Caller) AwaitLookUp(ctx context.Context, took time.Duration) (done func(), _ error) {
	room, need := c.share.lookUps, int64(min(max(took, leastLookUp), lookUpsInProgress))
	return func() { room.Release(need) }, room.Acquire(ctx, need)
}
