package streamstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/storage/block"
)

// Fingerprint stands for a stream's first n entries and for the versions of their blocks, which the chain leaves out.
// Those versions decide the models, so a store that had others could decode nothing that follows.
func (v *View) Fingerprint(s entry.Outpost, n entry.Number) ([16]byte, error) {
	c, err := v.Chain(s, n)
	sum := sha256.Sum256(wire.Uint(c[:], v.streams[s].formats.upTo(n).second))
	return chain(sum[:]), err
}

// Rehash gives a stream's Fingerprint after so many whole blocks, without taking the files' word for anything. Any store with
// that fingerprint accepts the pieces of those blocks. parallel is loop.Runtime's Parallel.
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
	return v.Fingerprint(s, entry.Number(blocks*block.Size))
}

// rehash checks that each block from first until end leads from the chain before it to the one that it claims.
func (v *View) rehash(s entry.Outpost, first, end uint64) error {
	st, buf := v.streams[s], []byte(nil)
	for k := first; k < end; k++ {
		before, err1 := v.Chain(s, entry.Number(k*block.Size))
		after, err2 := v.Chain(s, entry.Number((k+1)*block.Size))
		entries, err3 := v.ReadBlock(s, k, nil)
		stored, err4 := st.coded(k, &buf)
		if err := cmp.Or(err1, err2, err3, err4, st.checkModel(k)); err != nil {
			return err
		}
		if stored.Data != nil && block.FormatOf(stored.Data) != st.formats.of(k) {
			return disk.Corruptf("the entries from %d on are coded in another version than their stream's", firstOf(k))
		}
		if hashEntries(startHash(before), s, entries) != after || stored.Chain != after {
			return disk.Corruptf("the entries from %d on don't give their chain", firstOf(k))
		}
	}
	return nil
}

// checkModel fails if block k begins an epoch whose stored model is not the one that the entries train.
func (v *state) checkModel(k uint64) error {
	e := block.EpochOf(k)
	if e.ID == 0 || k != e.First || k >= v.sealed.blocks {
		return nil
	}
	stored, err := v.model(e)
	if err != nil {
		return err
	}
	var trained model
	if err := v.trainNow(&trained, e); err != nil {
		return err
	}
	has, err1 := stored.MarshalBinary()
	want, err2 := trained.ready.Load().MarshalBinary()
	if err := cmp.Or(err1, err2); err != nil || bytes.Equal(has, want) {
		return err
	}
	return disk.Corruptf("the model for the entries from %d on is not the one that the stream trains", firstOf(k))
}
