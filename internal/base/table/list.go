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
	chunks []*[chunkSize]T
	len    int
	views  []*view[T]
}

// Len is the number of values.
func (l *List[T]) Len() int { return l.len }

// Extend adds zero values until there are n.
func (l *List[T]) Extend(n int) {
	for l.len = max(l.len, n); len(l.chunks)*chunkSize < l.len; {
		l.chunks = append(l.chunks, new([chunkSize]T))
	}
}

// At gives a value to read.
func (l *List[T]) At(i int) *T { return &l.chunks[uint(i)/chunkSize][uint(i)%chunkSize] }

// Edit gives a value to change, until the next Freeze.
func (l *List[T]) Edit(i int) *T {
	if len(l.views) > 0 {
		l.preserve(i)
	}
	return l.At(i)
}

// view is the values at one moment: the List's own, but for those that have been edited since.
type view[T any] struct {
	chunks []*[chunkSize]T
	// The values from next up to end are still to be read.
	next, end int
	edits     []*edits[T] // by chunk
}

// edits has the old values of one chunk.
type edits[T any] struct {
	kept   [chunkSize / 64]uint64
	places []uint16
	values []T
}

func (l *List[T]) preserve(i int) {
	l.views = slices.DeleteFunc(l.views, func(v *view[T]) bool { return v.next >= v.end })
	for _, v := range l.views {
		if i < v.next || i >= v.end {
			continue
		}
		if v.edits[i/chunkSize] == nil {
			v.edits[i/chunkSize] = new(edits[T])
		}
		if e, place := v.edits[i/chunkSize], i%chunkSize; e.kept[place/64]&(1<<(place%64)) == 0 {
			e.kept[place/64] |= 1 << (place % 64)
			e.places, e.values = append(e.places, uint16(place)), append(e.values, *l.At(i))
		}
	}
}

// Freeze gives the values as they are now, to go through once. It copies nothing: until the reader has
// passed a value, Edit keeps the old one. The reader takes lock for a moment at each chunk, and that
// must exclude Edit and Freeze.
func (l *List[T]) Freeze(lock sync.Locker) iter.Seq2[int, *T] {
	v := &view[T]{chunks: l.chunks, end: l.len, edits: make([]*edits[T], len(l.chunks))}
	if v.end > 0 {
		l.views = append(l.views, v)
	}
	return func(yield func(int, *T) bool) {
		var chunk []T
		for first := 0; first < v.end; first += chunkSize {
			lock.Lock()
			chunk = v.take(chunk[:0])
			lock.Unlock()
			for i := range chunk {
				if !yield(first+i, &chunk[i]) {
					lock.Lock()
					v.next = v.end
					lock.Unlock()
					return
				}
			}
		}
	}
}

// take copies the next chunk, as it was.
func (v *view[T]) take(dst []T) []T {
	k := v.next / chunkSize
	dst = append(dst, v.chunks[k][:min(chunkSize, v.end-v.next)]...)
	if e := v.edits[k]; e != nil {
		for i, place := range e.places {
			dst[place] = e.values[i]
		}
	}
	v.next, v.edits[k] = v.next+chunkSize, nil
	return dst
}
