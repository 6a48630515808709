package streamstore

import (
	"maps"
	"math"
	"sync"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
)

// model is an epoch's model, which whoever needs it first loads or trains.
type model struct {
	mu    sync.Mutex
	ready *block.Model

	trainer *block.Trainer // while Maintain is part of the way through
	fed     uint64         // blocks
}

// newModels holds the models of the epoch being sealed and of later ones. They
// are in constant use or not yet on disk, so they are never evicted.
type newModels struct {
	mu      sync.Mutex
	from    uint32
	byEpoch map[uint32]*model
}

// modelSlot finds or makes the place of an epoch's model.
func (st *stream) modelSlot(epoch uint32) *model {
	n := &st.models
	n.mu.Lock()
	defer n.mu.Unlock()
	if epoch < n.from {
		key := st.key(uint64(epoch))
		m, ok := st.store.oldModels.get(key)
		if !ok {
			m = new(model)
			st.store.oldModels.put(key, m)
		}
		return m
	}
	if n.byEpoch == nil {
		n.byEpoch = map[uint32]*model{}
	}
	if n.byEpoch[epoch] == nil {
		n.byEpoch[epoch] = new(model)
	}
	return n.byEpoch[epoch]
}

// retireModels lets go of the models before an epoch, which are all on disk.
func (st *stream) retireModels(epoch uint32) {
	n := &st.models
	n.mu.Lock()
	defer n.mu.Unlock()
	if m := n.byEpoch[epoch-1]; m != nil {
		st.store.oldModels.put(st.key(uint64(epoch-1)), m)
	}
	n.from = epoch
	maps.DeleteFunc(n.byEpoch, func(e uint32, _ *model) bool { return e < epoch })
}

// modelFor is the model that decodes p, or nil.
func (v *state) modelFor(p block.Piece) (*block.Model, error) {
	if !block.NeedsModel(p.Data) {
		return nil, nil
	}
	return v.model(block.EpochOf(block.Of(p.First)))
}

// model gives an epoch's model. The blocks that train it must be held.
// Training reads only earlier epochs, so the locks nest in one order.
func (v *state) model(e block.Epoch) (_ *block.Model, err error) {
	if e.ID == 0 {
		return nil, nil
	}
	m := v.modelSlot(e.ID)
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.ready != nil {
		return m.ready, nil
	}
	if latest := v.now.Load(); int(e.ID) <= len(latest.sealed.models) {
		m.ready, err = latest.loadModel(e)
	} else {
		v.store.training.Lock()
		defer v.store.training.Unlock()
		err = m.train(v, e, e.TrainTo, math.MaxInt)
	}
	return m.ready, err
}

func (v *state) loadModel(e block.Epoch) (*block.Model, error) {
	data, err := v.fileOf(e.First).Read(v.sealed.models[e.ID-1], new([]byte))
	if err != nil {
		return nil, err
	}
	m, err := block.UnmarshalModel(data)
	if err != nil {
		return nil, damaged(err, "model %d of stream %d", e.ID, v.id)
	}
	return m, nil
}

// train feeds the trainer up to some more blocks or about some more bytes, and finishes after the last.
// It never has to train another model: a block is coded with a model only once
// that exists, and a model leaves memory only once it is on disk.
func (m *model) train(v *state, e block.Epoch, blocks uint64, bytes int) error {
	if m.trainer == nil {
		m.trainer = block.NewTrainer()
	}
	from := e.TrainFrom + m.fed
	err := v.scan(blockRange(from, min(from+blocks, e.TrainTo)), func(_ uint64, entries []entry.Entry) bool {
		m.trainer.Add(entries)
		m.fed++
		bytes -= sizeOf(entries)
		return bytes > 0 || (e.TrainFrom+m.fed-from)%scanWidth != 0 // use all that has been decoded
	})
	if e.TrainFrom+m.fed == e.TrainTo {
		m.ready, m.trainer = m.trainer.Model(), nil
	}
	return err
}

// trainBatch is how many blocks one Maintain feeds a trainer.
const trainBatch = 32

// lesson is a model that Maintain trains ahead of need.
type lesson struct {
	stream *stream
	epoch  block.Epoch
	model  *model
}

// trainAhead does a little training, and reports whether there was any to do.
// It finishes one model before it starts another, since a trainer is large.
func (s *Store) trainAhead() (worked bool, err error) {
	if s.lesson == nil {
		if s.lesson = s.mostUrgent(); s.lesson == nil {
			return false, nil
		}
	}
	l := s.lesson
	// Whoever holds the lock needs the model now, and so finishes it.
	if !l.model.mu.TryLock() {
		s.lesson = nil
		return true, nil
	}
	defer l.model.mu.Unlock()
	if l.model.ready == nil {
		err = l.model.train(l.stream.now.Load(), l.epoch, trainBatch, trainBatch*blockBytes)
	}
	if l.model.ready != nil {
		s.lesson = nil
	}
	return true, err
}

// mostUrgent picks the model that will be needed first, among those that can
// be trained and that nobody has begun.
func (s *Store) mostUrgent() (best *lesson) {
	var slack uint64
	for _, st := range s.streams {
		held := st.now.Load().wholeBlocks()
		e := block.EpochOf(block.EpochOf(held).End)
		if st.now.Load().count >= s.trainAt(st.id, e) && !st.models.begun(e.ID) && (best == nil || e.First-held < slack) {
			best, slack = &lesson{stream: st, epoch: e}, e.First-held
		}
	}
	if best != nil {
		best.model = best.stream.modelSlot(best.epoch.ID)
	}
	return best
}

// trainAt is the length of a stream at which training for an epoch begins.
// Young streams reach their first epochs together, so those are staggered over
// the first half of the head start, differently at each outpost.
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
