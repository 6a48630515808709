package service_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/lab/rig"
)

// A page ends once it has gone through half a million entries, so a read that began afresh each time would end with none.
func TestAWaitingFeedGoesThroughOthersEntriesOnlyOnce(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	n := rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real})
	payer, quiet, ctx := n.Client(0, 0, client.Config{}), newBank(t, n, "3-3", ample), t.Context()
	in := &api.AccountFeedRequest{AllAccounts: true}
	in.Cursor, in.Wait = rig.Must(quiet.GetAccountFeed(ctx, in))(t).Cursor, durationpb.New(api.MaxWait)
	began, ended := time.Now(), make(chan struct{})
	go func() {
		defer close(ended)
		if page, err := quiet.GetAccountFeed(ctx, in); err != nil || len(page.Entries) == 0 && time.Since(began) < api.MaxWait {
			t.Errorf("after %v the wait ended with %v, and %v", time.Since(began), page, err)
		}
	}()
	defer func() { <-ended }()
	accounts := [2]string{"earth-1:1", "earth-1:2"}
	for range 70 {
		batch := &api.PayBatchRequest{}
		for i := range api.MaxBatch {
			batch.Payments = append(batch.Payments, &api.Payment{Key: client.NewKey(), From: accounts[i%2], To: accounts[1-i%2], AmountMinor: 1})
		}
		rig.Must(payer.PayBatch(ctx, batch))(t)
	}
	time.Sleep(time.Second) // for the read to look at those
	rig.Must(payer.Pay(ctx, &api.Payment{Key: "news", From: "earth-1:1", To: "earth-1:3", AmountMinor: 1}))(t)
}
