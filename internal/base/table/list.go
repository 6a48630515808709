package table

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"meridian.example/meridian/internal/base/warm"
)

// chunkSize trades the memory of a small List against the size of a large one's directory.
const chunkSize = 1024

// Once a List has largeChunks, it takes slabChunks more at a time, which is enough to fill huge pages.
const largeChunks, slabChunks = 1024, 256

// List is a sequence that grows in chunks. Its values never move, so growing a large one neither stalls
// nor needs twice the memory (journal/growth.md). The zero List is empty.
type List[T any] struct {
	chunked[T]
	views []*view[T]
	// reading counts the views whose readers have not ended.
	reading *atomic.Int32
}

type chunked[T any] struct {
	chunks []*[chunkSize]T
	len    int
}

// Len is the number of values.
func (c *chunked[T]) Len() int { return c.len }

// Extend adds zero values until there are n.
func (c *chunked[T]) Extend(n int) {
	for c.len = max(c.len, n); len(c.chunks)*chunkSize < c.len; {
		if len(c.chunks) < largeChunks {
			c.chunks = append(c.chunks, new([chunkSize]T))
			continue
		}
		slab := make([][chunkSize]T, slabChunks)
		warm.InHugePages(slab)
		for i := range slab {
			c.chunks = append(c.chunks, &slab[i])
		}
	}
}

// At gives a value to read.
func (c *chunked[T]) At(i int) *T {
	chunk := c.chunks[uint(i)/chunkSize]
	if chunk == nil { // never, but the compiler's own check would read the chunk's first byte, and so miss the cache once more
		return nil
	}
	return &chunk[uint(i)%chunkSize]
}

// Edit gives a value to change, until the next Freeze. Several goroutines may edit different values at once.
func (l *List[T]) Edit(i int) *T {
	if l.Frozen() {
		l.Preserve(i, Now)
	}
	return l.At(i)
}

// Frozen reports whether values must be preserved before they change.
func (l *List[T]) Frozen() bool { return l.reading != nil && l.reading.Load() > 0 }

// spanSize is how many values a reader copies under the lock. With fewer, it would mostly wait for a busy writer.
const spanSize = 16 * chunkSize

// view is some values at one moment: the List's own, but for those that have been edited since.
type view[T any] struct {
	values chunked[T]
	wanted Bits
	next   atomic.Int64 // the first that is still to be read

	kept Bits // the values that are in old
	// These are by span.
	old   [][]oldValue[T]
	locks []sync.Mutex
}

type oldValue[T any] struct {
	value T
	index int
}

func (v *view[T]) ended() bool { return v.next.Load() == math.MaxInt64 }

// Preserve keeps a value that is about to change, for those who have frozen it.
func (l *List[T]) Preserve(i int, when When) {
	views := l.views
	if when == Belated {
		views = views[:len(views)-1]
	}
	for _, v := range views {
		if int(v.next.Load()) <= i && i < v.values.len && v.wanted.Has(i) && !v.kept.Has(i) {
			v.keep(oldValue[T]{*l.At(i), i})
		}
	}
}

func (v *view[T]) keep(old oldValue[T]) {
	span := old.index / spanSize
	v.locks[span].Lock()
	defer v.locks[span].Unlock()
	if int(v.next.Load()) <= old.index {
		v.kept.Set(old.index)
		v.old[span] = append(v.old[span], old)
	}
}

// Freeze gives the values as they are now, to go through once. It copies nothing: until the reader has
// passed a value, Edit keeps the old one. If values also change without an Edit since this call,
// lock must exclude that, and the reader takes it for a moment now and then. Otherwise it may be nil.
func (l *List[T]) Freeze(lock sync.Locker) iter.Seq2[int, *T] {
	all := NewBits(l.len)
	all.SetRange(0, l.len)
	return l.FreezeSome(lock, all)
}

// FreezeSome is Freeze for some of the values. It keeps wanted, to which a Belated change may add.
func (l *List[T]) FreezeSome(lock sync.Locker, wanted Bits) iter.Seq2[int, *T] {
	end := l.len
	v := &view[T]{values: l.chunked, wanted: wanted, kept: NewBits(end), old: make([][]oldValue[T], end/spanSize+1), locks: make([]sync.Mutex, end/spanSize+1)}
	l.views = append(slices.DeleteFunc(l.views, (*view[T]).ended), v)
	reading := cmp.Or(l.reading, new(atomic.Int32))
	l.reading = reading
	reading.Add(1)
	return func(yield func(int, *T) bool) {
		defer reading.Add(-1)
		defer v.next.Store(math.MaxInt64)
		span := make([]T, min(spanSize, end))
		for first := 0; first < end; first += spanSize {
			some := wanted[first/64 : min((first+spanSize)/64, len(wanted))]
			v.take(lock, first, span, some)
			for i := range some.All {
				if !yield(first+i, &span[i]) {
					return
				}
			}
		}
	}
}

// take copies some values of the next span, as they were.
func (v *view[T]) take(lock sync.Locker, first int, span []T, some Bits) {
	if lock != nil {
		lock.Lock()
		defer lock.Unlock()
	}
	v.locks[first/spanSize].Lock()
	defer v.locks[first/spanSize].Unlock()
	for i := range some.All {
		if !v.kept.Has(first + i) { // or it may be changing
			span[i] = *v.values.At(first + i)
		}
	}
	for _, old := range v.old[first/spanSize] {
		span[old.index-first] = old.value
	}
	v.old[first/spanSize] = nil
	v.next.Store(int64(first + spanSize))
}
