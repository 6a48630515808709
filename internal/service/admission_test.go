package service_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/service"
)

// request sends JSON as curl would, and gives the status and body without spaces.
func request(t *testing.T, n *rig.Network, method, path, secret string, body io.Reader) (int, string) {
	t.Helper()
	r := rig.Must(http.NewRequestWithContext(rig.Context(t), method, "http://"+n.Address(0, 0)+path, body))(t)
	r.Header.Set("Content-Type", "application/json")
	if secret != "" {
		r.Header.Set("Authorization", "Bearer "+secret)
	}
	response, err := http.DefaultClient.Do(r)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	return response.StatusCode, strings.ReplaceAll(string(rig.Must(io.ReadAll(response.Body))(t)), " ", "")
}

func TestJSON(t *testing.T) {
	var amounts sync.Map
	script := &rig.Script{OnSubmit: func(_ network.Slot, b *ledger.Batch) error {
		amounts.Store(int64(b.Requests[0].Amount), true)
		return nil
	}}
	n := rig.Start(t, rig.Options{Node: script.Node})
	secret := n.Mint(token.Claims{Role: token.Gateway})
	const pay, batch = apiconnect.LedgerPayProcedure, apiconnect.LedgerPayBatchProcedure
	const start = `{"key":"k","from":"earth-1:1","to":"earth-1:2",`
	huge := start + `"memo":"` + strings.Repeat("x", api.MaxRequestBytes) + `"}`
	for _, c := range []struct {
		name, path string
		body       io.Reader
		status     int
		want       string
	}{
		{"zeros are printed", pay, strings.NewReader(start + `"amount_minor":"9007199254740993"}`), 200, `"replayed":false,"final_position":"0"`},
		{"a misspelt field", pay, strings.NewReader(start + `"amount":"5"}`), 400, `unknownfield\"amount\"`},
		{"a fraction", pay, strings.NewReader(start + `"amount_minor":"12.50"}`), 400, `"message":"malformed:`},
		{"a field twice", pay, strings.NewReader(start + `"to":"earth-1:3"}`), 400, `duplicatefield`},
		{"not JSON", pay, strings.NewReader(`key=k`), 400, `"reason":"malformed"`},
		{"no such outpost", pay, strings.NewReader(`{"from":"earth-1:1","to":"pluto:1"}`), 400, `"reason":"invalid_account"`},
		{"too long", pay, strings.NewReader(huge), 400, `"reason":"too_large"`},
		{"too long, unannounced", pay, io.MultiReader(strings.NewReader(huge)), 400, `"reason":"too_large"`},
		{"too many rows", batch, strings.NewReader(`{"payments":[{}` + strings.Repeat(",{}", api.MaxBatch) + `]}`), 400, `"reason":"too_large"`},
		{"no rows", batch, strings.NewReader(`{}`), 400, `"reason":"malformed"`},
		{"a misspelt call", pay + "ment", strings.NewReader(`{}`), 501, `unimplemented`},
	} {
		if status, body := request(t, n, http.MethodPost, c.path, secret, c.body); status != c.status || !strings.Contains(strings.ReplaceAll(body, "\u00a0", ""), c.want) {
			t.Errorf("%s: got %d %s, want %d and %s", c.name, status, body, c.status, c.want)
		}
	}
	if _, exact := amounts.Load(int64(1<<53 + 1)); !exact || script.Accepted() != 1 {
		t.Errorf("%d payments arrived; the amount above 2^53 was exact: %v", script.Accepted(), exact)
	}
}

func TestOverloadIsTurnedAwayBeforeDecoding(t *testing.T) {
	script := &rig.Script{}
	script.Overloaded.Store(true)
	n := rig.Start(t, rig.Options{Node: script.Node})
	garbage := strings.NewReader(strings.Repeat("?", 4<<20))
	status, body := request(t, n, http.MethodPost, apiconnect.LedgerPayBatchProcedure, n.Mint(token.Claims{Role: token.Gateway}), garbage)
	if status != http.StatusServiceUnavailable || !strings.Contains(body, `"reason":"overloaded"`) {
		t.Errorf("got %d %s", status, body)
	}
	rig.Must(n.Client(0, 0, once).Locate(rig.Context(t), &api.LocateRequest{}))(t)
}

func TestCallsInProgressAreBounded(t *testing.T) {
	t.Run("atomic", func(t *testing.T) { testCallsInProgressAreBounded(t, true) })
	t.Run("in parts", func(t *testing.T) { testCallsInProgressAreBounded(t, false) })
}

func testCallsInProgressAreBounded(t *testing.T, atomic bool) {
	arrived, release := make(chan struct{}), make(chan struct{})
	script := &rig.Script{OnSubmit: func(network.Slot, *ledger.Batch) error {
		select {
		case arrived <- struct{}{}:
			<-release
		case <-release:
		}
		return nil
	}}
	c := rig.Start(t, rig.Options{Node: script.Node}).Client(0, 0, once)
	batch := &api.PayBatchRequest{Atomic: atomic}
	for i := range api.MaxBatch {
		p := payment(fmt.Sprint(i))
		p.Memo = strings.Repeat("x", 1400)
		batch.Payments = append(batch.Payments, p)
	}
	var held sync.WaitGroup
	for range 2 {
		held.Go(func() {
			if _, err := c.PayBatch(rig.Context(t), batch); err != nil {
				t.Error(err)
			}
		})
		<-arrived
	}
	_, err := c.Pay(rig.Context(t), payment("k"))
	wantReason(t, err, api.ReasonOverloaded)
	close(release)
	held.Wait()
	rig.Must(c.Pay(rig.Context(t), payment("k")))(t)
}

func TestPathsBesideTheAPI(t *testing.T) {
	n := rig.Start(t, rig.Options{Node: new(rig.Script).Node, Configure: func(c *service.Config) {
		c.Console = http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})
	}})
	auditor, operator := n.Mint(token.Claims{Role: token.Auditor}), n.Mint(token.Claims{Role: token.Operator})
	for path, want := range map[string][3]int{
		"/healthz":                           {200, 200, 200},
		"/readyz":                            {503, 503, 503}, // a script has no majority
		"/index.html":                        {200, 200, 200},
		service.ConsoleOperatorPath + "kill": {401, 403, 200},
	} {
		for i, secret := range []string{"", auditor, operator} {
			if status, _ := request(t, n, http.MethodGet, path, secret, nil); status != want[i] {
				t.Errorf("%s with token %d: got %d, want %d", path, i, status, want[i])
			}
		}
	}
}
