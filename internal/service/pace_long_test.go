//go:build long

package service_test

import (
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/service"
	"meridian.example/meridian/internal/service/rpc"
)

func TestAHoldersAnswersAreLimited(t *testing.T) {
	var log logText
	n := rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real, Configure: func(c *service.Config) { c.Log = slog.New(slog.NewTextHandler(&log, nil)) }})
	operator := n.Client(0, 0, client.Config{})
	rig.Must(operator.Freeze(rig.Context(t), &api.FreezeRequest{Account: "earth-1:1", Key: "f"}))(t)
	issued := rig.Must(operator.IssueToken(rig.Context(t), &api.IssueTokenRequest{Role: api.RoleHolder, Account: "earth-1:1"}))(t)

	// Refusals count.
	start := time.Now()
	for i := range 20 {
		c := n.Client(0, 0, client.Config{Token: issued.Secret, Pinned: true})
		equal(t, "the reason", rig.Must(c.PayBatch(rig.Context(t), batchFrom("earth-1:1", fmt.Sprint(i), api.MaxBatch, 1)))(t).Answers[0].Reason, api.ReasonFrozen)
	}
	_, err := triesOnce(n, issued.Secret).PayBatch(rig.Context(t), batchFrom("earth-1:1", "more", api.MaxBatch, 1))
	wantReason(t, err, api.ReasonRateLimited)
	if wait := client.RetryAfter(err); wait > 100*time.Second || wait < 100*time.Second-time.Since(start) {
		t.Errorf("10,000 more are due in %v, after %v", wait, time.Since(start))
	}
	_, err = operator.GetPayment(rig.Context(t), &api.GetPaymentRequest{Payer: "earth-1:1", Key: "more-0"})
	wantReason(t, err, api.ReasonNotFound)
	rig.Must(n.Client(0, 0, client.Config{Token: issued.Secret}).PayBatch(rig.Context(t), batchFrom("earth-1:1", "few", 100, 1)))(t)
	eventually(t, "the log to name the token", func() bool { return log.has(`share" token=` + issued.Token.Id) })

	// A gateway has no such limit.
	gateway := triesOnce(n, n.Mint(token.Claims{Role: token.Gateway}))
	for i := range 22 {
		rig.Must(gateway.PayBatch(rig.Context(t), batchFrom("earth-1:1", fmt.Sprint("g", i), api.MaxBatch, 1)))(t)
	}
}

func TestAHoldersLargestCallsAllGetTheirTurn(t *testing.T) {
	n := rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real})
	rig.Must(n.Client(0, 0, client.Config{}).GetHistory(rig.Context(t), &api.HistoryRequest{Wait: wait}))(t)
	search := &api.FindPaymentsRequest{Outpost: "earth-1", Within: durationpb.New(time.Hour)}
	for i := range uint32(api.MaxSearchBytes/len("4294967295, ") - 100) {
		search.Digests = append(search.Digests, math.MaxUint32-api.MaxDigests+i)
	}
	batch := batchFrom("earth-1:1", "k", 5000, 1)
	for _, p := range batch.Payments {
		p.Memo = strings.Repeat("水", 140)
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	for procedure, text := range map[string][]byte{
		apiconnect.LedgerFindPaymentsProcedure: rig.Must(rpc.AppendJSON(nil, search))(t),
		apiconnect.LedgerPayBatchProcedure:     rig.Must(rpc.AppendJSON(nil, batch))(t),
	} {
		equal(t, "the body is large", len(text) > 2<<20, true)
		for encoding, body := range map[string][]byte{"identity": text, "gzip": gzipped(t, string(text))} {
			secret, ctx := holderToken(n, 1), rig.Context(t)
			for range 4 { // enough to use up the allowance
				calls.Go(func() {
					for {
						status, retry, answer := post(t, n, secret, procedure, body, encoding)
						if status == http.StatusOK {
							return
						}
						if retry == 0 && !strings.Contains(answer, api.ReasonOverloaded) || !rpc.Pause(ctx, retry) {
							t.Errorf("%s, %s: %.200s", procedure, encoding, answer)
							return
						}
					}
				})
			}
		}
	}
}

func TestAGatewaysReplaysArePacedBesideOthers(t *testing.T) {
	n := rig.Start(t, rig.Options{Node: rig.Real})
	other, gateway := n.Client(0, 0, client.Config{Pinned: true}), n.Client(0, 0, client.Config{Token: n.Mint(token.Claims{Role: token.Gateway}), Pinned: true})
	batch := batchFrom("earth-1:1", "k", api.MaxBatch, 1)
	rig.Must(gateway.PayBatch(rig.Context(t), batch))(t)
	start, rows := time.Now(), 0
	for i := range 30 {
		rig.Must(other.Pay(rig.Context(t), payment(fmt.Sprint("beside-", i))))(t)
		answers := rig.Must(gateway.PayBatch(rig.Context(t), batch))(t).Answers
		equal(t, "the last row is replayed", answers[api.MaxBatch-1].Replayed, true)
		rows += len(answers)
	}
	const burst, perSecond = 130_000, 55_000
	if most := burst + perSecond*time.Since(start).Seconds(); float64(rows) > most {
		t.Errorf("%d rows were replayed, want at most %.0f", rows, most)
	}
}

func TestAnAuditorsLongScansArePacedBesideOthers(t *testing.T) {
	n := rig.Start(t, rig.Options{Node: rig.Real})
	other, auditor := n.Client(0, 0, client.Config{Pinned: true}), n.Client(0, 0, client.Config{Token: n.Mint(token.Claims{Role: token.Auditor}), Pinned: true})
	rig.Must(other.PayBatch(rig.Context(t), batchFrom("earth-1:1", "k", api.MaxBatch, 1)))(t)
	start, rows := time.Now(), 0
	for i := range 25 {
		rig.Must(other.Pay(rig.Context(t), payment(fmt.Sprint("beside-", i))))(t)
		rows += len(rig.Must(auditor.GetStatement(rig.Context(t), &api.GetStatementRequest{Account: "earth-1:1", Limit: api.MaxPage}))(t).Entries)
	}
	const burst, perSecond = 95_000, 41_000
	if most := burst + perSecond*time.Since(start).Seconds(); float64(rows) > most {
		t.Errorf("%d rows were read, want at most %.0f", rows, most)
	}
}
