package streamstore

import (
	"cmp"
	"context"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
)

// Rehash gives a stream's chain after so many whole blocks, as their entries make it. Chain takes the files' word for it.
// parallel is loop.Runtime's Parallel.
func (v *View) Rehash(ctx context.Context, s entry.Outpost, blocks uint64, parallel func(n int, f func(i int))) ([16]byte, error) {
	if entry.Number(blocks*block.Size) > v.Count(s) {
		return chain{}, ErrNotHeld
	}
	// Neighbouring blocks share a model, so all threads work on one stretch at a time.
	const each, atOnce = 4, 64
	for first := uint64(0); first < blocks; first += each * atOnce {
		var errs [atOnce]error
		parallel(atOnce, func(i int) {
			from := first + uint64(i)*each
			errs[i] = v.rehash(s, from, min(from+each, blocks))
		})
		if err := cmp.Or(cmp.Or(errs[:]...), ctx.Err()); err != nil {
			return chain{}, err
		}
	}
	return v.Chain(s, entry.Number(blocks*block.Size))
}

// rehash checks that each block from first until end leads from the chain before it to the one that it claims.
func (v *View) rehash(s entry.Outpost, first, end uint64) error {
	for k := first; k < end; k++ {
		before, err1 := v.Chain(s, entry.Number(k*block.Size))
		after, err2 := v.Chain(s, entry.Number((k+1)*block.Size))
		entries, err3 := v.ReadBlock(s, k, nil)
		if err := cmp.Or(err1, err2, err3); err != nil {
			return err
		}
		if hashEntries(startHash(before), s, entries) != after {
			return disk.Corruptf("the entries from %d on don't give their chain", firstOf(k))
		}
	}
	return nil
}
