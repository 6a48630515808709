package sim

import (
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
)

// A starved outpost answers later than its callers wait, so they send their batches again.
func TestRetriesOfOneBatchDoNotFillAStarvedLeadersQueue(t *testing.T) {
	w := CalmWorld(t)
	leader, _, _ := w.Roles(Far)
	for _, m := range w.Outposts[Far] {
		m.hang("apply")
	}
	batch := w.Bulk(Far, 4000)
	for range 60 {
		leader.Replica.SubmitAsync(batch, func(ledger.Receipt, error) {})
	}
	w.Require(!leader.Replica.Overloaded(), "copies of one batch leave no room for any other payment")
}

func TestARetryThatWaitsForItsFirstAttemptIsAnsweredAsALaterOneIs(t *testing.T) {
	overdraw := func(b *ledger.Batch) { b.Requests[7].Amount = 1 << 48 }
	for name, change := range map[string]func(*ledger.Batch){
		"accepted":           func(*ledger.Batch) {},
		"with a refusal":     overdraw,
		"atomic":             func(b *ledger.Batch) { b.Atomic, b.Key = true, "all" },
		"atomic and refused": func(b *ledger.Batch) { b.Atomic, b.Key = true, "all"; overdraw(b) },
		"with a key reused":  func(b *ledger.Batch) { b.Requests[7] = b.Requests[6]; b.Requests[7].Amount++ },
		"with a flawed row":  func(b *ledger.Batch) { b.Requests[7].Amount = 0 },
	} {
		t.Run(name, func(t *testing.T) {
			w := CalmWorld(t)
			leader, _, _ := w.Roles(Far)
			batch := w.Bulk(Far, 1000)
			change(batch)
			receipts, errs, answered := make([]ledger.Receipt, 3), make([]error, 3), 0
			for i := range receipts {
				leader.Replica.SubmitAsync(batch, func(r ledger.Receipt, err error) { receipts[i], errs[i], answered = r, err, answered+1 })
			}
			w.Await(time.Second, "the answers", func() bool { return answered == len(receipts) })
			later, err := w.offer(Far, batch)
			w.Must(errors.Join(err, errs[0], errs[2]))
			w.Require(!slices.ContainsFunc(receipts[0].Answers, func(a ledger.Answer) bool { return a.Replayed }), "the first attempt was a replay")
			for i := 1; i < len(receipts); i++ {
				same := reflect.DeepEqual(receipts[i].Answers, later.Answers) && receipts[i].Batch == later.Batch
				w.Require(same || errors.Is(errs[i], replica.ErrUnknown), "retry %d got %+v and %v, and a later one %+v", i, receipts[i].Batch, errs[i], later.Batch)
			}
		})
	}
}
