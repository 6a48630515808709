package service_test

import (
	"bytes"
	"io"
	"net/http"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/ledger"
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

func TestWastedBodiesArePacedForEveryRole(t *testing.T) {
	longtest.Slow(t)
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

func TestAGatewaysBatchesMakeWayForAHoldersPayments(t *testing.T) {
	var split, prompt atomic.Bool
	script := &rig.Script{OnSubmit: func(_ network.Slot, batch *ledger.Batch) error {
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
