package service_test

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/service/rpc"
)

// retryText has the exact time to retry. Retry-After rounds it up, which would leave the caller some allowance.
var retryText = regexp.MustCompile(`try again in (\S+),`)

// post sends JSON to the first replica. The answer is the error's text if there is none.
func post(t *testing.T, n *rig.Network, secret, procedure string, body []byte, encoding string) (status int, retry time.Duration, answer string) {
	r, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+n.Address(0, 0)+procedure, bytes.NewReader(body)) // the URL is valid
	r.Header = http.Header{"Authorization": {"Bearer " + secret}, "Content-Type": {"application/json"}, "Content-Encoding": {encoding}}
	response, err := http.DefaultClient.Do(r)
	if err != nil {
		return 0, 0, err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	if found := retryText.FindSubmatch(text); found != nil {
		retry, _ = time.ParseDuration(string(found[1]))
	}
	return response.StatusCode, retry, string(text)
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

func TestWastedBodiesArePacedForEveryRole(t *testing.T) {
	padding := strings.Repeat(" ", api.MaxSearchBytes-100)
	for name, c := range map[string]struct {
		role            token.Role
		procedure, text string
	}{
		"malformed":            {token.Gateway, apiconnect.LedgerPayBatchProcedure, padding},
		"padded":               {token.Gateway, apiconnect.LedgerPayBatchProcedure, padding + `{"payments":[{"key":"k","from":"earth-1:1","to":"earth-1:2","amount_minor":1}]}`},
		"too large":            {token.Auditor, apiconnect.LedgerFindPaymentsProcedure, padding + padding},
		"an operator's search": {token.Operator, apiconnect.LedgerFindPaymentsProcedure, padding},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := rig.Start(t, rig.Options{Node: new(rig.Script).Node})
			secret, body, start, read := n.Mint(token.Claims{Role: c.role}), gzipped(t, c.text), time.Now(), 0
			for range 12 {
				if _, retry, _ := post(t, n, secret, c.procedure, body, "gzip"); retry == 0 {
					read += len(padding)
				}
			}
			const burst, perSecond = 26e6, 8.2e6
			if most := burst + perSecond*time.Since(start).Seconds(); read == 0 || float64(read) > most {
				t.Errorf("%d bytes were read, want at most %.0f", read, most)
			}
			rig.Must(triesOnce(n, n.Mint(token.Claims{Role: token.Gateway})).Pay(rig.Context(t), payment("k")))(t)
		})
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

func TestAGatewaysBatchesMakeWayForAHoldersPayments(t *testing.T) {
	var split, prompt atomic.Bool
	script := &rig.Script{OnSubmit: func(_ int, batch *ledger.Batch) error {
		switch rows := len(batch.Requests); {
		case batch.Atomic && rows != 1000:
			t.Errorf("an atomic batch was cut to %d rows", rows)
		case rows == 256:
			split.Store(true)
		case rows == 1 && batch.Prompt:
			prompt.Store(true)
		}
		return nil
	}}
	n := rig.Start(t, rig.Options{Node: script.Node})
	holder, gateway := triesOnce(n, holderToken(n, 1)), triesOnce(n, n.Mint(token.Claims{Role: token.Gateway}))
	batch, whole := batchFrom("earth-1:1", "k", 3000, 1), batchFrom("earth-1:1", "a", 1000, 1)
	whole.Atomic, whole.Key = true, "whole"
	rig.Must(gateway.PayBatch(rig.Context(t), batch))(t)
	equal(t, "a lone gateway's batch is split", split.Load(), false)
	eventually(t, "the gateway to yield, and the holder to go promptly", func() bool {
		rig.Must(holder.Pay(rig.Context(t), payment(client.NewKey())))(t)
		equal(t, "the answers", len(rig.Must(gateway.PayBatch(rig.Context(t), batch))(t).Answers), len(batch.Payments))
		rig.Must(gateway.PayBatch(rig.Context(t), whole))(t)
		return split.Load() && prompt.Load()
	})
}
