package streamstore

import (
	"maps"
	"math"
	"sync"

	"meridian.example/meridian/internal/storage/block"
)

// model holds an epoch's codec model. The first goroutine that needs it loads or trains it.
type model struct {
	mu    sync.Mutex
	ready *block.Model

	trainer *block.Trainer // while Maintain is part of the way through
	fed     uint64         // blocks given to the trainer so far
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

// retireModels stops keeping the models before an epoch, which are all on disk. The latest of
// them moves to the cache of old models.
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

// model gives an epoch's model. The blocks that train it must be held. Training reads only
// earlier epochs, so models' locks are always taken from later to earlier and can't deadlock.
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
	} else if _, err = v.model(block.EpochOf(e.TrainTo - 1)); err == nil { // training needs it, and it may need the same lock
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
