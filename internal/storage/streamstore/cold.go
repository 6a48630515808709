package streamstore

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
	"meridian.example/meridian/internal/storage/streamstore/record"
)

// lookBack is how many blocks before an entry its atomic batch can begin, and one more.
const lookBack = 4

// Settle has Save mark as cold the segments and volumes that nothing reads which keeps to the entries from some counts on (R28).
// Those must be the entries that are final, or fewer.
func (c *Checkpoint) Settle(counts []entry.Number) {
	c.cold = map[*record.File]bool{}
	for i, v := range c.view.streams[:min(len(counts), len(c.view.streams))] {
		settled := v.firstNeeded(counts[i]) / c.store.layout.segmentBlocks()
		for _, seg := range v.sealed.segments[:settled] {
			c.cold[seg.file] = true
		}
		for level, volumes := range v.sealed.volumes {
			for _, vol := range volumes[:min(uint64(len(volumes)), settled/c.store.layout.volumeSegments(level))] {
				c.cold[vol.file] = true
			}
		}
	}
}

// firstNeeded is the first block that is read along with an entry and all later ones, or to seal those: it has their model, or trains the next.
func (v *state) firstNeeded(n entry.Number) uint64 {
	k := min(block.Of(max(n, 1)), v.sealed.blocks)
	if v.store.layout.segmentBlocks() == 1 { // only in the lab, whose streams seldom outgrow the blocks that train their models
		return max(k, 1) - 1
	}
	k -= min(k, max(lookBack, v.store.layout.runBlocks))
	next := block.EpochOf(block.EpochOf(k).End)
	return block.EpochOf(min(k, next.TrainFrom)).First
}

// MayBeCold reports whether an entry is in a segment that is complete, or will be once its blocks are sealed.
func (v *View) MayBeCold(s entry.Outpost, n entry.Number) bool {
	st := v.streams[s]
	size := st.store.layout.segmentBlocks()
	return n > 0 && block.Of(n)/size < st.wholeBlocks()/size
}
