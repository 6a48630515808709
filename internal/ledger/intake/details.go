package intake

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/streamstore"
)

// lastDetailed gives Result.Detailed. It goes backwards, so that as a rule it reads only one run of each stream.
func (ig *Ingester) lastDetailed(held []streamstore.Run) (last []entry.Number) {
	for _, run := range slices.Backward(held) {
		if run.Flags&entry.FlagDetailed == 0 || run.Stream == ig.Home || last != nil && last[run.Stream] >= run.First {
			continue
		}
		if last == nil {
			last = make([]entry.Number, ig.Outposts)
		}
		for rest, n := run.Entries, run.First; len(rest) > 0; rest, n = rest[rest.First().Size():], n+1 {
			if rest.First().To().Home() == ig.Home && rest.FirstHasDetails() {
				last[run.Stream] = n
			}
		}
	}
	return last
}
