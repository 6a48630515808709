package streamstore

import (
	"errors"
	"slices"
	"sync/atomic"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/storage/streamstore/index"
	"meridian.example/meridian/internal/storage/streamstore/record"
)

const (
	// bindAccounts is how many accounts one call of Maintain adds to a volume. It takes some 10 ms, for which sealing waits.
	bindAccounts = 1 << 15
	// bindPause is how many calls of Maintain pass before a volume is tried again whose parts are still being fetched.
	bindPause = 100
)

// binder writes the volumes that are due, one at a time. A volume's bytes depend only on the entries, so every replica has the same ones.
// Store.maintaining guards it.
type binder struct {
	allowed atomic.Bool
	paused  int
	current *binding
}

// binding is a volume that is being written.
type binding struct {
	stream *stream
	level  int
	file   *record.File
	batch  *record.Batch
	merger *index.Merger
	// segments has the places of their runs and their last stamps, at level 0.
	segments []segment
}

// BindVolumes has Maintain write volumes from now on, for earlier segments too. Call it only once nothing will read the store that can't read those.
func (s *Store) BindVolumes() { s.binder.allowed.Store(true) }

// step reports whether it did anything.
func (b *binder) step(s *Store) (worked bool, err error) {
	if b.paused = max(b.paused-1, 0); b.paused > 0 || !b.allowed.Load() {
		return false, nil
	}
	for _, st := range s.all() {
		if b.current == nil && err == nil {
			err = b.begin(st.now.Load())
		}
	}
	if b.current != nil && err == nil {
		worked, err = true, b.advance()
	}
	if err != nil {
		err = errors.Join(err, b.abandon(s.files))
	}
	if errors.Is(err, disk.ErrCold) {
		b.paused = bindPause
		return false, nil
	}
	return worked && err == nil, err
}

// begin starts on the stream's lowest volume that is due, if any is.
func (b *binder) begin(v *state) error {
	s, l := v.sealed, v.store.layout
	level := 0
	for level < len(s.volumes) && uint64(len(s.volumes[level])) == s.parts(level, l)/l.fan() {
		level++
	}
	var i uint64
	if level < len(s.volumes) {
		i = uint64(len(s.volumes[level]))
	} else if s.parts(level, l) < l.fan() {
		return nil
	}
	sources := make([]index.Source, l.fan())
	for j := range sources {
		part := i*l.fan() + uint64(j)
		table := index.Table{File: s.segments[part].file, Span: s.segments[part].table}
		if level > 0 {
			table = index.Table{File: s.volumes[level-1][part].file, Span: s.volumes[level-1][part].table}
		}
		var err error
		if sources[j], err = table.Source(); err != nil {
			return err
		}
	}
	e, err := v.store.files.create(v.volumeName(level, i))
	if err != nil {
		return err
	}
	c := &binding{stream: v.stream, level: level, file: e.file, batch: e.file.Batch(e.size, nil)}
	for n := i * l.fan(); level == 0 && n < (i+1)*l.fan(); n++ {
		runs := s.runs[(n-s.filed)*l.segmentRuns:][:l.segmentRuns]
		c.segments = append(c.segments, segment{runs: c.batch.Add(appendRuns(nil, runs)), last: runs[len(runs)-1].last})
	}
	b.current, c.merger = c, index.NewMerger(c.batch, sources)
	return nil
}

func (b *binder) advance() error {
	c := b.current
	table, done, err := c.merger.Merge(bindAccounts)
	if err == nil {
		err = c.batch.Write()
	}
	if err == nil && done {
		b.current = nil
		c.publish(volume{extent{c.file, table.End()}, table})
	}
	return err
}

func (c *binding) publish(vol volume) {
	st, l := c.stream, c.stream.store.layout
	st.sealing.Lock()
	defer st.sealing.Unlock()
	next := *st.now.Load().sealed
	next.segments, next.volumes = slices.Clone(next.segments), slices.Clone(next.volumes)
	for j, seg := range c.segments {
		at := &next.segments[next.inVolumes(l)+uint64(j)]
		at.runs, at.last = seg.runs, seg.last
	}
	if c.level == len(next.volumes) {
		next.volumes = append(next.volumes, nil)
	}
	next.volumes[c.level] = append(slices.Clip(next.volumes[c.level]), vol)
	next.file(l)
	st.updating.Lock()
	defer st.updating.Unlock()
	now := *st.now.Load()
	now.adopt(&next)
	st.now.Store(&now)
}

// abandon deletes the volume that is being written, if there is one.
func (b *binder) abandon(files *directory) error {
	c := b.current
	if b.current = nil; c == nil {
		return nil
	}
	return errors.Join(files.remove(c.file), c.file.Close())
}
