package spill

import (
	"iter"
	"maps"
	"math"
	"math/bits"
	"slices"
	"unsafe"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/table"
)

// pageSize trades the cost of reading one row from the file against the list of pages, which stays in memory.
// That list takes a fifth of a byte for each of an outpost's accounts if their numbers are dense, and at most 12 MiB.
const (
	pageSize  = 512
	heldWords = pageSize / 64
)

// Row is a value whose bytes can go to a file, so it must have no pointers.
type Row interface {
	// Rank lets a search pass over the pages whose rows all rank too high.
	Rank() int64
}

// Table holds a T for each account in it. Its methods that only read may run beside each other. The zero Table is empty.
type Table[T Row] struct {
	// Store must be set before the first row, or else all rows stay in memory.
	Store *Store
	pages map[Page]*page
	len   int
}

// Page names some neighbouring accounts.
type Page uint32

// Len is the number of accounts.
func (t *Table[T]) Len() int { return t.len }

func wordsOf[T Row]() int {
	var row T
	return (int(unsafe.Sizeof(row)) + wordBytes - 1) / wordBytes
}

func rowAt[T Row](words []uint64, at int) *T {
	return (*T)(unsafe.Pointer(&words[at : at+wordsOf[T]()][0]))
}

// place says where an account's row is in its page, or would be.
func place[T Row](words []uint64, id entry.Account) (at int, found bool) {
	word, bit := id%pageSize/64, uint64(1)<<(id%64)
	before := table.Bits(words[:word]).Count() + bits.OnesCount64(words[word]&(bit-1))
	return heldWords + before*wordsOf[T](), words[word]&bit != 0
}

func rowsOf[T Row](n Page, words []uint64) iter.Seq2[entry.Account, T] {
	return func(yield func(entry.Account, T) bool) {
		at := heldWords
		for i := range table.Bits(words[:heldWords]).All {
			if !yield(entry.Account(n)*pageSize+entry.Account(i), *rowAt[T](words, at)) {
				return
			}
			at += wordsOf[T]()
		}
	}
}

// Get gives an account's row, or the zero row.
func (t *Table[T]) Get(id entry.Account) (row T, found bool) {
	p := t.pages[Page(id/pageSize)]
	if p == nil {
		return row, false
	}
	t.Store.mu.Lock()
	defer t.Store.mu.Unlock()
	t.Store.load(p)
	at, found := place[T](p.words, id)
	if found {
		row = *rowAt[T](p.words, at)
	}
	return row, found
}

// Set adds or replaces an account's row.
func (t *Table[T]) Set(id entry.Account, row T) {
	if t.pages == nil {
		if t.pages = map[Page]*page{}; t.Store == nil {
			t.Store = new(Store)
		}
	}
	s, p := t.Store, t.pages[Page(id/pageSize)]
	s.mu.Lock()
	defer s.mu.Unlock()
	if p == nil {
		p = &page{lowest: math.MaxInt64}
		t.pages[Page(id/pageSize)] = p
		s.hold(p, make([]uint64, heldWords, heldWords+wordsOf[T]()))
	}
	s.load(p)
	at, found := place[T](p.words, id)
	if size := wordsOf[T](); found {
		s.edit(p, 0)
	} else {
		s.edit(p, size)
		p.words = p.words[:len(p.words)+size]
		copy(p.words[at+size:], p.words[at:])
		p.words[id%pageSize/64] |= 1 << (id % 64)
		t.len++
	}
	*rowAt[T](p.words, at), p.lowest = row, min(p.lowest, row.Rank())
}

// Delete removes an account's row, if it has one.
func (t *Table[T]) Delete(id entry.Account) {
	p := t.pages[Page(id/pageSize)]
	if p == nil {
		return
	}
	t.Store.mu.Lock()
	defer t.Store.mu.Unlock()
	t.Store.load(p)
	if at, found := place[T](p.words, id); found {
		t.Store.edit(p, 0)
		p.words = slices.Delete(p.words, at, at+wordsOf[T]())
		p.words[id%pageSize/64] &^= 1 << (id % 64)
		t.len--
	}
}

// Clear removes every row. A table that is no longer needed must be cleared.
func (t *Table[T]) Clear() {
	if t.pages == nil {
		return
	}
	t.Store.mu.Lock()
	defer t.Store.mu.Unlock()
	for _, n := range t.PagesUpTo(math.MaxInt64) { // in order, since a simulation must do the same each time
		t.Store.outdate(t.pages[n])
		t.Store.hold(t.pages[n], nil)
	}
	t.pages, t.len = nil, 0
	t.Store.dropFile()
}

// PagesUpTo lists, in order, the pages that may have a row of that rank or a lower one.
func (t *Table[T]) PagesUpTo(rank int64) (some []Page) {
	for n, p := range t.pages {
		if p.lowest <= rank {
			some = append(some, n)
		}
	}
	slices.Sort(some)
	return some
}

// Lowest is at or below the rank of every row.
func (t *Table[T]) Lowest() int64 {
	lowest := int64(math.MaxInt64)
	for _, p := range t.pages {
		lowest = min(lowest, p.lowest)
	}
	return lowest
}

// copyOf gives a page's words for the caller to keep. A pass over a large table thus pushes no page out of memory.
func (t *Table[T]) copyOf(n Page) []uint64 {
	t.Store.mu.Lock()
	defer t.Store.mu.Unlock()
	p := t.pages[n]
	if p.words != nil {
		return slices.Clone(p.words)
	}
	return t.Store.read(p.contents)
}

// UpTo goes through the rows of that rank or a lower one, in order of account. The caller may Set those that it has been given.
func (t *Table[T]) UpTo(rank int64) iter.Seq2[entry.Account, T] {
	return func(yield func(entry.Account, T) bool) {
		for _, n := range t.PagesUpTo(rank) {
			for id, row := range rowsOf[T](n, t.copyOf(n)) {
				if row.Rank() <= rank && !yield(id, row) {
					return
				}
			}
		}
	}
}

// All is UpTo for every rank.
func (t *Table[T]) All() iter.Seq2[entry.Account, T] { return t.UpTo(math.MaxInt64) }

// Filter removes a page's rows, but for those that keep picks, which sees them in order.
// Several goroutines may filter different pages at once, while nothing else uses the table.
func (t *Table[T]) Filter(n Page, keep func(entry.Account, T) bool) {
	words, size := t.copyOf(n), wordsOf[T]()
	var held [heldWords]uint64
	end, lowest := heldWords, int64(math.MaxInt64)
	for id, row := range rowsOf[T](n, words) {
		if keep(id, row) {
			held[id%pageSize/64] |= 1 << (id % 64)
			*rowAt[T](words, end) = row
			end, lowest = end+size, min(lowest, row.Rank())
		}
	}
	s := t.Store
	s.mu.Lock()
	defer s.mu.Unlock()
	p := t.pages[n]
	if p.lowest = lowest; end == len(words) {
		return
	}
	t.len -= (len(words) - end) / size
	if s.outdate(p); end > heldWords {
		s.hold(p, slices.Concat(held[:], words[heldWords:end]))
	} else {
		s.hold(p, nil)
		delete(t.pages, n)
	}
}

// View is a table at one moment. It may be read beside anything, any number of times.
type View[T Row] struct {
	store *Store
	pages map[Page]contents
}

// Freeze gives the table as it is now. It copies no rows, and writes none.
func (t *Table[T]) Freeze() *View[T] {
	if t.pages == nil {
		return &View[T]{store: t.Store}
	}
	t.Store.mu.Lock()
	defer t.Store.mu.Unlock()
	t.Store.views++
	v := &View[T]{t.Store, make(map[Page]contents, len(t.pages))}
	for n, p := range t.pages {
		if p.length != 0 {
			v.pages[n], p.extentViewed = contents{extent: p.extent}, true
		} else {
			v.pages[n], p.viewed = p.contents, true
		}
	}
	return v
}

// All goes through the rows in order of account. The caller must then check Err.
func (v *View[T]) All(yield func(entry.Account, T) bool) {
	for _, n := range slices.Sorted(maps.Keys(v.pages)) {
		v.store.mu.Lock()
		words := v.store.read(v.pages[n])
		v.store.mu.Unlock()
		for id, row := range rowsOf[T](n, words) {
			if !yield(id, row) {
				return
			}
		}
	}
}

// Err is that of the store.
func (v *View[T]) Err() error { return v.store.Err() }

// Close lets the file's space be used again. It must be called once, after the last All.
func (v *View[T]) Close() {
	if v.pages != nil {
		v.store.endView()
	}
}
