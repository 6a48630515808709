package service_test

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/rig"
)

// callJSON makes an operator's call at a replica as curl would, with any further
// headers as names and values in turn. It gives the status and the body.
func callJSON(t *testing.T, n *rig.Network, slot network.Slot, method, body string, headers ...string) (int, string) {
	t.Helper()
	url := "http://" + n.Address(0, slot) + "/meridian.v1.Ledger/" + method
	request := rig.Must(http.NewRequestWithContext(rig.Context(t), http.MethodPost, url, strings.NewReader(body)))(t)
	request.Header.Set("Authorization", "Bearer "+n.Mint(token.Claims{Role: token.Operator}))
	request.Header.Set("Content-Type", "application/json")
	for header := range slices.Chunk(headers, 2) {
		request.Header.Set(header[0], header[1])
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	return response.StatusCode, string(rig.Must(io.ReadAll(response.Body))(t))
}

func TestAnAmountInJSONIsPlainDigitsOrRefused(t *testing.T) {
	t.Parallel()
	n := rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real})
	c := n.Client(0, 0, client.Config{})
	available(t, c, "earth-1:1") // waits for a leader
	const payment = `"from":"earth-1:1","to":"earth-1:2",`
	calls := [][2]string{
		{"Pay", `{"key":%q,` + payment + `"amount_minor":%s}`},
		{"Pay", `{"key":%q,` + payment + `"amountMinor":%s}`},
		{"Pay", `{"key":%q,` + payment + `"amount\u005fminor":%s}`},
		{"PayBatch", `{"payments":[{"key":%q,` + payment + `"amount_minor":%s}]}`},
		{"PayBatch", `{"atomic":true,"key":%q,"payments":[{` + payment + `"amount_minor":1},{` + payment + `"amountMinor":%s}]}`},
		{"Deposit", `{"key":%q,"account":"earth-1:2","amount_minor":%s}`},
		{"Withdraw", `{"key":%q,"account":"earth-1:1","amount_minor":%s}`},
		{"OpenAccount", `{"key":%q,"balance_minor":%s}`},
	}
	for i, call := range calls {
		key := fmt.Sprint("k", i)
		for amount := range strings.SplitSeq(`"12.00"|12.00|12.0|"12.50"|"1.200"|"12,00"|"1,200"|"1 200"|"12 EUR"|"1.2e3"|12e2|"1200e-2"|"12\u002e00"|"12]"|"012"|""`, "|") {
			status, body := callJSON(t, n, 0, call[0], fmt.Sprintf(call[1], key, amount))
			if status != http.StatusBadRequest || !strings.Contains(body, "malformed: ") || !strings.Contains(body, "whole number of minor units") {
				t.Errorf("%s with %s: %d %s", call[1], amount, status, body)
			}
		}
		// The refusals left the key as it was.
		for _, amount := range []string{`"1200"`, `1200`} {
			if status, body := callJSON(t, n, 0, call[0], fmt.Sprintf(call[1], key, amount)); status != http.StatusOK || !strings.Contains(body, `"accepted"`) {
				t.Errorf("%s with %s: %d %s", call[1], amount, status, body)
			}
		}
	}
	equal(t, "the payer's money", available(t, c, "earth-1:1"), rig.Balance-6*1200-1)

	if status, body := callJSON(t, n, 0, "Pay", `{"key":"memo","memo":"amount_minor",`+payment+`"amount_minor":1}`); status != http.StatusOK {
		t.Errorf("a memo was taken for a field's name: %d %s", status, body)
	}
}

func TestAnErrorDoesNotRepeatAHugeField(t *testing.T) {
	t.Parallel()
	n, huge := rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real}), strings.Repeat("é", 100_000)
	for call, body := range map[string]string{
		"PayBatch":      `{"payments":[{"` + huge + `":1}]}`,
		"PayDatedBatch": `{"atomic":"` + huge + `"}`,
		"OpenAccounts":  `{"` + huge + `":1}`,
	} {
		if status, text := callJSON(t, n, 0, call, body); status != 400 || len(text) > 1<<10 || !strings.Contains(text, "éé") {
			t.Errorf("%s got %d, with %d bytes: %.100s", call, status, len(text), text)
		}
	}
}

func TestABinaryPaymentThatIsCutOrHasAnUnknownFieldIsRefused(t *testing.T) {
	t.Parallel()
	n := rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real})
	whole := string(rig.Must((&api.Payment{Key: "key", From: "earth-1:1", To: "earth-1:2", AmountMinor: 1}).MarshalVT())(t))
	for _, body := range []string{whole[:9], whole + "\xf8\x7f\x01"} {
		if status, text := callJSON(t, n, 0, "Pay", body, "Content-Type", "application/proto"); status != 400 || !strings.Contains(text, api.ReasonMalformed) {
			t.Errorf("%q got %d %s", body, status, text)
		}
	}
}
