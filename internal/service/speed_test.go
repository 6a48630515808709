package service_test

import (
	"context"
	"fmt"
	"net/http"
	"runtime"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/ledger"
)

// benchmarkCalls covers each kind of client, the sockets and the server, in one
// process, over a scripted node that takes a millisecond to commit.
func benchmarkCalls(b *testing.B, callers, payments int, call func(context.Context, payer) error) {
	script := &rig.Script{OnSubmit: func(network.Slot, *ledger.Batch) error {
		time.Sleep(time.Millisecond)
		return nil
	}}
	n := rig.Start(b, rig.Options{Node: script.Node})
	secret, pool := n.Mint(token.Claims{Role: token.Gateway}), &http.Transport{MaxIdleConnsPerHost: callers, DisableCompression: true}
	defer pool.CloseIdleConnections()
	json := connecthttp.NewTransport(&http.Client{Transport: pool}, "http://"+n.Address(0, 0), connecthttp.WithProtoJSON(), connecthttp.WithCompressors())
	for _, kind := range []struct {
		name  string
		c     payer
		stock bool
	}{
		{"client", n.Client(0, 0, client.Config{NoBatching: true}), false},
		{"batching", n.Client(0, 0, client.Config{}), false},
		{"json", apiconnect.NewLedgerClient(connect.NewClient(json)), true},
		{"grpc", apiconnect.NewLedgerClient(grpcClient(b, n.Address(0, 0))), true},
	} {
		b.Run(kind.name, func(b *testing.B) {
			measure(b, callers, payments, func() error {
				if kind.stock {
					return call(bearing(b.Context(), secret), kind.c)
				}
				return call(b.Context(), kind.c)
			})
		})
	}
}

type payer interface {
	Pay(context.Context, *api.Payment) (*api.Answer, error)
	PayBatch(context.Context, *api.PayBatchRequest) (*api.PayBatchResponse, error)
}

func measure(b *testing.B, callers, payments int, call func() error) {
	b.SetParallelism(max(callers/runtime.GOMAXPROCS(0), 1))
	b.ReportAllocs()
	b.ResetTimer()
	before := cpuTime(b)
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			if err := call(); err != nil {
				b.Error(err)
			}
		}
	})
	total := float64(b.N * payments)
	b.ReportMetric(total/b.Elapsed().Seconds(), "payments/s")
	b.ReportMetric(float64(cpuTime(b)-before)/total, "cpu-ns/payment")
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func BenchmarkPay(b *testing.B) {
	payment := &api.Payment{Key: client.NewKey(), From: "earth-1:12345", To: "earth-1:2345", AmountMinor: 2500}
	benchmarkCalls(b, 512, 1, func(ctx context.Context, c payer) error {
		_, err := c.Pay(ctx, payment)
		return err
	})
}

func BenchmarkPayBatch(b *testing.B) {
	batch := &api.PayBatchRequest{}
	for i := range 8000 {
		batch.Payments = append(batch.Payments, &api.Payment{Key: client.NewKey(), From: fmt.Sprint("earth-1:", 1+i), To: "earth-1:2345", AmountMinor: 2500})
	}
	benchmarkCalls(b, 12, len(batch.Payments), func(ctx context.Context, c payer) error {
		_, err := c.PayBatch(ctx, batch)
		return err
	})
}
