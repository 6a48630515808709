package audit

import (
	"context"
	"errors"
	"strings"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
)

func TestAnAuditThatIsCutShortVerifiesNothing(t *testing.T) {
	l := labtest.Start(t, lab.Options{Outposts: 2, Replicas: 1, Openings: network.Listed(labtest.Openings(2, 2))})
	if _, err := l.Fault(t.Context(), "blackout", "earth-2", ""); err != nil {
		t.Fatal(err)
	}
	config, err := l.ClientConfig(0)
	if err != nil {
		t.Fatal(err)
	}
	var interrupt context.CancelFunc
	calls := 0 // left until the interruption
	config.OnAttempt = func(client.Attempt) {
		if calls--; calls == 0 {
			interrupt()
		}
	}
	c, err := client.New(config)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	answer, err := c.Pay(t.Context(), &api.Payment{Key: "k", From: "earth-1:1", To: "earth-1:2", AmountMinor: 100})
	if err != nil {
		t.Fatal(err)
	}
	a := Audit{Network: l.Network, Clients: []*client.Client{c, nil}}
	if a.Receipts, err = ReadReceipts(strings.NewReader("id,amount_minor\n"+answer.Id+",100\n"+answer.Id+",900\n"), l.Network, nil); err != nil {
		t.Fatal(err)
	}
	for limit := 1; ; limit++ {
		var ctx context.Context
		ctx, interrupt = context.WithCancel(t.Context())
		calls = limit
		result, err := a.Run(ctx)
		interrupt()
		switch {
		case errors.Is(err, context.Canceled):
		case err != nil || result.Verified:
			t.Fatalf("cut short after %d calls, a false receipt gave %+v, %v", limit, result, err)
		case limit < 4:
			t.Fatalf("only %d calls were seen", limit)
		default:
			return
		}
	}
}
