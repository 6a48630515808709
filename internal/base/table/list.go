package table

import (
	"iter"
	"slices"
	"sync"
)

// chunkSize trades the memory of a small List against the size of a large one's directory.
const chunkSize = 1024

// List is a sequence that grows in chunks. Its values never move, so growing a large one neither stalls
// nor needs twice the memory (journal/growth.md). The zero List is empty.
type List[T any] struct {
	chunked[T]
	views []*view[T]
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
		c.chunks = append(c.chunks, new([chunkSize]T))
	}
}

// At gives a value to read.
func (c *chunked[T]) At(i int) *T { return &c.chunks[uint(i)/chunkSize][uint(i)%chunkSize] }

// Edit gives a value to change, until the next Freeze.
func (l *List[T]) Edit(i int) *T {
	if len(l.views) > 0 {
		l.preserve(i)
	}
	return l.At(i)
}

// spanSize is how many values a reader copies under the lock. With fewer, it would mostly wait for a busy writer.
const spanSize = 16 * chunkSize

// view is the values at one moment: the List's own, but for those that have been edited since.
type view[T any] struct {
	values chunked[T]
	next   int      // the first that is still to be read
	kept   []uint64 // a bit for each value that is in old
	old    chunked[oldValue[T]]
	latest []int32 // by span: its last in old, from 1
}

type oldValue[T any] struct {
	value           T
	index, previous int32
}

func (v *view[T]) ended() bool { return v.next >= v.values.len }

func (l *List[T]) preserve(i int) {
	if l.views[0].ended() {
		l.views = slices.DeleteFunc(l.views, (*view[T]).ended)
	}
	for _, v := range l.views {
		if i < v.next || i >= v.values.len || v.kept[i/64]&(1<<(i%64)) != 0 {
			continue
		}
		v.kept[i/64] |= 1 << (i % 64)
		v.old.Extend(v.old.len + 1)
		*v.old.At(v.old.len - 1) = oldValue[T]{*l.At(i), int32(i), v.latest[i/spanSize]}
		v.latest[i/spanSize] = int32(v.old.len)
	}
}

// Freeze gives the values as they are now, to go through once. It copies nothing: until the reader has
// passed a value, Edit keeps the old one. The reader takes lock for a moment now and then, and that
// must exclude Edit and Freeze.
func (l *List[T]) Freeze(lock sync.Locker) iter.Seq2[int, *T] {
	end := l.len
	v := &view[T]{values: l.chunked, kept: make([]uint64, end/64+1), latest: make([]int32, end/spanSize+1)}
	l.views = append(slices.DeleteFunc(l.views, (*view[T]).ended), v)
	return func(yield func(int, *T) bool) {
		defer func() {
			lock.Lock()
			defer lock.Unlock()
			*v = view[T]{}
		}()
		var span []T
		for first := 0; first < end; first += spanSize {
			lock.Lock()
			span = v.take(span[:0])
			lock.Unlock()
			for i := range span {
				if !yield(first+i, &span[i]) {
					return
				}
			}
		}
	}
}

// take copies the next span, as it was.
func (v *view[T]) take(dst []T) []T {
	first := v.next
	for ; !v.ended() && len(dst) < spanSize; v.next += chunkSize {
		dst = append(dst, v.values.chunks[v.next/chunkSize][:min(chunkSize, v.values.len-v.next)]...)
	}
	for k := v.latest[first/spanSize]; k != 0; {
		old := v.old.At(int(k - 1))
		dst[int(old.index)-first], k = old.value, old.previous
	}
	return dst
}
