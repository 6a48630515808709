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
		got, err := store.View().Rehash(t.Context(), s.id, blocks, atOnce)
		if errors.Is(err, disk.ErrCorrupt) != (changed < blocks) || changed == blocks && got != claimed {
			t.Errorf("with block %d of %d changed, the chain is %x, %v", changed, blocks, got, err)
		}
	}
}
