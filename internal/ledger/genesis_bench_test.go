package ledger_test

import (
	"testing"

	"meridian.example/meridian/internal/lab/workload"
)

// BenchmarkGenesis times a replica's first start.
func BenchmarkGenesis(b *testing.B) {
	people := workload.NewPopulation(workload.Config{Seed: 1, Accounts: *benchAccounts, Outposts: 5})
	for b.Loop() {
		startCatchingUp(b, people)
	}
}
