//go:build long

package trial

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/lab/rig"
)

// BenchmarkAHolderBesideAFloodOfSequels times one holder's payments while an operator's token sends one kind of request as fast as it can.
// The refunds name old payments at random, so each must read a block.
func BenchmarkAHolderBesideAFloodOfSequels(b *testing.B) {
	const accounts, payments, callers = 60_000, 1_000_000, 256
	l := labtest.Start(b, lab.Options{Outposts: 1, Replicas: 3, Speed: 1, Openings: network.Listed(labtest.Openings(1, accounts))})
	c := rig.Must(l.Client(0))(b)
	defer c.Close()
	config := rig.Must(l.ClientConfig(0))(b)
	config.Token = rig.Must(c.IssueToken(b.Context(), &api.IssueTokenRequest{Role: "holder", Account: "earth-1:1"}))(b).Secret
	holder := rig.Must(client.New(config))(b)
	defer holder.Close()
	anyone := func() string { return fmt.Sprint("earth-1:", 2+rand.IntN(1+rand.IntN(accounts-1))) }
	payment := func() *api.Payment {
		return &api.Payment{Key: client.NewKey(), From: anyone(), To: anyone(), AmountMinor: 10 + rand.Int64N(20), Memo: fmt.Sprint("Order ", rand.Uint32())}
	}
	for range payments / 5000 {
		batch := new(api.PayBatchRequest)
		for range 5000 {
			batch.Payments = append(batch.Payments, payment())
		}
		rig.Must(c.PayBatch(b.Context(), batch))(b)
	}
	flood := func(name string, call func() (*api.Answer, error)) {
		ctx, cancel := context.WithTimeout(b.Context(), 4*time.Second)
		defer cancel()
		var all sync.WaitGroup
		var answered atomic.Int64
		for range callers {
			all.Go(func() {
				for ; ctx.Err() == nil; answered.Add(1) {
					if _, err := call(); err != nil {
						b.Error(err)
						return
					}
				}
			})
		}
		var waits []time.Duration
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			sent := time.Now()
			rig.Must(holder.Pay(b.Context(), &api.Payment{Key: client.NewKey(), From: "earth-1:1", To: anyone(), AmountMinor: 1}))(b)
			waits = append(waits, time.Since(sent))
		}
		b.ReportMetric(float64(answered.Load())/4, name+"/s")
		all.Wait()
		slices.Sort(waits)
		b.ReportMetric(waits[len(waits)/2].Seconds()*1000, name+"-p50-ms")
		b.ReportMetric(waits[len(waits)-1].Seconds()*1000, name+"-max-ms")
	}
	flood("payments", func() (*api.Answer, error) { return c.Pay(b.Context(), payment()) })
	var mu sync.Mutex
	var holds []string
	flood("holds", func() (*api.Answer, error) {
		a, err := c.PlaceHold(b.Context(), &api.PlaceHoldRequest{Payment: payment()})
		mu.Lock()
		defer mu.Unlock()
		holds = append(holds, a.GetId())
		return a, err
	})
	flood("captures", func() (*api.Answer, error) {
		return c.CaptureHold(b.Context(), &api.CaptureHoldRequest{Key: client.NewKey(), Id: holds[rand.IntN(len(holds))]})
	})
	flood("refunds", func() (*api.Answer, error) {
		return c.Refund(b.Context(), &api.RefundRequest{Key: client.NewKey(), Id: fmt.Sprint("earth-1-", accounts+1+rand.IntN(payments)), AmountMinor: new(int64(1))})
	})
	large := rig.Must(c.Pay(b.Context(), &api.Payment{Key: "large", From: "earth-1:1", To: "earth-1:2", AmountMinor: 2000}))(b)
	flood("refunds-of-one", func() (*api.Answer, error) {
		return c.Refund(b.Context(), &api.RefundRequest{Key: client.NewKey(), Id: large.Id, AmountMinor: new(int64(1))})
	})
}
