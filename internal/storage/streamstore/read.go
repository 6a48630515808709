package streamstore

import (
	"errors"
	"fmt"
	"slices"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
)

// decoded is a block in one form or the other. It is packed if it came from Offer, since the
// history's merge will want it so.
type decoded struct {
	entries []entry.Entry
	packed  entry.Packed
}

func (d decoded) size() int { return sizeOf(d.entries) + cap(d.packed) }

// entries gives block k, or the tail, in a slice that the caller may keep. It fills the cache.
func (v *state) entries(k uint64) ([]entry.Entry, error) {
	entries, shared, err := v.read(k, nil)
	if err == nil && !shared {
		v.store.decoded.put(v.key(k), decoded{entries: entries})
	}
	return entries, err
}

// readInto gives block k, or the tail, in a slice that is valid until s is used again. It
// doesn't fill the cache, since a scan would evict the blocks that the history's merge is
// about to read.
func (v *state) readInto(k uint64, s *scratch) ([]entry.Entry, error) {
	entries, shared, err := v.read(k, s.entries)
	if !shared {
		s.entries = entries
	}
	return entries, err
}

// read gives block k, or the tail. Unless the entries are shared, they overwrite space, or new
// memory if that is too small.
func (v *state) read(k uint64, space []entry.Entry) (_ []entry.Entry, shared bool, err error) {
	if err := v.refuse(k); err != nil {
		return nil, false, err
	}
	switch entries, packed := v.inMemory(k, func(p entry.Packed) { space = p.Unpack(slices.Grow(space[:0], block.Size)) }); {
	case entries != nil:
		return entries, true, nil
	case packed:
		return space, false, nil
	}
	s := getScratch()
	defer s.release()
	space, err = v.decodeBlock(space, k, &s.bytes)
	return space, false, err
}

// readPacked gives whole block k to a merge, and overwrites space with it.
func (v *state) readPacked(k uint64, space entry.Packed) (entry.Packed, error) {
	v.store.decoded.renew()
	defer v.store.decoded.retire(v.key(k)) // the blocks that wait for the merge are older, and would go first
	switch entries, packed := v.inMemory(k, func(p entry.Packed) { space = append(space[:0], p...) }); {
	case entries != nil:
		return space[:0].Append(v.id, entries), nil
	case packed:
		return space, nil
	}
	s := getScratch()
	defer s.release()
	p, err := v.coded(k, &s.bytes)
	if err != nil {
		return nil, err
	}
	return decodeStored(v, decodePacked, space, p)
}

// mentions gives the entries of block k, or of the tail, that mention an account.
// It may leave out those numbered below from: a feed wants only the last few, and a busy account may have thousands before them.
func (v *state) mentions(k uint64, a entry.Account, from entry.Number) ([]block.Mention, error) {
	among := func(entries []entry.Entry) []block.Mention {
		skipped := min(int(max(from, firstOf(k))-firstOf(k)), len(entries))
		found := block.MentionsAmong(entries[skipped:], a)
		for i := range found {
			found[i].Index += skipped
		}
		return found
	}
	s := getScratch()
	defer s.release()
	switch entries, packed := v.inMemory(k, func(p entry.Packed) { s.entries = p.Unpack(s.entries[:0]) }); {
	case entries != nil:
		return among(entries), nil
	case packed:
		return among(s.entries), nil
	}
	p, err := v.coded(k, &s.bytes)
	if err != nil {
		return nil, err
	}
	return decodeStored(v, func(_ []block.Mention, p block.Piece, m *block.Model) ([]block.Mention, error) {
		return block.Mentions(p.Data, m, a)
	}, nil, p)
}

// one gives held entry n. It doesn't fill the cache.
func (v *state) one(n entry.Number, s *scratch) (e entry.Entry, _ error) {
	k := block.Of(n)
	if err := v.refuse(k); err != nil {
		return e, err
	}
	index := int(n - firstOf(k))
	switch entries, packed := v.inMemory(k, func(p entry.Packed) {
		_, p = p.Cut(index)
		e = p[:p.First().Size()].Unpack(s.entries[:0])[0]
	}); {
	case entries != nil:
		return entries[index], nil
	case packed:
		return e, nil
	}
	p, err := v.coded(k, &s.bytes)
	if err != nil {
		return e, err
	}
	return decodeStored(v, func(_ entry.Entry, p block.Piece, m *block.Model) (entry.Entry, error) {
		return block.DecodeOne(p.Data, m, index)
	}, e, p)
}

// inMemory gives the entries of block k, or of the tail, if they need no decoding. If they are packed
// it calls use instead, which must keep no reference to them.
func (v *state) inMemory(k uint64, use func(entry.Packed)) (_ []entry.Entry, packed bool) {
	if k == v.wholeBlocks() {
		return slices.Clip(v.tail), false
	}
	if b := v.unsealed(k); b != nil && b.entries != nil {
		return b.entries, false
	}
	v.store.recycler.using.RLock()
	defer v.store.recycler.using.RUnlock()
	d, _ := v.store.decoded.get(v.key(k))
	if d.packed != nil {
		use(d.packed)
	}
	return d.entries, d.packed != nil
}

// coded gives whole block k in its stored encoding. The piece's Data is nil if the block has
// not been encoded yet.
func (v *state) coded(k uint64, buf *[]byte) (block.Piece, error) {
	b := v.unsealed(k)
	if b == nil {
		return v.sealedPiece(k, buf)
	}
	c, err := v.chainBefore(k + 1)
	return block.Piece{Stream: v.id, First: firstOf(k), Count: block.Size, Chain: c, Data: b.coded}, err
}

func (v *state) decodeBlock(space []entry.Entry, k uint64, buf *[]byte) ([]entry.Entry, error) {
	p, err := v.coded(k, buf)
	if err != nil {
		return nil, err
	}
	return decodeStored(v, decode, space, p)
}

// decodeStored decodes a piece that has been decoded before, so a failure means damage.
func decodeStored[E any](v *state, decode func(E, block.Piece, *block.Model) (E, error), space E, p block.Piece) (none E, _ error) {
	m, err := v.modelFor(p)
	if err != nil {
		return none, err
	}
	entries, err := decode(space, p, m)
	if err != nil {
		return none, damaged(err, "entries %d to %d of stream %d", p.First, p.Last(), v.id)
	}
	return entries, nil
}

// damaged explains why intact bytes from disk can't be decoded.
func damaged(err error, format string, args ...any) error {
	what := fmt.Sprintf(format, args...)
	if errors.Is(err, disk.ErrVersion) {
		return fmt.Errorf("%s: %w", what, err)
	}
	return disk.Corruptf("%s: %v", what, err)
}

// decode overwrites space, or allocates if that is too small.
func decode(space []entry.Entry, p block.Piece, m *block.Model) ([]entry.Entry, error) {
	if cap(space) < p.Count {
		space = make([]entry.Entry, 0, p.Count)
	}
	entries, err := block.Decode(space[:0], p.Data, m)
	return entries, checkCount(p, len(entries), err)
}

// decodePacked overwrites space.
func decodePacked(space entry.Packed, p block.Piece, m *block.Model) (entry.Packed, error) {
	packed, n, err := block.DecodePacked(space[:0], p.Stream, p.Data, m)
	return packed, checkCount(p, n, err)
}

// checkCount gives the error of a decoding that found n entries.
func checkCount(p block.Piece, n int, err error) error {
	if err == nil && n != p.Count {
		return fmt.Errorf("it has %d entries and claims %d", n, p.Count)
	}
	return err
}

// scanWidth is how many blocks of one stream are decoded at once.
const scanWidth = 8

// scan decodes blocks a few at a time, and visits them in the order given for
// as long as visit returns true.
func (v *state) scan(blocks []uint64, visit func(k uint64, entries []entry.Entry) bool) error {
	var spaces [scanWidth]*scratch
	for i := range min(len(blocks), scanWidth) {
		spaces[i] = getScratch()
		defer spaces[i].release()
	}
	var decoded [scanWidth][]entry.Entry
	for some := range slices.Chunk(blocks, scanWidth) {
		err := v.store.each(len(some), func(i int) (err error) {
			decoded[i], err = v.readInto(some[i], spaces[i])
			return err
		})
		if err != nil {
			return err
		}
		for i, k := range some {
			if !visit(k, decoded[i]) {
				return nil
			}
		}
	}
	return nil
}

// blockRange lists the blocks from first up to but excluding end.
func blockRange(first, end uint64) []uint64 {
	blocks := make([]uint64, end-first)
	for i := range blocks {
		blocks[i] = first + uint64(i)
	}
	return blocks
}
