package bench

import (
	"fmt"
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
)

// codedStream codes one stream as a replica does: in whole blocks, each with its epoch's model,
// and the rest plain. It decodes every piece with the model as it would be read from a disk.
type codedStream struct {
	home    entry.Outpost
	waiting []entry.Entry
	count   int   // entries coded
	sizes   []int // of each piece

	// Training for one epoch can begin before training for the one before has ended.
	training           []training
	nextEpoch          block.Epoch // the first that has no trainer yet
	model, loadedModel *block.Model

	encoding, decoding time.Duration
	mismatch           error // the first piece that didn't decode to its entries
	data, piece        []byte
	decoded            []entry.Entry
}

type training struct {
	block.Epoch
	*block.Trainer
}

func newCodedStream(home entry.Outpost) *codedStream {
	return &codedStream{home: home, nextEpoch: block.EpochOf(block.EpochOf(0).End)}
}

func (s *codedStream) add(e entry.Entry) {
	if s.waiting = append(s.waiting, e); len(s.waiting) == block.Size {
		s.flush()
	}
}

// flush codes the waiting entries. Only a stream's last piece may be less than a block.
func (s *codedStream) flush() {
	if len(s.waiting) == 0 || s.mismatch != nil {
		s.waiting = s.waiting[:0]
		return
	}
	k := uint64(len(s.sizes))
	if s.mismatch = s.startEpoch(k); s.mismatch == nil {
		s.mismatch = s.code()
	}
	for ; s.nextEpoch.TrainFrom <= k; s.nextEpoch = block.EpochOf(s.nextEpoch.End) {
		s.training = append(s.training, training{s.nextEpoch, block.NewestFormat.NewTrainer(s.nextEpoch)})
	}
	for _, t := range s.training {
		if k < t.TrainTo {
			t.Add(s.waiting)
		}
	}
	s.count, s.waiting = s.count+len(s.waiting), s.waiting[:0]
}

// startEpoch changes the model if block k is the first of an epoch.
func (s *codedStream) startEpoch(k uint64) error {
	if len(s.training) == 0 || s.training[0].First != k {
		return nil
	}
	s.model, s.training = s.training[0].Model(), slices.Delete(s.training, 0, 1)
	stored, err := s.model.MarshalBinary()
	if err == nil {
		s.loadedModel, err = block.UnmarshalModel(stored)
	}
	return err
}

func (s *codedStream) code() error {
	model := s.model
	if len(s.waiting) < block.Size {
		model = nil
	}
	start := time.Now()
	s.data = block.NewestFormat.Encode(s.data[:0], s.waiting, model)
	s.encoding += time.Since(start)
	sent := block.Piece{Stream: s.home, First: entry.Number(s.count + 1), Count: len(s.waiting), Data: s.data}
	s.piece = sent.Append(s.piece[:0])
	s.sizes = append(s.sizes, len(s.piece))

	start = time.Now()
	received, _, err := block.ReadPiece(s.piece)
	if err == nil {
		s.decoded, err = block.Decode(s.decoded[:0], received.Data, s.loadedModel)
	}
	s.decoding += time.Since(start)
	if err != nil {
		return fmt.Errorf("entries %d to %d don't decode: %w", sent.First, sent.Last(), err)
	}
	if !slices.Equal(s.decoded, s.waiting) {
		return fmt.Errorf("entries %d to %d decode to other entries", sent.First, sent.Last())
	}
	return nil
}

// bytesAfter is what the entries after the first n cost. A piece that holds entries on both
// sides counts in proportion.
func (s *codedStream) bytesAfter(n int) (bytes float64) {
	for k, size := range s.sizes {
		first, end := k*block.Size, min((k+1)*block.Size, s.count)
		if end > n {
			bytes += float64(size) * float64(end-max(first, n)) / float64(end-first)
		}
	}
	return bytes
}
