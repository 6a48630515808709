package streamstore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
)

// ErrNotHeld is the error of asking a view for entries beyond its count.
var ErrNotHeld = errors.New("entry is not held")

// View is every stream at one moment. It is safe for concurrent use, and stays
// valid until the store is closed.
type View struct {
	streams []*state
	caller  Caller // or nil
}

// Caller is whom a search works for.
type Caller interface {
	// Err ends the search with an error, once nobody waits for it.
	Err() error
	// Parallel must call run(n, f), or do as much with a function that calls f. So it sees the work that other threads do.
	Parallel(run func(n int, f func(i int)), n int, f func(i int))
}

// For gives the same view, whose searches for an account's entries work for c.
func (v *View) For(c Caller) *View { return &View{v.streams, c} }

// Parallel does n reads, side by side if threads are free, and lets the view's caller see that work.
func (v *View) Parallel(n int, read func(i int)) {
	if run := v.streams[0].store.parallel; v.caller != nil {
		v.caller.Parallel(run, n, read)
	} else {
		run(n, read)
	}
}

// View gives the streams as they are now.
func (s *Store) View() *View {
	s.replacing.Lock()
	defer s.replacing.Unlock()
	v := &View{streams: make([]*state, len(s.streams))}
	for i, st := range s.streams {
		v.streams[i] = st.now.Load()
	}
	return v
}

// Extend gives the same view, but with one stream as it is now.
func (v *View) Extend(s entry.Outpost) *View {
	next := &View{slices.Clone(v.streams), v.caller}
	next.streams[s] = v.streams[s].now.Load()
	return next
}

// Streams is how many streams there are.
func (v *View) Streams() int { return len(v.streams) }

// Count is how many entries of a stream are held without a gap.
func (v *View) Count(s entry.Outpost) entry.Number { return v.streams[s].count }

// LastStamp is the stamp of entry Count, or 0 for an empty stream.
func (v *View) LastStamp(s entry.Outpost) entry.Stamp { return v.streams[s].last }

// Ahead gives the ranges that are parked beyond Count, merged and in order. If an Offer ran
// out of budget, the first range follows Count without a gap.
func (v *View) Ahead(s entry.Outpost) (ranges []entry.Range) {
	st := v.streams[s]
	for r := range st.ahead() {
		if n := len(ranges); n > 0 && r.First <= ranges[n-1].Last+1 {
			ranges[n-1].Last = max(ranges[n-1].Last, r.Last)
		} else if r.Last > st.count {
			ranges = append(ranges, entry.Range{First: max(r.First, st.count+1), Last: r.Last})
		}
	}
	return ranges
}

// Get gives entry n if it is held or early.
func (v *View) Get(s entry.Outpost, n entry.Number) (_ entry.Entry, found bool, err error) {
	st := v.streams[s]
	space := getScratch()
	defer space.release()
	var entries []entry.Entry
	var first entry.Number
	if i, j := overlapping(st.parked[early], entry.Range{First: n, Last: n}); n > 0 && n <= st.count {
		e, err := st.one(n, space)
		return e, err == nil, err
	} else if i < j {
		first = st.parked[early][i].First
		entries, _, err = st.earlyEntries(st.parked[early][i], space)
	}
	if err != nil || entries == nil {
		return entry.Entry{}, false, err
	}
	return entries[n-first], true, nil
}

func (v *state) mustHold(n entry.Number) error {
	if n == 0 || n > v.count {
		return fmt.Errorf("%w: stream %d has %d entries, not number %d", ErrNotHeld, v.id, v.count, n)
	}
	return nil
}

// Read gives the entries from first to the end of its block or to Count, and
// none if first is beyond Count. They are read-only, and may be kept.
func (v *View) Read(s entry.Outpost, first entry.Number) ([]entry.Entry, error) {
	st := v.streams[s]
	if first > st.count {
		return nil, nil
	} else if err := st.mustHold(first); err != nil {
		return nil, err
	}
	entries, err := st.entries(block.Of(first))
	if err != nil {
		return nil, err
	}
	return entries[(first-1)%block.Size:], nil
}

// ReadBlock gives whole block k, decoded into space unless it is in memory. Unlike
// Read, it leaves the cache as it is. The entries are read-only.
func (v *View) ReadBlock(s entry.Outpost, k uint64, space []entry.Entry) ([]entry.Entry, error) {
	st := v.streams[s]
	if err := st.mustHold(lastOf(k)); err != nil {
		return nil, err
	}
	entries, _, err := st.read(k, space)
	return entries, err
}

// PackedBlock is ReadBlock for the packed form. It overwrites space.
func (v *View) PackedBlock(s entry.Outpost, k uint64, space entry.Packed) (entry.Packed, error) {
	st := v.streams[s]
	if err := st.mustHold(lastOf(k)); err != nil {
		return nil, err
	}
	return st.readPacked(k, space)
}

// Scan visits the held entries numbered r, in order and a block at a time. It
// leaves the cache as it is. The entries are read-only, and good only during the visit.
func (v *View) Scan(s entry.Outpost, r entry.Range, visit func([]entry.Entry)) error {
	st := v.streams[s]
	if r.First > r.Last {
		return nil
	}
	if err := cmp.Or(st.mustHold(r.First), st.mustHold(r.Last)); err != nil {
		return err
	}
	return st.scan(blockRange(block.Of(r.First), block.Of(r.Last)+1), func(k uint64, entries []entry.Entry) bool {
		visit(part(entries, firstOf(k), intersect(r, entry.Range{First: firstOf(k), Last: lastOf(k)})))
		return true
	})
}

// Chain is a stream's chained hash after entry n. It is zero for n = 0.
func (v *View) Chain(s entry.Outpost, n entry.Number) ([16]byte, error) {
	st := v.streams[s]
	if n > st.count {
		return chain{}, st.mustHold(n)
	}
	return st.chainAt(n)
}

// Piece gives the entries from first to last, clipped to first's block and to Count. A whole
// block comes in its stored encoding, which may need a model. It comes plain if plain is set,
// or if it has not been encoded yet. The data belongs to the caller.
//
// If first lies in Ahead, Piece gives the parked piece that has that entry, so that it can be
// relayed. That piece is neither clipped nor verified, and is sure to be plain only if plain
// is set and the entry is early.
func (v *View) Piece(s entry.Outpost, first, last entry.Number, plain bool) (block.Piece, error) {
	return v.streams[s].piece(first, last, plain, new([]byte))
}

// AppendPiece appends the encoding of a Piece that need not be plain, and gives its last entry.
// It allocates nothing for a sealed block, which a link may read many times.
func (v *View) AppendPiece(dst []byte, s entry.Outpost, first, last entry.Number) ([]byte, entry.Number, error) {
	space := getScratch()
	defer space.release()
	p, err := v.streams[s].piece(first, last, false, &space.bytes)
	return p.Append(dst), p.Last(), err
}

// piece is View.Piece, with the data in *buf if it comes from disk.
func (v *state) piece(first, last entry.Number, plain bool, buf *[]byte) (block.Piece, error) {
	if first > v.count {
		kinds := []int{unseen, early}
		if plain {
			slices.Reverse(kinds)
		}
		for _, kind := range kinds {
			if i, j := overlapping(v.parked[kind], entry.Range{First: first, Last: first}); i < j {
				return v.parkedPiece(v.parked[kind][i], buf)
			}
		}
	}
	if err := v.mustHold(first); err != nil {
		return block.Piece{}, err
	} else if last < first {
		return block.Piece{}, fmt.Errorf("%w: the range %d to %d is empty", ErrNotHeld, first, last)
	}
	k := block.Of(first)
	r := entry.Range{First: first, Last: min(last, lastOf(k), v.count)}
	count := int(r.Last - r.First + 1)
	if count == block.Size && !plain {
		p, err := v.coded(k, buf)
		if v.unsealed(k) != nil {
			p.Data = slices.Clone(p.Data)
		}
		if err != nil || p.Data != nil {
			return p, err
		}
	}
	entries, err := v.entries(k)
	if err != nil {
		return block.Piece{}, err
	}
	c, err := v.chainAt(r.Last)
	data := v.formats.of(k).Encode(nil, part(entries, firstOf(k), r), nil)
	return block.Piece{Stream: v.id, First: first, Count: count, Chain: c, Data: data}, err
}

// Bytes is the size of the view's segments, and of the pieces parked in it.
func (v *View) Bytes() (total int64) {
	for _, st := range v.streams {
		for _, seg := range st.sealed.segments {
			total += seg.size
		}
		for _, list := range st.parked {
			for i := range list {
				total += list[i].span.Size
			}
		}
	}
	return total
}
