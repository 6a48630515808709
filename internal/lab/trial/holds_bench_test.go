//go:build long

package trial

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/lab/rig"
)

// BenchmarkAMillionHolds places them at an outpost of three replicas, captures some in random order, and has the rest expire together.
func BenchmarkAMillionHolds(b *testing.B) {
	const holds, captures, accounts = 1_000_000, 50_000, 60_000
	l := labtest.Start(b, lab.Options{Outposts: 1, Replicas: 3, Speed: 1, Openings: network.Listed(labtest.Openings(1, accounts))})
	c := rig.Must(l.Client(0))(b)
	defer c.Close()
	accepted := func(a *api.Answer, err error) (string, error) {
		if err == nil && a.Outcome != api.OutcomeAccepted {
			err = fmt.Errorf("a request got %v", a)
		}
		return a.GetId(), err
	}
	// Low numbers are far busier than high ones.
	anyone := func() string { return fmt.Sprint("earth-1:", 1+rand.IntN(1+rand.IntN(1+rand.IntN(accounts)))) }
	payment := func() *api.Payment {
		return &api.Payment{Key: client.NewKey(), From: anyone(), To: anyone(), AmountMinor: 1 + rand.Int64N(20)}
	}
	timed := func(unit string, calls, callers int, call func(i int) error) {
		var all errgroup.Group
		all.SetLimit(callers)
		began := time.Now()
		for i := range calls {
			all.Go(func() error { return call(i) })
		}
		if err := all.Wait(); err != nil {
			b.Fatal(err)
		}
		b.ReportMetric(float64(calls)/time.Since(began).Seconds(), unit)
	}

	ids, order := make([]string, holds+1), rand.Perm(holds)
	place := func(i int) (err error) {
		ids[i], err = accepted(c.PlaceHold(b.Context(), &api.PlaceHoldRequest{Payment: payment(), ExpiresAfter: durationpb.New(30 * time.Minute)}))
		return err
	}
	timed("holds/s", holds, 256, place)
	timed("captures/s", captures, 16, func(i int) error {
		_, err := accepted(c.CaptureHold(b.Context(), &api.CaptureHoldRequest{Key: client.NewKey(), Id: ids[order[i]]}))
		return err
	})
	if err := place(holds); err != nil {
		b.Fatal(err)
	}

	labtest.Fault(b, l, "clock", "earth-1", "3300000")
	var waits []time.Duration
	began := time.Now()
	for rig.Must(c.GetPayment(b.Context(), &api.GetPaymentRequest{Id: ids[holds]}))(b).HoldState != api.HoldExpired {
		sent := time.Now()
		rig.Must(accepted(c.Pay(b.Context(), payment())))(b)
		waits = append(waits, time.Since(sent))
	}
	b.ReportMetric(time.Since(began).Seconds(), "expiry-s")
	if held := rig.Must(c.GetBalance(b.Context(), &api.GetBalanceRequest{Account: "earth-1:1"}))(b).HeldMinor; held != 0 {
		b.Fatalf("the busiest account still has %d on hold", held)
	}
	slices.Sort(waits)
	b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "ack-p99-ms")
	b.ReportMetric(waits[len(waits)-1].Seconds()*1000, "ack-max-ms")
	var peak int64
	for _, r := range l.Replicas() {
		usage, _ := lab.UsageOf(r.PID())
		peak = max(peak, usage.PeakRSS)
	}
	b.ReportMetric(float64(peak>>20), "max-rss-MiB")
}
