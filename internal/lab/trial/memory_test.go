//go:build long

package trial

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
)

// orFail unwraps a result: orFail(f())(b) ends the benchmark if f failed.
func orFail[T any](value T, err error) func(testing.TB) T {
	return func(b testing.TB) T {
		if b.Helper(); err != nil {
			b.Fatal(err)
		}
		return value
	}
}

// peakMiB is the most memory that any replica of an outpost has had.
func peakMiB(b *testing.B, l *lab.Lab, home entry.Outpost) (peak float64) {
	for _, r := range l.Replicas() {
		if r.Home == home {
			process := orFail(procfs.NewProc(int(orFail(l.Status(b.Context(), r))(b).Replica.Pid)))(b)
			peak = max(peak, float64(orFail(process.NewStatus())(b).VmHWM>>20))
		}
	}
	return peak
}

// slowestPayment pays every 10 ms, with a token of its own, until stop is called, which gives the longest that one took, in ms.
func slowestPayment(b *testing.B, l *lab.Lab, home entry.Outpost) (stop func() float64) {
	ctx, cancel := context.WithCancel(b.Context())
	config := orFail(l.ClientConfig(home))(b)
	config.Token = orFail(l.Admin.IssueToken(token.Claims{Role: token.Gateway, Home: home, Expires: time.Now().Add(time.Hour)}))(b)
	c, result, name := orFail(client.New(config))(b), make(chan time.Duration), l.Network.Name(home)
	go func() {
		var slowest time.Duration
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			start := time.Now()
			_, _ = c.Pay(ctx, &api.Payment{Key: client.NewKey(), From: name + ":3", To: name + ":4", AmountMinor: 1}) // one that fails has been slow too
			slowest = max(slowest, time.Since(start))
		}
		result <- slowest
	}()
	return func() float64 {
		defer c.Close()
		cancel()
		return (<-result).Seconds() * 1000
	}
}

// BenchmarkLongMemos sends two million of the longest memos while a link is dark, and then lets the far end catch up.
func BenchmarkLongMemos(b *testing.B) {
	const batches, rows = 200, api.MaxBatch
	for name, memo := range map[string]func() string{
		"alike": func() string {
			return fmt.Sprintf("%s%07d", strings.Repeat("水", entry.MaxMemoRunes-7), rand.N(10_000_000))
		},
		"random": func() string {
			var runes [entry.MaxMemoRunes]rune
			for i := range runes {
				runes[i] = '一' + rand.N[rune](3000)
			}
			return string(runes[:])
		},
	} {
		b.Run(name, func(b *testing.B) {
			l := labtest.Start(b, lab.Options{Outposts: 2})
			c := orFail(l.Client(0))(b)
			orFail(c.Deposit(b.Context(), &api.CashRequest{Account: "earth-1:1", AmountMinor: batches * rows, Key: "funds"}))(b)
			labtest.Fault(b, l, "blackout", "earth-2", "")
			stop := slowestPayment(b, l, 0)
			var senders errgroup.Group
			senders.SetLimit(4)
			for range batches {
				senders.Go(func() error {
					batch := payments(rows, 1, "")
					for _, p := range batch.Payments {
						p.To, p.Memo = "earth-2:2", memo()
					}
					_, err := c.PayBatch(b.Context(), batch)
					return err
				})
			}
			orFail(0, senders.Wait())(b)
			b.ReportMetric(stop(), "home-slowest-ms")

			stop, far := slowestPayment(b, l, 1), orFail(l.Client(1))(b)
			labtest.Fault(b, l, "restore", "earth-2", "")
			for _, at := range []*client.Client{far, c} {
				labtest.Await(b, "the catch-up", func() bool {
					balance, _ := at.GetBalance(b.Context(), &api.GetBalanceRequest{Account: "earth-2:2"})
					return balance.GetFinalMinor() == int64(labtest.Balance)+batches*rows
				})
			}
			b.ReportMetric(stop(), "far-slowest-ms")
			b.ReportMetric(peakMiB(b, l, 0), "home-peak-MiB")
			b.ReportMetric(peakMiB(b, l, 1), "far-peak-MiB")
		})
	}
}

// BenchmarkManyTokens issues 300,000 tokens, revokes a tenth, and lists them.
func BenchmarkManyTokens(b *testing.B) {
	const tokens = 300_000
	l := labtest.Start(b, lab.Options{Outposts: 1})
	c, stop := orFail(l.Client(0))(b), slowestPayment(b, l, 0)
	var callers errgroup.Group
	callers.SetLimit(128)
	for i := range tokens {
		callers.Go(func() error {
			issued, err := c.IssueToken(b.Context(), &api.IssueTokenRequest{Role: api.RoleHolder, Account: "earth-1:1", Label: fmt.Sprintf("The phone of account holder %d", i)})
			if err == nil && i%10 == 0 {
				_, err = c.RevokeToken(b.Context(), &api.RevokeTokenRequest{Id: issued.Token.Id})
			}
			return err
		})
	}
	orFail(0, callers.Wait())(b)
	listed := 0
	for in := new(api.ListTokensRequest); in.Page != "" || listed == 0; {
		page := orFail(c.ListTokens(b.Context(), in))(b)
		listed, in.Page = listed+len(page.Tokens), page.NextPage
	}
	if listed < tokens {
		b.Fatalf("%d tokens are listed", listed)
	}
	b.ReportMetric(stop(), "slowest-ms")
	b.ReportMetric(peakMiB(b, l, 0), "peak-MiB")
}
