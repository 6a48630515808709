package bench

import (
	"sync"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/workload"
	"meridian.example/meridian/internal/storage/block"
)

// codecBytes is what the codec spends on a payment of a long backlog that flows
// to one outpost: with stamps spaced as at the real peak, and with stamps
// packed as a fast load in batches packs them.
func (r *rig) codecBytes(to entry.Outpost, batch int, missionRate float64) (spaced, packed float64) {
	bytes := make([][2]float64, len(r.sites))
	var all sync.WaitGroup
	for home := range r.outposts() {
		if home == to {
			continue
		}
		source := func(rate float64) block.Source {
			return r.population.Source(workload.Reference, home, entry.TimeOf(r.network.Genesis), rate)
		}
		all.Go(func() { bytes[home][0] = block.BytesPerEntry(source(workload.PeakRate)) })
		all.Go(func() { bytes[home][1] = block.BytesPerEntry(&batched{Source: source(missionRate), size: batch}) })
	}
	all.Wait()
	for home := range r.outposts() {
		weight := r.population.Share(home) / (1 - r.population.Share(to))
		spaced, packed = spaced+weight*bytes[home][0], packed+weight*bytes[home][1]
	}
	return spaced, packed
}

// batched restamps a source as if each batch were accepted at once.
type batched struct {
	block.Source
	size, count int
	last        entry.Entry
}

func (b *batched) Append(dst []entry.Entry, n int) []entry.Entry {
	dst = b.Source.Append(dst, n)
	for i := len(dst) - n; i < len(dst); i++ {
		e := &dst[i]
		if b.count%b.size != 0 {
			e.AcceptedAt = b.last.AcceptedAt
		}
		e.Stamp = max(entry.Stamp(e.AcceptedAt), b.last.Stamp+1)
		b.last, b.count = *e, b.count+1
	}
	return dst
}
