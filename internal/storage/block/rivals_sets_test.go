package block

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/lab/trace"
	"meridian.example/meridian/internal/lab/workload"
)

// trafficSet is some streams to compare codecs on. The names of those held out from tuning start with "held".
type trafficSet struct {
	name    string
	streams func() [][]entry.Entry
}

// trafficSets lists the sets whose names match $SETS. $TRACES is a folder of the real traces.
func trafficSets(t *testing.T) (sets []trafficSet) {
	if os.Getenv("SETS") == "" {
		t.Skip("set SETS to a pattern of traffic sets")
	}
	add := func(name string, streams func() [][]entry.Entry) {
		if regexp.MustCompile(os.Getenv("SETS")).MatchString(name) {
			sets = append(sets, trafficSet{name, streams})
		}
	}
	generated := func(name string, v workload.Variant, blocks int, c workload.Config) {
		add(name, func() [][]entry.Entry {
			return [][]entry.Entry{workload.NewPopulation(c).Source(v, 0, genesis, workload.PeakRate).Append(nil, blocks*Size)}
		})
	}
	add("tune-real-invoices", func() [][]entry.Entry { return traceStreams("invoices") })
	add("held-real-categories", func() [][]entry.Entry { return traceStreams("categories") })
	generated("tune-reference", workload.Reference, 256, workload.Config{Seed: 1})
	generated("held-uniform", workload.HugeUniform, 256, workload.Config{Seed: 101})
	for i, h := range workload.Habits {
		generated("tune-"+string(h), workload.Reference, 256, workload.Config{Seed: 1, Habits: []workload.Habit{h}})
		generated("held-"+string(h), workload.Reference, 256, workload.Config{Seed: 101 + uint64(i), Habits: []workload.Habit{h}})
	}
	generated("held-mix-small", workload.Reference, 256, workload.Config{Seed: 106, Accounts: 6000, Habits: workload.Habits})
	generated("held-mix-large", workload.Reference, 256, workload.Config{Seed: 107, Accounts: 600_000, Habits: workload.Habits})
	generated("long-mix", workload.Reference, 2048, workload.Config{Seed: 108, Habits: workload.Habits})
	generated("long-reference", workload.Reference, 2048, workload.Config{Seed: 108})
	return sets
}

func traceStreams(name string) [][]entry.Entry {
	n := network.Reference()
	streams, stampers := make([][]entry.Entry, len(n.Outposts)), make([]workload.Stamper, len(n.Outposts))
	for row, err := range trace.Payments(filepath.Join(os.Getenv("TRACES"), name), n) {
		row, home := must(row, err), row.From.Home()
		p := workload.Payment{From: row.From, To: must(n.ParseAccount(row.To)), Amount: row.Amount, Memo: row.Memo}
		streams[home] = append(streams[home], stampers[home].Entry(p, genesis.Add(row.At)))
	}
	return streams
}

// restamp rounds times down to a tick.
func restamp(streams [][]entry.Entry, tick time.Duration) {
	for _, entries := range streams {
		var stamper workload.Stamper
		for i, e := range entries {
			p := workload.Payment{From: e.From, To: e.To, Amount: e.Amount, Memo: e.Memo}
			entries[i] = stamper.Entry(p, e.AcceptedAt-e.AcceptedAt%entry.Time(tick))
		}
	}
}

// TestWriteColumns writes each field to a file under $COLUMNS_DIR, for general compressors: once for
// the whole of each stream and once for its first half, so that the difference prices the second half.
func TestWriteColumns(t *testing.T) {
	for _, set := range trafficSets(t) {
		streams := set.streams()
		for part, divisor := range map[string]int{"whole": 1, "half": 2} {
			files, count := map[string][]byte{}, 0
			for _, entries := range streams {
				last := entries[0].AcceptedAt
				for _, e := range entries[:len(entries)/divisor] {
					for name, tick := range map[string]entry.Time{"time1": 1e6, "time250": 250e6} {
						files[name] = wire.Uint(files[name], uint64(e.AcceptedAt/tick-last/tick))
					}
					for name, a := range map[string]entry.Account{"from": e.From, "to": e.To} {
						files[name] = wire.Uint(files[name], uint64(a.Number())*5+uint64(a.Home()))
					}
					files["amount"] = wire.Uint(files["amount"], uint64(e.Amount))
					files["memo"] = append(append(files["memo"], e.Memo...), '\n')
					last, count = e.AcceptedAt, count+1
				}
			}
			files["count"] = fmt.Append(nil, count)
			dir := filepath.Join(os.Getenv("COLUMNS_DIR"), set.name, part)
			must(0, os.MkdirAll(dir, 0o755))
			for name, data := range files {
				must(0, os.WriteFile(filepath.Join(dir, name), data, 0o644))
			}
		}
	}
}
