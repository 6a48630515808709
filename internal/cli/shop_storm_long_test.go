//go:build long

package cli_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/lab/labtest"
)

// shopTill sells to mars:1 for mars:2, and has each request race its rivals.
type shopTill struct {
	*client.Client
	t            *testing.T
	sales, taken atomic.Int64
}

// settle repeats a call until it has an answer.
func settle[In, Out any](t *testing.T, call func(context.Context, *In) (*Out, error), in *In) *Out {
	for {
		out, err := call(t.Context(), in)
		if client.Unsettled(err) && t.Context().Err() == nil {
			continue
		} else if err != nil {
			t.Errorf("%v: %v", in, err)
		}
		return out
	}
}

// race makes so many calls at once, and gives the ids of those that were accepted.
func race(calls int, call func(i int) *api.Answer) (accepted map[int]string) {
	var all sync.WaitGroup
	answers, accepted := make([]*api.Answer, calls), map[int]string{}
	for i := range calls {
		all.Go(func() { answers[i] = call(i) })
	}
	all.Wait()
	for i, a := range answers {
		if a.GetOutcome() == api.OutcomeAccepted {
			accepted[i] = a.Id
		}
	}
	return accepted
}

func (c *shopTill) sell() {
	t, key := c.t, client.NewKey
	payment := func() *api.Payment { return &api.Payment{Key: key(), From: "mars:1", To: "mars:2", AmountMinor: 60} }
	var cancelled *api.CancelPaymentResponse
	late := payment()
	paid := race(2, func(i int) *api.Answer {
		if i == 0 {
			time.Sleep(rand.N(10 * time.Millisecond))
			return settle(t, c.Pay, late)
		}
		cancelled = settle(t, c.CancelPayment, &api.CancelPaymentRequest{Payer: late.From, Key: late.Key})
		return nil
	})
	if c.taken.Add(60 * int64(len(paid))); cancelled.GetId() != paid[0] || (cancelled.GetOutcome() == api.OutcomeCancelled) != (len(paid) == 0) {
		t.Errorf("a key paid as %v, and its cancellation got %v", paid, cancelled)
	}

	hold := settle(t, c.PlaceHold, &api.PlaceHoldRequest{Payment: payment(), ExpiresAfter: durationpb.New(time.Millisecond << rand.IntN(24))}).GetId()
	ends := race(3, func(i int) *api.Answer {
		if i == 2 {
			return settle(t, c.ReleaseHold, &api.ReleaseHoldRequest{Key: key(), Id: hold})
		}
		return settle(t, c.CaptureHold, &api.CaptureHoldRequest{Key: key(), Id: hold, AmountMinor: new(int64(45))})
	})
	sale, found := ends[0]+ends[1], settle(t, c.GetPayment, &api.GetPaymentRequest{Id: hold})
	if by := found.GetEndedBy(); by != sale+ends[2] && (len(ends) > 0 || found.GetHoldState() != api.HoldExpired) {
		t.Errorf("%s was ended as %v, and is now %v", hold, ends, found)
	}
	if c.sales.Add(1); sale == "" {
		return
	}
	refunds := race(3, func(int) *api.Answer {
		return settle(t, c.Refund, &api.RefundRequest{Key: key(), Id: sale, AmountMinor: new(int64(20))})
	})
	if c.taken.Add(5); len(refunds) != 2 {
		t.Errorf("%s of 45 has the refunds %v of 20", sale, refunds)
	}
}

func TestRacingTillsThroughFailovers(t *testing.T) {
	o := newRunbookOn(t, threeOutposts)
	o.id("account open mars --name Shop")
	operator, err := o.lab().Client(mars)
	o.check(err)
	defer operator.Close()
	c := &shopTill{Client: operator, t: t}
	open, closeShop := context.WithCancel(t.Context())
	defer closeShop()
	var tills sync.WaitGroup
	t.Cleanup(tills.Wait)
	for range 8 {
		tills.Go(func() {
			for open.Err() == nil && !t.Failed() {
				c.sell()
			}
		})
	}
	for _, fault := range [][2]string{{"kill mars/leader", "restart"}, {"pause mars/leader", "resume"}, {"isolate mars/leader", "rejoin"}, {"kill mars", "restart"}} {
		for i, line := range []string{fault[0], fault[1] + " mars"} {
			o.run("fault "+line, 0, "")
			goal := c.sales.Load() + 50
			labtest.Await(t, "more sales", func() bool { return c.sales.Load() >= goal || t.Failed() || i == 0 && line == "kill mars" })
		}
		o.awaitVoters()
	}
	closeShop()
	tills.Wait()
	t.Logf("%d sales took %d", c.sales.Load(), c.taken.Load())
	o.run("balance mars:2 --json", 0, fmt.Sprintf(`"available_minor":"%d"`, c.taken.Load()))
	o.awaitOutput("balance mars:1 --json", 0, fmt.Sprintf(`"available_minor":"%d"`, 100000_00-c.taken.Load()))
	o.run("hold list mars:1", 0, "no open holds")
	o.id("pay mars:1 earth:1 1.00 --wait final")
	o.run("verify", 0, "")
}
