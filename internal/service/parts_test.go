package service_test

import (
	"context"
	"fmt"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service"
)

// restoredNode answers as an outpost does that was restored, and has spent credits ahead of its history.
type restoredNode struct{ service.Node }

func (n restoredNode) Submit(ctx context.Context, batch *ledger.Batch) (ledger.Receipt, error) {
	receipt, err := n.Node.Submit(ctx, batch)
	for i := range receipt.Answers {
		if a := &receipt.Answers[i]; a.Outcome == ledger.Accepted {
			receipt.Closings, receipt.Cleared = closing.FromFirstIDs([]entry.ID{{Number: 1, Incarnation: 0xabcdef12}}), 1e18
			a.Incarnation = 0xabcdef12
		}
	}
	return receipt, err
}

func TestEachPartOfABatchKeepsItsOwnAnswers(t *testing.T) {
	t.Parallel()
	const part = 256
	n := rig.Start(t, rig.Options{Replicas: 1, Node: func(t testing.TB, r *folder.Replica) service.Node { return restoredNode{rig.Real(t, r)} }})
	batch := batchFrom("earth-1:1", "wage", part+1, 1)
	batch.Payments[part].To = "mistyped"
	response := rig.Must(n.Client(0, 0, client.Config{Token: holderToken(n, 1)}).PayBatch(rig.Context(t), batch))(t)
	for i, a := range response.Answers[:part] {
		if want := fmt.Sprintf("earth-1-%d.abcdef12", rig.Accounts+i+1); a.Id != want || a.ClearedThrough == nil {
			t.Fatalf("row %d got %v, want the id %s and cleared_through", i, a, want)
		}
	}
	equal(t, "the last row", response.Answers[part].Outcome, api.OutcomeInvalid)
}
