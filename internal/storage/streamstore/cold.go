package streamstore

import (
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
	"meridian.example/meridian/internal/storage/streamstore/record"
)

// lookBack is how many blocks before an entry its atomic batch can begin, and one more.
const lookBack = 4

// youngBlocks is as far as the simulator's streams grow.
const youngBlocks = 64

// Settle has Save mark as cold the segments and volumes that nothing reads which keeps to the entries from some counts on (R28).
// Those must be the entries that are final, or fewer.
func (c *Checkpoint) Settle(counts []entry.Number) {
	c.cold = map[*record.File]bool{}
	size := c.store.layout.segmentBlocks()
	for i, v := range c.view.streams[:min(len(counts), len(c.view.streams))] {
		needed := v.needed(counts[i])
		mark := func(file *record.File, nth int, blocks uint64) {
			from := uint64(nth) * blocks
			c.cold[file] = !slices.ContainsFunc(needed, func(n blocksBetween) bool { return n.from < from+blocks && from < n.to })
		}
		for nth, seg := range v.sealed.segments {
			mark(seg.file, nth, size)
		}
		for level, volumes := range v.sealed.volumes {
			for nth, vol := range volumes {
				mark(vol.file, nth, size*c.store.layout.volumeSegments(level))
			}
		}
	}
	if c.store.strict != nil {
		c.store.strict.cold.Store(new(c.cold))
	}
}

// ErrRefused is the disk.ErrCold of a read that RefuseCold has stopped.
var ErrRefused = fmt.Errorf("%w, or so a test pretends", disk.ErrCold)

// strictness is what a store with Options.Strict needs.
type strictness struct {
	refusing atomic.Bool
	// cold is that of the last checkpoint.
	cold atomic.Pointer[map[*record.File]bool]
}

// Strict is that of the options.
func (s *Store) Strict() bool { return s.strict != nil }

// RefuseCold sets whether reads of cold segments fail, even if their bytes are here. The store must be Strict.
func (s *Store) RefuseCold(refuse bool) { s.strict.refusing.Store(refuse) }

// refuse gives ErrRefused if block k may not be read now.
func (v *state) refuse(k uint64) error {
	if s := v.store.strict; s != nil && s.refusing.Load() && k < v.sealed.blocks {
		if cold := s.cold.Load(); cold != nil && (*cold)[v.fileOf(k)] {
			return ErrRefused
		}
	}
	return nil
}

type blocksBetween struct{ from, to uint64 }

// needed gives the blocks that are read along with an entry and all later ones, or to seal those: they have a model, or train the next.
func (v *state) needed(n entry.Number) []blocksBetween {
	k := min(block.Of(max(n, 1)), v.sealed.blocks)
	if v.store.layout.segmentBlocks() == 1 && k < youngBlocks { // only in the lab, where all blocks would else be kept for training
		return []blocksBetween{{max(k, 1) - 1, math.MaxUint64}}
	}
	k -= min(k, max(lookBack, v.store.layout.runBlocks))
	next := block.EpochOf(block.EpochOf(k).End)
	ranges := []blocksBetween{{k, math.MaxUint64}, {next.TrainFrom, next.TrainTo}}
	for e := block.EpochOf(min(k, next.TrainFrom)); e.First <= k; e = block.EpochOf(e.End) {
		ranges = append(ranges, blocksBetween{e.First, e.First + 1})
	}
	return ranges
}

// MayBeCold reports whether an entry is in a segment that is complete, or will be once its blocks are sealed.
func (v *View) MayBeCold(s entry.Outpost, n entry.Number) bool {
	st := v.streams[s]
	size := st.store.layout.segmentBlocks()
	return n > 0 && block.Of(n)/size < st.wholeBlocks()/size
}
