package audit

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/check"
	"meridian.example/meridian/internal/lab/labtest"
)

func TestAnAuditGoesOnFromItsFileOnlyWithTheSameHistory(t *testing.T) {
	start := func() (*lab.Lab, func(key string, amount int64) string, func(*Saved, string) *Result) {
		l := labtest.Start(t, lab.Options{Outposts: 1, Replicas: 1, Openings: network.Listed(labtest.Openings(1, 2))})
		c, err := l.Client(0)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(c.Close)
		pay := func(key string, amount int64) string {
			answer, err := c.Pay(t.Context(), &api.Payment{Key: key, From: "earth-1:1", To: "earth-1:2", AmountMinor: amount})
			if err == nil {
				_, err = c.GetPayment(t.Context(), &api.GetPaymentRequest{Id: answer.Id, WaitFor: api.StateFinal})
			}
			if err != nil {
				t.Fatal(err)
			}
			return answer.Id
		}
		return l, pay, func(saved *Saved, receipts string) *Result {
			a := Audit{Network: l.Network, Clients: []*client.Client{c}, Saved: saved}
			a.Receipts, _ = ReadReceipts(strings.NewReader(receipts), l.Network, nil)
			result, err := a.Run(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			return result
		}
	}
	l, pay, run := start()
	path := filepath.Join(t.TempDir(), "progress")
	read := func() *Saved {
		saved, err := ReadSaved(path, l.Network)
		if err != nil {
			t.Fatal(err)
		}
		return saved
	}
	id := pay("a", 5)
	if first := run(read(), ""); !first.Verified || first.Outposts[0].ResumedAt != 0 || first.Saved.Write(path) != nil {
		t.Fatalf("the first audit gave %+v", first)
	}
	pay("b", 6)
	second := run(read(), "id,amount_minor\n"+id+",5\n")
	if o := second.Outposts[0]; !second.Verified || o.ResumedAt != 3 || o.Payments != 2 || second.ReceiptsFinal != 1 || second.Checkpoint != run(nil, "").Checkpoint {
		t.Errorf("the second gave %+v", second)
	}
	if wrong := run(read(), "id,amount_minor\n"+id+",6\n"); wrong.Verified || wrong.Saved != nil {
		t.Errorf("a false receipt from before gave %+v", wrong)
	}

	// Another history, first shorter and then longer than the one that was saved.
	_, payOther, runOther := start()
	for _, rule := range []check.Rule{check.RuleGrowth, check.RulePrefix} {
		if other := runOther(read(), ""); other.Verified || other.Saved != nil || !slices.ContainsFunc(other.Findings, func(f check.Finding) bool { return f.Rule == rule }) {
			t.Errorf("want %s to be broken, got %+v", rule, other)
		}
		payOther(string(rule), 5)
		payOther(string(rule)+"2", 6)
	}

	refounded := l.Network.Clone()
	refounded.Genesis = refounded.Genesis.Add(time.Second)
	if _, err := ReadSaved(path, refounded); err == nil {
		t.Error("the file served another network")
	}
	for _, content := range []string{"", "3:" + second.Outposts[0].FinalHash} {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := ReadSaved(path, l.Network); err == nil || !strings.Contains(err.Error(), "name a new file") {
			t.Errorf("a file with %q gave %v", content, err)
		}
	}
}
