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
// o.room bytes are decoded, or enough to end the Offer. It gives those that it examined.
func (o *streamOffer) examineSome(batch []*candidate, m *block.Model) []*candidate {
	if len(batch) == 1 {
		batch[0].examine(m, o.store)
		return batch
	}
	var next, size, weight atomic.Int64
	o.store.parallel(min(len(batch), scanWidth), func(int) {
		for size.Load() < int64(o.room) && weight.Load() < int64(max(o.mayKeep, 1)) {
			i := int(next.Add(1)) - 1
			if i >= len(batch) {
				return
			}
			batch[i].examine(m, o.store)
			size.Add(int64(batch[i].size))
			weight.Add(int64(o.store.weight(batch[i].run)))
		}
	})
	return batch[:min(int(next.Load()), len(batch))]
}

// examine decodes and hashes the candidate. It reads nothing from the stream, so many can run
// at once.
func (c *candidate) examine(m *block.Model, store *Store) {
	if c.from != nil { // it may have been parked before SetReadable was called
		if c.err = store.readable.check(c.Piece); c.err != nil {
			return
		}
	}
	// All passes over the entries are made here, while they are in the processor's cache.
	s := getScratch()
	defer s.release()
	var whole Run
	if whole, c.last, c.err = decodeOffered(c.Piece, m, s); c.err != nil {
		return
	}
	if c.err = store.readable.checkMemos(whole); c.err != nil {
		return
	}
	if c.skip == 0 && block.NeedsModel(c.Data) {
		c.accounts = index.Distinct(s.accounts)
	} else {
		c.entries = whole.Entries.Unpack(make([]entry.Entry, 0, c.Count))
	}
	c.run = whole.part(entry.Range{First: c.First + entry.Number(c.skip), Last: c.Last()})
	c.hash.Write(c.run.Entries)
	c.chain = chain(c.hash.Sum(s.bytes[:0]))
	c.size = len(c.run.Entries) + c.run.Count*(entryBytes-entry.CanonicalHeader)
	c.run.Entries = store.recycler.clone(c.run.Entries)
}

// decodeOffered decodes a piece from outside into s.packed, and lists its payers and payees in
// s.accounts. It also gives the last stamp. Its error is a Fork.
func decodeOffered(p block.Piece, m *block.Model, s *scratch) (run Run, last entry.Stamp, err error) {
	if s.packed, err = decodePacked(s.packed, p, m); err != nil {
		return run, 0, &Fork{Stream: p.Stream, Number: p.First, Why: "a piece can't be decoded: " + err.Error()}
	}
	s.accounts = slices.Grow(s.accounts[:0], 2*p.Count)[:2*p.Count]
	accounts, i, opens, flags := s.accounts, 0, false, entry.ExtraFlags(0)
	for at := 0; at < len(s.packed); {
		h := s.packed[at:].First()
		if h.Stamp() <= last && i > 0 {
			return run, 0, &Fork{Stream: p.Stream, Number: p.First, Why: "stamps don't rise"}
		}
		accounts[i], accounts[i+1] = h.From(), h.To()
		i, last, flags, at = i+2, h.Stamp(), flags|s.packed[at:].FirstFlags(), at+h.Size()
		if kind := h.Kind(); kind != entry.Payment {
			opens, run.Chooses = opens || kind == entry.Open, run.Chooses || kind == entry.Choice
			run.Manages = run.Manages || kind > entry.Choice
			if run.keptBytes += h.Size() - entry.CanonicalHeader; kind == entry.Open || kind == entry.Close || kind == entry.Rename {
				run.accounts++
			}
		}
	}
	run.Stream, run.First, run.Count, run.Entries, run.Opens, run.Flags = p.Stream, p.First, p.Count, s.packed, opens, flags
	return run, last, nil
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
