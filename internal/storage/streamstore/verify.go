package streamstore

import (
	"slices"
	"sync/atomic"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
	"meridian.example/meridian/internal/storage/streamstore/index"
)

// checkHeld compares a repeated piece with what is held. Its chain covers every entry up to
// its last, so there is no need to decode it.
func (o *streamOffer) checkHeld(p block.Piece) error {
	held, err := o.chainAt(p.Last())
	if err == nil && held != p.Chain {
		return againstHeld(o.fork(p.Last(), "its chain differs from the one held"))
	}
	return err
}

// examineSome examines candidates from the start of the batch in parallel, until about
// decodedAtOnce bytes are decoded. It gives those that it examined.
func (o *streamOffer) examineSome(batch []*candidate, m *block.Model) []*candidate {
	if len(batch) == 1 {
		batch[0].examine(m, o.store.readable)
		return batch
	}
	var next, size atomic.Int64
	o.store.parallel(min(len(batch), scanWidth), func(int) {
		for size.Load() < int64(decodedAtOnce) {
			i := int(next.Add(1)) - 1
			if i >= len(batch) {
				return
			}
			batch[i].examine(m, o.store.readable)
			size.Add(int64(batch[i].size))
		}
	})
	return batch[:min(int(next.Load()), len(batch))]
}

// examine decodes and hashes the candidate. It reads nothing from the stream, so many can run
// at once.
func (c *candidate) examine(m *block.Model, r *Readable) {
	if c.from != nil { // it may have been parked before SetReadable was called
		if c.err = r.check(c.Piece); c.err != nil {
			return
		}
	}
	// All passes over the entries are made here, while they are in the processor's cache.
	s := getScratch()
	defer s.release()
	var entries []entry.Entry
	if c.skip == 0 && block.NeedsModel(c.Data) {
		if entries, c.err = decodeOffered(s.entries, c.Piece, m); c.err != nil {
			return
		}
		s.entries, c.accounts = entries, index.SetOf(entries)
	} else {
		if c.entries, c.err = decodeOffered(nil, c.Piece, m); c.err != nil {
			return
		}
		entries = c.entries[c.skip:]
	}
	s.packed = s.packed[:0].Append(c.Stream, entries)
	c.hash.Write(s.packed)
	c.chain, c.packed = chain(c.hash.Sum(s.bytes[:0])), slices.Clone(s.packed)
	c.run, c.last = runOf(c.Stream, c.First+entry.Number(c.skip), entries, c.packed), entries[len(entries)-1].Stamp
	c.size = len(c.packed) + len(entries)*(entryBytes-entry.CanonicalHeader)
}

// decodeOffered decodes a piece from outside. Its error is a Fork.
func decodeOffered(space []entry.Entry, p block.Piece, m *block.Model) ([]entry.Entry, error) {
	entries, err := decode(space, p, m)
	if err != nil {
		return nil, &Fork{Stream: p.Stream, Number: p.First, Why: "a piece can't be decoded: " + err.Error()}
	}
	if !rising(false, 0, entries) {
		return nil, &Fork{Stream: p.Stream, Number: p.First, Why: "stamps don't rise"}
	}
	return entries, nil
}

// compare checks two copies of the entries from number first on.
func (o *streamOffer) compare(first entry.Number, a, b []entry.Entry) error {
	for i := range a {
		if a[i] != b[i] {
			return o.fork(first+entry.Number(i), "two different entries have that number")
		}
	}
	return nil
}

// compareEarly checks the entries numbered r against any early copies.
func (o *streamOffer) compareEarly(r entry.Range, entries []entry.Entry) error {
	s := getScratch()
	defer s.release()
	i, j := overlapping(o.parked[early], r)
	for _, p := range o.parked[early][i:j] {
		theirs, _, err := o.earlyEntries(p, s)
		if err != nil {
			return err
		}
		both := intersect(r, p.Range)
		if err := o.compare(both.First, part(entries, r.First, both), part(theirs, p.First, both)); err != nil {
			return err
		}
	}
	return nil
}
