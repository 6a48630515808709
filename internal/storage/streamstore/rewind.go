package streamstore

import (
	"errors"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
	"meridian.example/meridian/internal/storage/streamstore/record"
)

// Rewind drops a stream's entries beyond count, and everything that is parked for it. If Offer
// reported any parked entry in Seen, call DiscardParked first. Earlier views and checkpoints
// are not affected.
//
// No Offer may be running. After an error, reopen the store.
func (s *Store) Rewind(id entry.Outpost, count entry.Number) error {
	s.maintaining.Lock()
	defer s.maintaining.Unlock()
	old := s.streams[id]
	if count >= old.now.Load().count {
		return nil
	}
	// Seal every block first, so that which files change doesn't depend on when Maintain ran.
	for len(old.now.Load().full) > 0 {
		if err := old.seal(); err != nil {
			return err
		}
	}
	v := old.now.Load()
	next, err := v.prefix(count)
	if err != nil {
		return err
	}
	s.training.Lock()
	s.training.ahead = nil
	s.training.headStarts.keep(nil)
	s.training.Unlock()
	s.replacing.Lock()
	defer s.replacing.Unlock()
	s.streams[id] = next
	kept := map[*record.File]bool{}
	for _, e := range next.now.Load().sealed.appendFiles(nil) {
		kept[e.file] = true
	}
	for _, e := range v.sealed.appendFiles(nil) {
		if !kept[e.file] {
			s.retired = append(s.retired, e.file)
		}
	}
	return s.binder.abandon(s.files)
}

// Rewinds is how often streams have been rewound. If two views give the same number, each
// stream of the earlier view is a prefix of that stream in the later one.
func (v *View) Rewinds() (total uint64) {
	for _, st := range v.streams {
		total += st.rewinds
	}
	return total
}

// prefix makes a new stream of the first count entries. It shares no cached blocks with the
// old one, because old views go on reading that, and the entries beyond count will differ.
func (v *state) prefix(count entry.Number) (_ *stream, err error) {
	st := &stream{store: v.store, id: v.id, rewinds: v.rewinds + 1}
	next := &state{stream: st, count: count, formats: v.formats.upTo(count), sealed: new(sealed)}
	if blocks := next.wholeBlocks(); blocks > 0 {
		if next.sealed, err = v.sealedPrefix(blocks, st.rewinds); err != nil {
			return nil, err
		}
	}
	if count > 0 {
		entries, err := v.entries(block.Of(count))
		if err != nil {
			return nil, err
		}
		next.last = entries[(count-1)%block.Size].Stamp
		next.tail = append(next.tail, entries[:count%block.Size]...)
	}
	st.now.Store(next)
	return st, nil
}

// sealedPrefix describes the first blocks, at least one. If they end within a
// segment, it copies that part to a new file.
func (v *state) sealedPrefix(blocks, rewinds uint64) (_ *sealed, err error) {
	old, l := v.sealed, v.store.layout
	if blocks == old.blocks {
		return old, nil // the old stream seals nothing more
	}
	s := &sealed{
		blocks: blocks, first: old.first,
		segments: slices.Clone(old.segments[:(blocks-1)/l.segmentBlocks()+1]),
		models:   slices.Clone(old.models[:block.EpochOf(blocks-1).ID]),
	}
	if err := s.keepVolumes(v); err != nil {
		return nil, err
	}
	if s.chain, err = v.chainBefore(blocks); err != nil || blocks%l.segmentBlocks() == 0 {
		return s, err
	}
	slots, err := v.slots(blocks/l.runBlocks, new([]byte))
	if err != nil {
		return nil, err
	}
	s.open = slices.Clone(slots[:blocks%l.runBlocks])
	var size int64
	if len(s.open) > 0 {
		size = s.open[len(s.open)-1].span.End()
	} else {
		size = s.runs[len(s.runs)-1].table.End()
	}
	last := len(s.segments) - 1
	copied, err := v.store.files.create(segmentName(v.id, last, rewinds))
	if err != nil {
		return nil, err
	}
	s.segments[last] = segment{extent: extent{copied.file, size}, rewinds: rewinds}
	if err := old.segments[last].file.CopyTo(copied.file, size); err != nil {
		return nil, err
	}
	return s, v.indexOpenRun(s)
}

func (s *Store) retiredFiles() []*record.File {
	s.replacing.Lock()
	defer s.replacing.Unlock()
	return slices.Clone(s.retired)
}

// dropRetired deletes those of the files that are still there.
func (s *Store) dropRetired(files []*record.File) (err error) {
	for _, f := range files {
		s.replacing.Lock()
		i := slices.Index(s.retired, f)
		if i >= 0 {
			s.retired = slices.Delete(s.retired, i, i+1)
		}
		s.replacing.Unlock()
		if i >= 0 {
			err = errors.Join(err, s.files.remove(f))
		}
	}
	return err
}
