package block

import "math/bits"

// Epoch is a span of a stream's blocks that share a model.
type Epoch struct {
	// ID counts epochs. Epoch 0 has no model.
	ID uint32
	// The blocks from TrainFrom up to but excluding TrainTo train the model.
	// They end before First, so that training can run ahead of need.
	TrainFrom, TrainTo uint64
	// The epoch is the blocks from First up to but excluding End.
	First, End uint64
}

// The first epochs double in length, so that a young stream gets a model early. Later ones
// have a fixed length, long enough that training and storing models cost little.
// journal/codec.md has the measurements behind maxTraining and maxHeadStart.
const (
	firstModeled = 16 // the first block with a model
	doublings    = 7  // epochs that double, before the long ones
	longEpoch    = firstModeled << doublings
	maxTraining  = 512 // blocks
	maxHeadStart = 512 // blocks between the end of training and the epoch
)

// EpochOf is the epoch that a block belongs to.
func EpochOf(block uint64) Epoch {
	var e Epoch
	switch {
	case block < firstModeled:
		return Epoch{End: firstModeled}
	case block < longEpoch:
		e.ID = uint32(bits.Len64(block / firstModeled))
		e.First = firstModeled << (e.ID - 1)
		e.End = 2 * e.First
	default:
		e.ID = uint32(doublings + block/longEpoch)
		e.First = block - block%longEpoch
		e.End = e.First + longEpoch
	}
	e.TrainTo = e.First - min(e.First/4, maxHeadStart)
	e.TrainFrom = e.TrainTo - min(e.TrainTo, maxTraining)
	return e
}
