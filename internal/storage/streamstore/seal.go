package streamstore

import (
	"slices"

	"meridian.example/meridian/internal/storage/block"
	"meridian.example/meridian/internal/storage/streamstore/index"
	"meridian.example/meridian/internal/storage/streamstore/record"
)

// sealBatch is the most blocks of a stream that one call seals, which bounds how long the
// other streams wait. Fewer are sealed if their memos are long.
const sealBatch = 16

// writeAtOnce is how many bytes of blocks share a system call. More would only grow the buffer.
const writeAtOnce = 256 << 10

// Maintain seals some full blocks, trains part of a model that will soon be needed, and writes part of a volume. It
// reports whether to call it again at once.
func (s *Store) Maintain() (more bool, err error) {
	s.maintaining.Lock()
	defer s.maintaining.Unlock()
	s.decoded.giveBack()
	s.storedModels.giveBack()
	var busy []*stream
	for _, st := range s.all() {
		if len(st.now.Load().full) > 0 {
			busy = append(busy, st)
		}
	}
	if err := s.each(len(busy), func(i int) error { return busy[i].seal() }); err != nil {
		return false, err
	}
	if more, err = s.trainAhead(); err != nil {
		return false, err
	}
	if binds, err := s.binder.step(s); err != nil || binds {
		return binds, err
	}
	return more || slices.ContainsFunc(s.all(), func(st *stream) bool { return len(st.now.Load().full) > 0 }), nil
}

// UnsealedBytes is the memory of Home's full blocks that wait for Maintain. Other streams are
// left out, because Offer keeps their unsealed blocks within a bound.
func (s *Store) UnsealedBytes() int { return s.streams[s.home].now.Load().unsealedBytes() }

// seal writes the stream's next few full blocks. What it writes depends only on
// the entries, so every replica's segments come out the same.
func (st *stream) seal() error {
	st.sealing.Lock()
	defer st.sealing.Unlock()
	v := st.now.Load()
	l, k := st.store.layout, v.sealed.blocks
	// A batch never crosses the end of an epoch or of a run.
	epoch := block.EpochOf(k)
	var n uint64
	for size, most := 0, min(uint64(len(v.full)), sealBatch, l.runBlocks-k%l.runBlocks, epoch.End-k); n < most && size < sealBatch*blockBytes; n++ {
		size += v.full[n].size
	}
	if n == 0 {
		return nil
	}
	m, err := v.model(epoch)
	if err != nil {
		return err
	}

	next := *v.sealed
	next.segments = slices.Clone(next.segments)
	if k%l.segmentBlocks() == 0 {
		e, err := st.store.files.create(segmentName(st.id, len(next.segments), st.rewinds))
		if err != nil {
			return err
		}
		next.segments = append(next.segments, segment{extent: e, rewinds: st.rewinds})
	}
	seg := &next.segments[len(next.segments)-1]
	s := getScratch()
	defer s.release()
	batch := seg.file.Batch(seg.size, s.bytes)
	if m != nil && k == epoch.First {
		data, err := m.MarshalBinary()
		if err != nil {
			return err
		}
		next.models = append(next.models, batch.Add(data))
	}
	width := int64(sealWidth(m, len(v.full))) * st.store.decoding.Limit() / st.store.decoding.Most() // each block takes scratch memory
	for some := range slices.Chunk(v.full[:n], int(max(width, 1))) {
		if err := next.addBlocks(batch, v, some, m); err != nil {
			return err
		}
	}
	if err := next.finish(batch, l); err != nil {
		return err
	}
	seg.size, s.bytes = batch.End(), batch.Scratch()

	for i, b := range v.full[:n] {
		if b.entries != nil {
			st.store.decoded.put(st.key(k+uint64(i)), decoded{entries: b.entries})
		}
	}
	st.updating.Lock()
	now := *st.now.Load()
	now.adopt(&next)
	st.now.Store(&now)
	st.updating.Unlock()
	st.modelStored(epoch.ID)
	return nil
}

// sealWidth is how many blocks are encoded side by side. With habits, one thread encodes only
// 700,000 entries a second. Without, it keeps up, and waking others would only cost time, unless a whole batch is waiting.
func sealWidth(m *block.Model, waiting int) int {
	if m.HasHabits() || waiting >= sealBatch {
		return 4
	}
	return 1
}

// addBlocks encodes the next few blocks, unless they came encoded, and adds them to the batch.
func (s *sealed) addBlocks(batch *record.Batch, v *state, blocks []*fullBlock, m *block.Model) error {
	if s.blocks == 0 {
		s.first = blocks[0].entries[0].Stamp // the first epoch has no model
	}
	pieces, accounts, spaces := make([]block.Piece, len(blocks)), make([]index.Set, len(blocks)), make([]*scratch, len(blocks))
	var plain []int
	for i, b := range blocks {
		var err error
		if pieces[i], err = v.coded(s.blocks+uint64(i), nil); err != nil {
			return err
		}
		accounts[i], spaces[i] = b.accounts, getScratch()
		defer spaces[i].release()
		if b.coded == nil {
			plain = append(plain, i)
		}
	}
	v.store.parallel(len(plain), func(j int) {
		i := plain[j]
		spaces[i].more = v.formats.of(s.blocks+uint64(i)).Encode(spaces[i].more[:0], blocks[i].entries, m)
		pieces[i].Data, accounts[i] = spaces[i].more, index.SetOf(blocks[i].entries)
	})
	for i, p := range pieces {
		spaces[i].bytes = p.Append(spaces[i].bytes[:0])
		s.open = append(s.open, slot{batch.Add(spaces[i].bytes), blocks[i].last})
		s.accounts = append(s.accounts, accounts[i])
		s.blocks, s.chain = s.blocks+1, p.Chain
	}
	if batch.Unwritten() < writeAtOnce {
		return nil
	}
	return batch.Write()
}

// finish writes the batch. If the batch completes a run or a segment, finish adds its indexes.
func (s *sealed) finish(batch *record.Batch, l layout) (err error) {
	if s.blocks%l.runBlocks == 0 {
		var sources []index.Source
		for _, accounts := range s.accounts {
			sources = append(sources, accounts.Source())
		}
		r := run{slots: batch.Add(appendSlots(nil, s.open)), last: s.open[len(s.open)-1].last}
		if r.table, err = index.Write(batch, sources); err != nil {
			return err
		}
		s.runs, s.open, s.accounts = append(s.runs, r), nil, nil
	}
	if err := batch.Write(); err != nil || s.blocks%l.segmentBlocks() != 0 {
		return err
	}
	seg := &s.segments[len(s.segments)-1]
	sources := make([]index.Source, l.segmentRuns)
	for i, r := range s.runs[len(s.runs)-len(sources):] {
		if sources[i], err = (index.Table{File: seg.file, Span: r.table}).Source(); err != nil {
			return err
		}
	}
	if seg.table, err = index.Write(batch, sources); err != nil {
		return err
	}
	return batch.Write()
}
