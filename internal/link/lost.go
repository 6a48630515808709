package link

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/link/group"
	"meridian.example/meridian/internal/link/policy"
)

// dataRuns is when a group's data shards left. Those that an outage took are sent again in place of parity. They cost
// a tenth as much to make, and they help a sheaf even if the group stays short, which its own parity doesn't (journal/sheaves.md).
type dataRuns []dataRun

type dataRun struct {
	first int
	*policy.Flight
}

// part is the shards that left within a span, taking the pace as even.
func (d dataRun) part(s policy.Span) dataRun {
	s = policy.Span{Start: max(s.Start, d.Start), End: min(s.End, d.End+1)}
	before := func(t time.Duration) int { return int(float64(d.Shards) * float64(t-d.Start) / float64(d.Length()+1)) }
	return dataRun{d.first + before(s.Start), &policy.Flight{Shards: before(s.End) - before(s.Start), Span: s}}
}

// takeLost gives up to most shards that left well within an outage. A shard that arrives twice counts
// once, so it gives none if the group lacks too few for those outages to have been real.
func (all *dataRuns) takeLost(known policy.Outages, edge time.Duration, lacks, most int) (run group.Run) {
	from, lost := -1, dataRun{}
	for i, d := range *all {
		for _, dark := range known.Since(d.Start) {
			if p := d.part(policy.Span{Start: dark.Start + edge, End: dark.End - edge}); d.End != pending && p.Shards > 0 {
				if lacks -= p.Shards / 2; from < 0 {
					from, lost = i, p
				}
			}
		}
	}
	if from < 0 || lacks < 0 {
		return run
	}
	d := (*all)[from]
	run = group.Run{First: lost.first, Count: min(lost.Shards, most)}
	rest := d.part(policy.Span{Start: lost.Start + lost.Length()*time.Duration(run.Count)/time.Duration(lost.Shards), End: d.End + 1})
	rest.first, rest.Shards = run.First+run.Count, d.first+d.Shards-run.First-run.Count
	(*all)[from] = rest
	*all = slices.DeleteFunc(*all, func(d dataRun) bool { return d.Shards == 0 })
	return run
}
