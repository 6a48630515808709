package streamstore

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/storage/block"
)

func TestRehashTakesNoBlocksWordForItsChain(t *testing.T) {
	const blocks = 6
	s := truths()[1]
	for changed := range uint64(blocks + 1) {
		entries := slices.Clone(s.slice(1, blocks*block.Size))
		if changed < blocks {
			entries[changed*block.Size+7].Amount++
		}
		store := open(t, vfs.NewMem(), small, nil)
		store.Append(s.id, entries)
		for k, b := range store.View().streams[s.id].full { // each claims the true chain
			b.chain.Store(&s.chains[k+1])
		}
		claimed, err := store.View().Chain(s.id, blocks*block.Size)
		if check(t, err); claimed != s.chains[blocks] {
			t.Fatal("the store doesn't claim the true chain")
		}
		want, err := store.View().Fingerprint(s.id, blocks*block.Size)
		check(t, err)
		got, err := store.View().Rehash(t.Context(), s.id, blocks, atOnce)
		if errors.Is(err, disk.ErrCorrupt) != (changed < blocks) || changed == blocks && got != want {
			t.Errorf("with block %d of %d changed, the chain is %x, %v", changed, blocks, got, err)
		}
	}
}

// Each of these stores has the true entries, but gives pieces that another outpost would take for a fork, or that would make it see one later.
func TestRehashTakesOnlyTheStreamsOwnCoding(t *testing.T) {
	const blocks = 18
	s := truths()[1]
	rehash := func(before, after func(*Store, *state)) (chain, error) {
		store := open(t, vfs.NewMem(), small, nil)
		before(store, store.View().streams[s.id])
		store.Append(s.id, s.slice(1, blocks*block.Size))
		after(store, store.View().streams[s.id])
		settle(t, store)
		return store.View().Rehash(t.Context(), s.id, blocks, atOnce)
	}
	same := func(*Store, *state) {}
	want, err := rehash(same, same)
	check(t, err)
	for name, c := range map[string]struct{ before, after func(*Store, *state) }{
		"another version": {func(store *Store, _ *state) { store.SetWritable(block.Format2) }, same},
		"another version that the manifest denies": {func(store *Store, _ *state) { store.SetWritable(block.Format2) }, func(store *Store, v *state) {
			settle(t, store)
			v.now.Load().formats = formats{}
		}},
		"another model": {same, func(_ *Store, v *state) {
			trainer := block.Format1.NewTrainer(block.EpochOf(blocks))
			trainer.Add(s.slice(1, block.Size))
			m, _ := v.modelSlot(1)
			m.ready.Store(trainer.Model())
		}},
		"a last block with another chain than the manifest's": {same, func(store *Store, v *state) {
			v.full[blocks-1].chain.Store(&chain{1})
			settle(t, store)
			v.now.Load().sealed.chain = s.chains[blocks]
		}},
	} {
		if got, err := rehash(c.before, c.after); got == want && !errors.Is(err, disk.ErrCorrupt) {
			t.Errorf("%s passes for the true copy: %v", name, err)
		}
	}
}
