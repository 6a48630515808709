package audit

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
)

// No look-up ends until several are on their way, so the test needs no clock but for its failure.
func TestPendingReceiptsAreLookedUpSideBySide(t *testing.T) {
	const receipts, together = 100, 8
	l := labtest.Start(t, lab.Options{Outposts: 2, Replicas: 1, Openings: network.Listed(labtest.Openings(2, 2))})
	if _, err := l.Fault(t.Context(), "blackout", "earth-2", ""); err != nil {
		t.Fatal(err)
	}
	config, err := l.ClientConfig(0)
	if err != nil {
		t.Fatal(err)
	}
	var begun atomic.Int64
	enough, release := context.WithCancel(t.Context())
	defer release()
	config.OnAttempt = func(a client.Attempt) {
		if _, lookUp := a.Request.(*api.GetPaymentRequest); !lookUp {
			return
		}
		if begun.Add(1) == together {
			release()
		}
		select {
		case <-enough.Done():
		case <-time.After(20 * time.Second):
			t.Errorf("only %d receipts were looked up at once", begun.Load())
			release()
		}
	}
	c, err := client.New(config)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	batch := &api.PayBatchRequest{}
	for i := range receipts {
		batch.Payments = append(batch.Payments, &api.Payment{Key: fmt.Sprint(i), From: "earth-1:1", To: "earth-1:2", AmountMinor: 1})
	}
	paid, err := c.PayBatch(t.Context(), batch)
	if err != nil {
		t.Fatal(err)
	}
	text := "id,amount_minor\n"
	for _, answer := range paid.Answers {
		text += answer.Id + ",1\n"
	}
	a := Audit{Network: l.Network, Clients: []*client.Client{c, nil}}
	if a.Receipts, err = ReadReceipts(strings.NewReader(text), l.Network, nil); err != nil {
		t.Fatal(err)
	}
	if result, err := a.Run(t.Context()); err != nil || result.ReceiptsPending != receipts {
		t.Errorf("got %+v, %v", result, err)
	}
}
