package streamstore

import (
	"hash"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
	"meridian.example/meridian/internal/storage/streamstore/index"
)

// nextParked gives the parked list whose first piece would extend the stream without a gap, or
// nil.
func (o *streamOffer) nextParked() *[]parked {
	for kind := range o.parked {
		if list := &o.parked[kind]; len(*list) > 0 && (*list)[0].First <= o.count+1 {
			return list
		}
	}
	return nil
}

func pop(list *[]parked) {
	if *list = (*list)[1:]; len(*list) == 0 {
		*list = nil // drops the references to the files
	}
}

// advance extends the stream up to the limit. A parked piece that fails verification stays
// parked, so the stream stops there permanently and every later Offer reports the Fork.
func (o *streamOffer) advance() error {
	for {
		if err := o.dropHeld(); err != nil || o.count >= o.limit {
			return err
		}
		batch, err := o.wholeBatch()
		if err != nil {
			return err
		}
		if len(batch) == 0 {
			c := &candidate{from: o.nextParked()}
			switch {
			case c.from != nil:
				c.Piece, err = o.parkedPiece((*c.from)[0], new([]byte))
			case len(o.incoming) > 0 && o.incoming[0].First <= o.count+1:
				c.Piece = o.incoming[0]
			default:
				return nil
			}
			if err != nil {
				return err
			}
			batch = append(batch, c)
		}
		if err := o.take(batch); err != nil {
			return err
		}
	}
}

// dropHeld checks and discards the pieces that add nothing to what is held.
func (o *streamOffer) dropHeld() error {
	s := getScratch()
	defer s.release()
	for kind := range o.parked {
		for list := &o.parked[kind]; len(*list) > 0 && (*list)[0].Last <= o.count; {
			p, err := o.parkedPiece((*list)[0], &s.bytes)
			if err != nil {
				return err
			}
			pop(list)
			if err := o.checkHeld(p); err != nil {
				return err
			}
		}
	}
	for ; len(o.incoming) > 0 && o.incoming[0].Last() <= o.count; o.incoming = o.incoming[1:] {
		if err := o.checkHeld(o.incoming[0]); err != nil {
			return err
		}
	}
	return nil
}

// candidate is a piece that would extend the stream.
type candidate struct {
	block.Piece
	from *[]parked // the parked list that it came from, or nil if it is incoming

	hash     hash.Hash     // ready for the first entry that is not held
	skip     int           // how many of its entries are already held
	entries  []entry.Entry // nil if it is coded with a model, and so is sealed as it came
	run      Run           // the entries that are not held
	last     entry.Stamp
	size     int // of run, unpacked
	accounts index.Set
	chain    chain // as computed
	err      error
}

// batchBlocks is the most whole blocks that are gathered to be verified in parallel.
const batchBlocks = 32

// wholeBatch gathers the whole blocks that come next, within one epoch.
func (o *streamOffer) wholeBatch() (batch []*candidate, err error) {
	if len(o.tail) > 0 {
		return nil, nil
	}
	k := o.wholeBlocks()
	end := min(k+batchBlocks, block.EpochOf(k).End)
	blocks, pieces := o.parked[unseen], o.incoming
	for ; k < end && firstOf(k) <= o.limit; k++ {
		c := new(candidate)
		switch {
		case len(blocks) > 0 && blocks[0].First == firstOf(k):
			if c.Piece, err = o.parkedPiece(blocks[0], new([]byte)); err != nil {
				return nil, err
			}
			c.from, blocks = &o.parked[unseen], blocks[1:]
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

// take verifies consecutive candidates in parallel, and then accepts them in order.
func (o *streamOffer) take(batch []*candidate) (err error) {
	first := batch[0]
	first.skip = int(o.count + 1 - first.First)
	if first.hash, err = o.hashAt(o.count); err != nil {
		return err
	}
	var m *block.Model
	for i, c := range batch {
		if i > 0 {
			c.hash = startHash(batch[i-1].Chain)
		}
		if m == nil {
			if m, err = o.modelFor(c.Piece); err != nil {
				return err
			}
		}
	}
	for len(batch) > 0 {
		for _, c := range o.examineSome(batch, m) {
			if o.skip(c.err) {
				o.drop(c)
				return nil
			}
			if err := o.accept(c); err != nil {
				return err
			}
			if c.from != nil {
				pop(c.from)
			}
			c.entries, c.run.Entries, batch = nil, nil, batch[1:]
			if o.countKept(c.run) {
				return nil
			}
		}
		if o.count > o.start && o.unsealedBytes() > o.room {
			if err := o.flush(); err != nil {
				return err
			}
		}
	}
	return nil
}

// drop discards a candidate as if it had never arrived.
func (o *streamOffer) drop(c *candidate) {
	if c.from != nil {
		pop(c.from)
		return
	}
	o.incoming = slices.DeleteFunc(o.incoming, func(p block.Piece) bool { return p.Range() == c.Range() })
}

func (o *streamOffer) accept(c *candidate) error {
	if c.err != nil && block.NeedsModel(c.Data) { // the model comes from the entries that are held
		return againstHeld(c.err)
	} else if c.err != nil {
		return c.err
	}
	added := entry.Range{First: o.count + 1, Last: c.Last()}
	if err := o.compare(c.First, c.entries[:c.skip], o.tail[len(o.tail)-c.skip:]); err != nil {
		return againstHeld(err)
	}
	if o.count > 0 && c.run.Entries.First().Stamp() <= o.last {
		return againstHeld(o.fork(added.First, "stamps don't rise"))
	}
	if c.chain != c.Chain {
		return againstHeld(o.fork(c.Last(), "the entries don't give the chain that came with them"))
	}
	// An early piece was compared with the others when it was parked.
	if i, j := overlapping(o.parked[early], added); i < j && c.from != &o.parked[early] {
		if err := o.compareEarly(added, c.run.Entries.Unpack(nil)); err != nil {
			return err
		}
	}
	reported := o.store.readable.heldRun(c.run)
	o.reportSeen(reported)
	reported.Parked = c.from != nil
	o.Held = append(o.Held, reported)

	if o.beginBlock(block.FormatOf(c.Data)); c.run.Count == block.Size {
		b := &fullBlock{last: c.last, size: c.size, entries: c.entries}
		if c.entries == nil {
			if b.coded, b.accounts = c.Data, c.accounts; c.from == nil { // a parked piece was read into memory of its own
				b.coded = slices.Clone(c.Data)
			}
			b.size = len(b.coded) + 4*len(b.accounts)
			o.store.decoded.put(o.key(o.wholeBlocks()), decoded{packed: c.run.Entries})
		}
		o.full, o.tail, o.count, o.last = append(o.full, b), nil, added.Last, b.last
	} else {
		o.extend(c.entries[c.skip:], block.FormatOf(c.Data))
	}
	if len(o.tail) == 0 {
		o.full[len(o.full)-1].chain.Store(new(c.chain))
	} else {
		o.hashes.keep(hashPoint{o.count, c.hash})
	}
	return nil
}

// reportSeen adds a run to Seen, except the entries that were already reported as early.
func (o *streamOffer) reportSeen(run Run) {
	for _, gap := range uncovered(o.parked[early], entry.Range{First: run.First, Last: run.First + entry.Number(run.Count) - 1}) {
		o.Seen = append(o.Seen, run.part(gap))
	}
}
