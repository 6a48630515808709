package node

import (
	"testing"

	"meridian.example/meridian/internal/ledger"
)

func TestNoFloodRaisesTheCollectorsLimitPastTheCeiling(t *testing.T) {
	const programFile, slack = 30 << 20, 24 << 20
	for live := int64(0); live < memoryCeiling; live += 1 << 20 {
		if limit := memoryLimit(live, memoryCeiling); limit < live || limit+programFile+slack > 512<<20 {
			t.Fatalf("with %d MiB live the limit is %d", live>>20, limit>>20)
		}
	}
	if live := int64(1 << 30); memoryLimit(live, memoryCeiling) < live+live/8 {
		t.Error("a heap that can't fit has no room to grow")
	}
}

func TestOnlyAccountsBeyondThePromiseRaiseTheBudget(t *testing.T) {
	if got := beyondPromise(&ledger.Summary{Accounts: 600_000}); got != 0 {
		t.Errorf("accounts that the promise covers add %d bytes", got)
	}
	if got := beyondPromise(&ledger.Summary{Accounts: 20_000_000}); got == 0 || got > 1536<<20 {
		t.Errorf("20 million accounts add %d MiB", got>>20)
	}
}

func TestMillionsOfLimitsAreNotTakenFromTheCallersBudget(t *testing.T) {
	for rows, want := range map[int64]int64{8 << 20: 0, 108 << 20: 100 << 20} {
		if got := beyondPromise(&ledger.Summary{TermsBytes: rows}); got != want {
			t.Errorf("%d MiB of rows add %d to the budget", rows>>20, got>>20)
		}
	}
}

func TestTheCollectorsGoalKeepsToTheRuleForAccounts(t *testing.T) {
	for _, accounts := range []int{0, 600_000, 700_000, 3_000_000, 20_000_000} {
		s := &ledger.Summary{Accounts: accounts}
		rule := 512<<20 + 76*int64(max(accounts-600_000, 0))
		goal := goalFor(s, 1<<40)
		if room := rule - goal; room < 512<<20-memoryCeiling || accounts >= 3_000_000 && room != 512<<20-memoryCeiling {
			t.Errorf("with %d accounts the goal is %d MiB, and the rule %d", accounts, goal>>20, rule>>20)
		}
		if accounts <= 600_000 && goal != memoryGoal || goalFor(s, memoryCeiling) > memoryCeiling {
			t.Errorf("with %d accounts the goal rises without room", accounts)
		}
	}
}
