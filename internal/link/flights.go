package link

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/spans"
	"meridian.example/meridian/internal/link/policy"
)

const (
	pending = policy.Queued
	// maxFlights is only reached when reports have stopped. The oldest flights are then forgotten, so their entries are sent again.
	maxFlights = 4096
)

// flight is a stripe's entries, which were queued or sent too recently for any report to show whether they arrived.
type flight struct {
	policy.Span             // pending until the last shard has left
	entries     []spans.Set // by stream
	parcels     routeSets
	needs       float64 // the share of its shards that must arrive, if that is known
	// doubted means that less than that is now reported to arrive. The spell may be over long before the flight left.
	doubted bool
}

// flights is the stripes that a sender counts on, oldest first.
type flights []*flight

func (all *flights) add(f *flight) { *all = append(slices.Delete(*all, 0, len(*all)/maxFlights), f) }

func (all *flights) end(over func(*flight) bool) { *all = slices.DeleteFunc(*all, over) }

// entries is what they have of a stream, but for the doubted.
func (all *flights) entries(stream entry.Outpost) spans.Set {
	var ranges spans.Set
	for _, f := range *all {
		if f.doubted {
			continue
		}
		for _, r := range f.entries[stream] {
			ranges = spans.Gather(ranges, r)
		}
	}
	return spans.Of(ranges...)
}
