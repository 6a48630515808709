package streamstore

import (
	"hash"
	"slices"
	"sync/atomic"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
	"meridian.example/meridian/internal/storage/streamstore/index"
)

// nextParked gives the list whose first piece touches what is held, or nil.
func (in *intake) nextParked() *[]parked {
	for kind := range in.parked {
		if list := &in.parked[kind]; len(*list) > 0 && (*list)[0].First <= in.count+1 {
			return list
		}
	}
	return nil
}

func pop(list *[]parked) {
	if *list = (*list)[1:]; len(*list) == 0 {
		*list = nil // lets go of the files
	}
}

// advance extends the stream up to the limit. A parked piece that doesn't fit
// stays parked, so its stream stops there for good, with a Fork each time.
func (in *intake) advance() error {
	for {
		if err := in.dropHeld(); err != nil || in.count >= in.limit {
			return err
		}
		batch, err := in.wholeBatch()
		if err != nil {
			return err
		}
		if len(batch) == 0 {
			c := &candidate{from: in.nextParked()}
			switch {
			case c.from != nil:
				c.Piece, err = in.parkedPiece((*c.from)[0], new([]byte))
			case len(in.incoming) > 0 && in.incoming[0].First <= in.count+1:
				c.Piece = in.incoming[0]
			default:
				return nil
			}
			if err != nil {
				return err
			}
			batch = append(batch, c)
		}
		if err := in.take(batch); err != nil {
			return err
		}
	}
}

// dropHeld checks and discards the pieces that add nothing to what is held.
func (in *intake) dropHeld() error {
	s := getScratch()
	defer s.release()
	for kind := range in.parked {
		for list := &in.parked[kind]; len(*list) > 0 && (*list)[0].Last <= in.count; {
			p, err := in.parkedPiece((*list)[0], &s.bytes)
			if err != nil {
				return err
			}
			pop(list)
			if err := in.checkHeld(p); err != nil {
				return err
			}
		}
	}
	for ; len(in.incoming) > 0 && in.incoming[0].Last() <= in.count; in.incoming = in.incoming[1:] {
		if err := in.checkHeld(in.incoming[0]); err != nil {
			return err
		}
	}
	return nil
}

// checkHeld compares a repeat with what is held. The chain covers every entry
// before it, so there is no need to decode.
func (in *intake) checkHeld(p block.Piece) error {
	held, err := in.chainAt(p.Last())
	if err == nil && held != p.Chain {
		return againstHeld(in.fork(p.Last(), "its chain differs from the one held"))
	}
	return err
}

// candidate is a piece that would extend the stream.
type candidate struct {
	block.Piece
	from *[]parked // the list that it heads in its turn, or nil if it is incoming

	hash     hash.Hash // ready for the first entry that is not held
	skip     int       // entries that are held
	entries  []entry.Entry
	size     int // of the entries that are not held
	accounts index.Set
	chain    chain // as computed
	err      error
}

// batchBlocks is how many whole blocks are examined in one go.
const batchBlocks = 32

// wholeBatch gathers the whole blocks that come next, within one epoch.
func (in *intake) wholeBatch() (batch []*candidate, err error) {
	if len(in.tail) > 0 {
		return nil, nil
	}
	k := in.wholeBlocks()
	end := min(k+batchBlocks, block.EpochOf(k).End)
	blocks, pieces := in.parked[unseen], in.incoming
	for ; k < end && firstOf(k) <= in.limit; k++ {
		c := new(candidate)
		switch {
		case len(blocks) > 0 && blocks[0].First == firstOf(k):
			if c.Piece, err = in.parkedPiece(blocks[0], new([]byte)); err != nil {
				return nil, err
			}
			c.from, blocks = &in.parked[unseen], blocks[1:]
		default:
			for len(pieces) > 0 && pieces[0].First < firstOf(k) {
				pieces = pieces[1:]
			}
			if len(pieces) == 0 || pieces[0].First != firstOf(k) || pieces[0].Count < block.Size {
				return batch, nil
			}
			c.Piece = pieces[0]
		}
		batch = append(batch, c)
	}
	return batch, nil
}

// take examines consecutive candidates at once, and accepts them in turn.
func (in *intake) take(batch []*candidate) (err error) {
	first := batch[0]
	first.skip = int(in.count + 1 - first.First)
	if first.hash, err = in.hashAt(in.count); err != nil {
		return err
	}
	var m *block.Model
	for i, c := range batch {
		if i > 0 {
			c.hash = startHash(batch[i-1].Chain)
		}
		if m == nil {
			if m, err = in.modelFor(c.Piece); err != nil {
				return err
			}
		}
	}
	for len(batch) > 0 {
		for _, c := range in.examineSome(batch, m) {
			if in.skip(c.err) {
				pop(c.from)
				return nil
			}
			if err := in.accept(c); err != nil {
				return err
			}
			if c.from != nil {
				pop(c.from)
			}
			c.entries, batch = nil, batch[1:]
		}
		if in.count > in.start && in.unsealedBytes() > decodedAtOnce {
			if err := in.flush(); err != nil {
				return err
			}
		}
	}
	return nil
}

// examineSome examines the first candidates side by side, as many as memory allows, and gives those.
func (in *intake) examineSome(batch []*candidate, m *block.Model) []*candidate {
	if len(batch) == 1 {
		batch[0].examine(m, in.store.readable)
		return batch
	}
	var next, size atomic.Int64
	in.store.parallel(min(len(batch), scanWidth), func(int) {
		for size.Load() < int64(decodedAtOnce) {
			i := int(next.Add(1)) - 1
			if i >= len(batch) {
				return
			}
			batch[i].examine(m, in.store.readable)
			size.Add(int64(batch[i].size))
		}
	})
	return batch[:min(int(next.Load()), len(batch))]
}

// examine does the heavy work, which needs nothing from the stream.
func (c *candidate) examine(m *block.Model, r *Readable) {
	if c.from != nil { // it may have been parked before there was a Readable
		if c.err = r.check(c.Piece); c.err != nil {
			return
		}
	}
	if c.entries, c.err = decodeOffered(c.Piece, m); c.err != nil {
		return
	}
	c.chain, c.size = hashEntries(c.hash, c.Stream, c.entries[c.skip:]), sizeOf(c.entries[c.skip:])
	if c.skip == 0 && block.NeedsModel(c.Data) {
		c.accounts = index.SetOf(c.entries)
	}
}

// decodeOffered decodes a piece from outside. Its error is a Fork.
func decodeOffered(p block.Piece, m *block.Model) ([]entry.Entry, error) {
	entries, err := decode(nil, p, m)
	if err != nil {
		return nil, &Fork{Stream: p.Stream, Number: p.First, Why: "a piece can't be decoded: " + err.Error()}
	}
	if !rising(false, 0, entries) {
		return nil, &Fork{Stream: p.Stream, Number: p.First, Why: "stamps don't rise"}
	}
	return entries, nil
}

func (in *intake) accept(c *candidate) error {
	if c.err != nil && block.NeedsModel(c.Data) { // the model comes from the entries that are held
		return againstHeld(c.err)
	} else if c.err != nil {
		return c.err
	}
	fresh, added := c.entries[c.skip:], entry.Range{First: in.count + 1, Last: c.Last()}
	if err := in.compare(c.First, c.entries[:c.skip], in.tail[len(in.tail)-c.skip:]); err != nil {
		return againstHeld(err)
	}
	if !rising(in.count > 0, in.last, fresh[:1]) {
		return againstHeld(in.fork(added.First, "stamps don't rise"))
	}
	if c.chain != c.Chain {
		return againstHeld(in.fork(c.Last(), "the entries don't give the chain that came with them"))
	}
	// An early piece was compared with the others when it was parked.
	if c.from != &in.parked[early] {
		if err := in.compareEarly(added, fresh); err != nil {
			return err
		}
	}
	reported := withoutLongMemos(fresh, c.size)
	in.see(added, reported)
	in.Held = append(in.Held, Run{in.id, added.First, reported})

	if len(fresh) == block.Size {
		b := &fullBlock{last: fresh[block.Size-1].Stamp, size: c.size, entries: fresh}
		if block.NeedsModel(c.Data) {
			b.entries, b.coded, b.accounts = nil, slices.Clone(c.Data), c.accounts
			b.size = len(b.coded) + 4*len(b.accounts)
			in.store.decoded.put(in.key(in.wholeBlocks()), fresh)
		}
		in.full, in.tail, in.count, in.last = append(in.full, b), nil, added.Last, b.last
	} else {
		in.extend(fresh)
	}
	if len(in.tail) == 0 {
		in.full[len(in.full)-1].chain.Store(new(c.chain))
	} else {
		in.hashes.keep(hashPoint{in.count, c.hash})
	}
	return nil
}

// see reports those of the entries numbered r that are not early already.
func (in *intake) see(r entry.Range, entries []entry.Entry) {
	for _, gap := range uncovered(in.parked[early], r) {
		in.Seen = append(in.Seen, Run{in.id, gap.First, part(entries, r.First, gap)})
	}
}

// compare checks two copies of the entries from number first on.
func (in *intake) compare(first entry.Number, a, b []entry.Entry) error {
	for i := range a {
		if a[i] != b[i] {
			return in.fork(first+entry.Number(i), "two different entries have that number")
		}
	}
	return nil
}

// compareEarly checks the entries numbered r against any early copies.
func (in *intake) compareEarly(r entry.Range, entries []entry.Entry) error {
	s := getScratch()
	defer s.release()
	i, j := overlapping(in.parked[early], r)
	for _, p := range in.parked[early][i:j] {
		theirs, _, err := in.earlyEntries(p, s)
		if err != nil {
			return err
		}
		both := intersect(r, p.Range)
		if err := in.compare(both.First, part(entries, r.First, both), part(theirs, p.First, both)); err != nil {
			return err
		}
	}
	return nil
}
