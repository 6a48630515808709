package service_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/rig"
)

func TestEachOpeningOfABatchIsDecidedByItself(t *testing.T) {
	t.Parallel()
	n := rig.Start(t, rig.Options{Node: rig.Real})
	batch := &api.OpenAccountsRequest{Accounts: []*api.OpenAccountRequest{
		{Key: "a", Account: "earth-1:70000", Name: "Ada", BalanceMinor: 5},
		{Key: "b", Account: "nowhere"},
		{Key: "c", Name: "Next"},
		{Key: "d", Account: "earth-1:70000"},
		{Key: "e", Account: "earth-1:70005", BalanceMinor: -1},
		{Account: "earth-1:70006"},
	}}
	for slot := range network.Slot(3) { // two of them forward it
		var got []string
		answers := rig.Must(n.Client(0, slot, client.Config{Pinned: true}).OpenAccounts(rig.Context(t), batch))(t).Answers
		for _, a := range answers {
			got = append(got, a.Account+a.Reason)
		}
		equal(t, "the answers", strings.Join(got, " "), "earth-1:70000 invalid_account earth-1:70001 account_exists invalid_amount invalid_key")
		equal(t, "replayed", answers[2].Replayed, slot > 0)
	}

	// Braces and quotes in names don't count as rows.
	for rows, want := range map[int]string{api.MaxBatch: `"earth-1:80001"`, api.MaxBatch + 1: api.ReasonTooLarge} {
		list := make([]string, rows)
		for i := range list {
			list[i] = fmt.Sprintf(`{"key":"k%d","name":"{\"{\\"}`, i)
		}
		call := rig.Must(http.NewRequestWithContext(rig.Context(t), http.MethodPost, "http://"+n.Address(0, 0)+apiconnect.LedgerOpenAccountsProcedure,
			strings.NewReader(`{"accounts":[`+strings.Join(list, ",")+`]}`)))(t)
		call.Header = http.Header{"Content-Type": {"application/json"}, "Authorization": {"Bearer " + n.Mint(token.Claims{Role: token.Operator})}}
		response, err := http.DefaultClient.Do(call)
		if err != nil {
			t.Fatal(err)
		}
		body := string(rig.Must(io.ReadAll(response.Body))(t))
		if _ = response.Body.Close(); !strings.Contains(body, want) {
			t.Errorf("%d rows got %.200s", rows, body)
		}
	}
}
