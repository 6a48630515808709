package detaillog

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/storage/pagelog"
)

// Source names records whose keys count alike: those of one stream's incarnation, for one outpost's accounts.
type Source struct {
	Stream, To  entry.Outpost
	Incarnation entry.Incarnation
}

func (s Source) append(dst []byte) []byte {
	return wire.Uint(wire.Uint(wire.Uint(dst, s.Stream), s.To), s.Incarnation)
}

func readSource(r *wire.Reader) Source {
	return Source{entry.Outpost(r.Below(entry.MaxOutposts)), entry.Outpost(r.Below(entry.MaxOutposts)), entry.Incarnation(r.Uint())}
}

// A page begins with the sum of the pages before it, its level and its source. At level 0 records follow, and otherwise pointers to the level below.
const (
	sumBytes  = 8
	headBytes = sumBytes + 1 + 2 + 10
	bodyBytes = pagelog.Capacity - headBytes
	// fanOut is how many pointers always fit a page. Four levels of them reach a terabyte.
	fanOut = 128
	// mostLevels is more than any disk needs.
	mostLevels = 10
	// mostShelves is how many one source may have. A backlog's parcels, those that are sent again and the live ones each keep to their own.
	mostShelves = 4
)

// bounds are the lowest and the highest of some keys.
type bounds struct{ low, high uint64 }

func (b bounds) with(other bounds) bounds {
	return bounds{min(b.low, other.low), max(b.high, other.high)}
}

func (b bounds) meets(other bounds) bool { return b.low <= other.high && other.low <= b.high }

// pointer leads to a page, and bounds the keys under it.
type pointer struct {
	page int64
	bounds
}

func appendPointers(dst []byte, pointers []pointer) []byte {
	dst = wire.Uint(dst, len(pointers))
	for _, p := range pointers {
		dst = wire.Uint(wire.Uint(wire.Uint(dst, uint64(p.page)), p.low), p.high-p.low)
	}
	return dst
}

// readPointers fails unless they all lead to pages before end.
func readPointers(r *wire.Reader, end int64) []pointer {
	pointers := make([]pointer, r.Below(fanOut+1))
	for i := range pointers {
		p := &pointers[i]
		p.page, p.low = int64(r.Below(uint64(end))), r.Uint()
		p.high = p.low + r.Uint()
	}
	return pointers
}

// shelf is a tree of pages that grows at one end. It finds keys in any order, but only if they rise does a search read just one page of each level.
type shelf struct {
	// levels has the pointers that are in no page yet, from the lowest level. Each list is only ever appended to or replaced.
	levels [][]pointer
	// tail is the next page so far, and bounds are its keys'. It is never empty. last is the latest key.
	tail Encoder
	bounds
	last uint64
}

func (s *shelf) add(r *Record) {
	key := bounds{r.Key, r.Key}
	if s.tail.Len() == 0 {
		s.bounds = key
	}
	s.tail.Add(r)
	s.bounds, s.last = s.with(key), r.Key
}

// shelved is all that the log has of one source.
type shelved struct {
	Source
	shelves []*shelf
}

// shelfFor chooses the shelf, perhaps the next one, on which keys from first on belong: the one that ends closest before them.
func (s *shelved) shelfFor(first uint64) int {
	best, lowest := len(s.shelves), 0
	for i, sh := range s.shelves {
		if sh.last < first && (best == len(s.shelves) || sh.last > s.shelves[best].last) {
			best = i
		}
		if sh.last < s.shelves[lowest].last {
			lowest = i
		}
	}
	if best == mostShelves {
		return lowest
	}
	return best
}
