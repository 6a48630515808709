package link

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/link/group"
	"meridian.example/meridian/internal/link/policy"
)

func TestOnlyTheDataThatLeftWellWithinAnOutageIsSentAgain(t *testing.T) {
	const edge = 10 * time.Second
	outage := policy.Outages{{Start: 40 * time.Second, End: 160 * time.Second}}
	taken := func(lacks int) (all []group.Run) {
		var runs dataRuns
		for i := range 3 { // a shard a second
			start := time.Duration(i) * 100 * time.Second
			runs = append(runs, dataRun{100 * i, &policy.Flight{Shards: 100, Span: policy.Span{Start: start, End: start + 100*time.Second - 1}}})
		}
		for run := runs.takeLost(outage, edge, lacks, 32); run.Count > 0; run = runs.takeLost(outage, edge, lacks, 32) {
			all = append(all, run)
		}
		return all
	}
	if got, want := taken(120), []group.Run{{First: 50, Count: 32}, {First: 82, Count: 18}, {First: 100, Count: 32}, {First: 132, Count: 17}}; !slices.Equal(got, want) {
		t.Errorf("it sends %v, want %v", got, want)
	}
	if got := taken(5); got != nil {
		t.Errorf("it sends %v, although nearly all has arrived", got)
	}
}
