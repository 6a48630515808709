package streamstore

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
)

// train feeds the trainer its next blocks, up to the given number of blocks or about the given
// number of bytes. After the last block it finishes the model.
//
// Decoding those blocks never has to train another model: a block is coded with a model only
// once that model exists, and a model leaves memory only once it is on disk.
func (m *model) train(v *state, e block.Epoch, blocks uint64, bytes int) error {
	if m.trainer == nil {
		m.trainer = v.formats.of(e.TrainTo - 1).NewTrainer(e)
	}
	last, err := v.model(block.EpochOf(e.TrainTo - 1))
	if err != nil {
		return err
	}
	// If one thread decodes and learns, each block is still in its cache. But blocks with habits take
	// so long to decode that one thread would fall behind a catch-up.
	width := uint64(1)
	if last.HasHabits() {
		width = scanWidth
	}
	for end := min(e.TrainFrom+m.fed+blocks, e.TrainTo); e.TrainFrom+m.fed < end && bytes > 0; {
		from := e.TrainFrom + m.fed
		err := v.scan(blockRange(from, min(from+width, end)), func(_ uint64, entries []entry.Entry) bool {
			m.trainer.Add(entries)
			m.fed, bytes = m.fed+1, bytes-sizeOf(entries)
			return true
		})
		if err != nil {
			return err
		}
	}
	if e.TrainFrom+m.fed == e.TrainTo {
		m.ready, m.trainer = m.trainer.Model(), nil
	}
	return nil
}

// trainBatch is how many blocks one Maintain feeds a trainer. Training a whole model at once
// held up the sealing of Home's stream (journal/storage.md).
const trainBatch = 32

// trainingJob is a model that Maintain is training before it is needed.
type trainingJob struct {
	stream *stream
	epoch  block.Epoch
	model  *model
}

// trainAhead does a little training, and reports whether there was any to do.
// It finishes one model before it starts another, since a trainer is large.
func (s *Store) trainAhead() (worked bool, err error) {
	if s.trainingJob == nil {
		if s.trainingJob = s.mostUrgent(); s.trainingJob == nil {
			return false, nil
		}
	}
	l := s.trainingJob
	// Another goroutine that holds the lock needs the model now, and will finish it.
	if !l.model.mu.TryLock() {
		s.trainingJob = nil
		return true, nil
	}
	defer l.model.mu.Unlock()
	if l.model.ready == nil {
		err = l.model.train(l.stream.now.Load(), l.epoch, trainBatch, trainBatch*blockBytes)
	}
	if l.model.ready != nil {
		s.trainingJob = nil
	}
	return true, err
}

// mostUrgent picks the model that will be needed first, among those that can
// be trained and that nobody has begun.
func (s *Store) mostUrgent() (best *trainingJob) {
	var slack uint64
	for _, st := range s.streams {
		held := st.now.Load().wholeBlocks()
		e := block.EpochOf(block.EpochOf(held).End)
		if st.now.Load().count >= s.trainAt(st.id, e) && !st.models.begun(e.ID) && (best == nil || e.First-held < slack) {
			best, slack = &trainingJob{stream: st, epoch: e}, e.First-held
		}
	}
	if best != nil {
		best.model = best.stream.modelSlot(best.epoch.ID)
	}
	return best
}

// trainAt is the length of a stream at which training for an epoch begins. Young streams all
// reach their first epochs at about the same time. So that they don't all train at once, each
// is delayed by up to half the distance between its last training block and the epoch's start,
// and each outpost takes them in a different order.
func (s *Store) trainAt(stream entry.Outpost, e block.Epoch) entry.Number {
	const youngBlocks = 256
	at, streams := e.TrainTo*block.Size, uint64(len(s.streams))
	if e.First <= youngBlocks {
		at += (e.First - e.TrainTo) * block.Size / 2 * (uint64(stream+s.home) % streams) / streams
	}
	return entry.Number(at)
}

func (n *newModels) begun(epoch uint32) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return epoch < n.from || n.byEpoch[epoch] != nil
}
