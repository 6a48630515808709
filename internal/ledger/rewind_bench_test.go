package ledger_test

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/workload"
	"meridian.example/meridian/internal/ledger/closing"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

// BenchmarkRewind drops the ends of a backlog's streams, once all of it is final.
func BenchmarkRewind(b *testing.B) {
	people := workload.NewPopulation(workload.Config{Seed: 1, Accounts: *benchAccounts, Outposts: 5})
	c := startCatchingUp(b, people)
	c.run(backlog(b, people), GenesisTime.Add(365*24*time.Hour))
	for _, part := range []struct {
		name string
		keep func(count entry.Number) entry.Number
	}{
		{"nothing", func(entry.Number) entry.Number { return closing.Uncut }},
		{"10000 each", func(count entry.Number) entry.Number { return count - 10_000 }},
		{"everything", func(entry.Number) entry.Number { return 0 }},
	} {
		keep, before := slices.Repeat([]entry.Number{closing.Uncut}, 5), c.FinalPosition()
		for s := range entry.Outpost(len(keep)) {
			if s != benchHome {
				keep[s] = part.keep(c.Count(s))
			}
		}
		start := time.Now() // a rewind can't be repeated, so each is timed once
		Must(b, c.Hooks().Rewind(c.index, keep))
		b.Logf("%s: %v, and %d entries are final no longer", part.name, time.Since(start), before-c.FinalPosition())
	}
}
