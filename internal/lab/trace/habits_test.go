package trace

import (
	"errors"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/workload"
)

func TestATraceWithHabitsIsFunded(t *testing.T) {
	dir, n := t.TempDir(), network.Reference()
	if err := (Recipe{Network: n, Seed: 3, Accounts: 200, Rate: 100, Length: time.Minute, Habits: workload.Habits}).Write(dir); err != nil {
		t.Fatal(err)
	}
	openings, err1 := collect(Openings(dir, n))
	payments, err2 := collect(Payments(dir, n))
	if err := errors.Join(err1, err2); err != nil || len(payments) < 5000 {
		t.Fatalf("%d payments: %v", len(payments), err)
	}
	left, paid := map[entry.Account]entry.Amount{}, map[string]bool{}
	for _, o := range openings {
		left[o.Account] = o.Balance
	}
	for _, p := range payments {
		if !paid[p.Key] {
			paid[p.Key], left[p.From] = true, left[p.From]-p.Amount
		}
		if left[p.From] < 0 {
			t.Fatalf("%+v overdraws its payer", p)
		}
	}
}
