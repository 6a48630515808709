package streamstore

import (
	"sync"
	"sync/atomic"

	"meridian.example/meridian/internal/storage/block"
)

// model holds an epoch's codec model. The first goroutine that needs it loads or trains it.
type model struct {
	ready   atomic.Pointer[block.Model]
	loading sync.Mutex
}

func (m *model) size() int { return m.ready.Load().Size() }

// newModels holds the models that are not on disk yet, and so can't be evicted.
type newModels struct {
	mu      sync.Mutex
	byEpoch map[uint32]*model
}

// modelSlot finds or makes the place of an epoch's model, and says whether that model is on disk.
func (st *stream) modelSlot(epoch uint32) (_ *model, stored bool) {
	n := &st.models
	n.mu.Lock()
	defer n.mu.Unlock()
	if m := n.byEpoch[epoch]; m != nil {
		return m, false
	}
	if int(epoch) <= len(st.now.Load().sealed.models) {
		key := st.key(uint64(epoch))
		m, ok := st.store.storedModels.get(key)
		if !ok {
			m = new(model)
			st.store.storedModels.put(key, m)
		}
		return m, true
	}
	if n.byEpoch == nil {
		n.byEpoch = map[uint32]*model{}
	}
	n.byEpoch[epoch] = new(model)
	return n.byEpoch[epoch], false
}

// modelStored moves an epoch's model to the cache, once the stream's state shows it on disk.
func (st *stream) modelStored(epoch uint32) {
	n := &st.models
	n.mu.Lock()
	defer n.mu.Unlock()
	if m := n.byEpoch[epoch]; m != nil {
		st.store.storedModels.put(st.key(uint64(epoch)), m)
		delete(n.byEpoch, epoch)
	}
}

// survey gives the memory of the models, and whether an epoch's is among them.
func (n *newModels) survey(epoch uint32) (bytes int, begun bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, m := range n.byEpoch {
		bytes += m.size()
	}
	return bytes, n.byEpoch[epoch] != nil
}

// modelFor is the model that decodes p, or nil.
func (v *state) modelFor(p block.Piece) (*block.Model, error) {
	if !block.NeedsModel(p.Data) {
		return nil, nil
	}
	return v.model(block.EpochOf(block.Of(p.First)))
}

// model gives an epoch's model. The blocks that train it must be held.
func (v *state) model(e block.Epoch) (*block.Model, error) {
	if e.ID == 0 {
		return nil, nil
	}
	m, stored := v.modelSlot(e.ID)
	var err error
	switch {
	case m.ready.Load() != nil:
	case stored:
		err = v.now.Load().loadModel(m, e)
	default:
		err = v.trainNow(m, e)
	}
	return m.ready.Load(), err
}

func (v *state) loadModel(m *model, e block.Epoch) error {
	m.loading.Lock()
	defer m.loading.Unlock()
	if m.ready.Load() != nil {
		return nil
	}
	data, err := v.fileOf(e.First).Read(v.sealed.models[e.ID-1], new([]byte))
	if err != nil {
		return err
	}
	loaded, err := block.UnmarshalModel(data)
	if err != nil {
		return damaged(err, "model %d of stream %d", e.ID, v.id)
	}
	m.ready.Store(loaded)
	v.store.storedModels.put(v.key(uint64(e.ID)), m) // again, now that it has a size
	return nil
}
