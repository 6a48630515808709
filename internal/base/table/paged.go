package table

import (
	"iter"
	"math"
	"math/bits"
	"slices"
	"sync/atomic"

	"meridian.example/meridian/internal/base/entry"
)

// PageNumbers is how many account numbers share a page of a Paged. More would make it slower to add a row, and
// fewer would take more memory for scattered numbers.
const PageNumbers = 512

// The directory has two levels, so that it never moves.
const (
	bookPages = 256
	books     = (entry.MaxAccountNumber + 1) / PageNumbers / bookPages
)

// Paged holds a T for some of one outpost's account numbers, in order. It takes next to nothing for the numbers that it lacks,
// so it suits sums that only some accounts have, for some of the time. The zero Paged is empty.
//
// Several goroutines may use it at once, as long as no page is changed beside any other use of that page.
type Paged[T any] struct {
	books [books]atomic.Pointer[book[T]]
	// frozen shares the pages that are older than epoch, until it is closed.
	frozen atomic.Pointer[Paged[T]]
	epoch  uint32
}

type book[T any] [bookPages]*numberPage[T]

type numberPage[T any] struct {
	held [PageNumbers / 64]uint64
	// before counts the rows before each word of held.
	before [PageNumbers / 64]uint16
	rows   []T
	// lowest is at or below the rank of every row.
	lowest int64
	epoch  uint32
}

// place says where a number's row is, or would be.
func (p *numberPage[T]) place(n uint32) (at int, found bool) {
	word, bit := n%PageNumbers/64, uint64(1)<<(n%64)
	return int(p.before[word]) + bits.OnesCount64(p.held[word]&(bit-1)), p.held[word]&bit != 0
}

// flip adds or removes a number, which adds more to the count of rows.
func (p *numberPage[T]) flip(n uint32, more int) {
	word := n % PageNumbers / 64
	p.held[word] ^= 1 << (n % 64)
	for later := word + 1; later < PageNumbers/64; later++ {
		p.before[later] += uint16(more)
	}
}

func (t *Paged[T]) page(n uint32) *numberPage[T] {
	if b := t.books[n/PageNumbers/bookPages%books].Load(); b != nil {
		return b[n/PageNumbers%bookPages]
	}
	return nil
}

func (t *Paged[T]) setPage(n uint32, p *numberPage[T]) {
	b := &t.books[n/PageNumbers/bookPages%books]
	if b.Load() == nil {
		b.CompareAndSwap(nil, new(book[T]))
	}
	b.Load()[n/PageNumbers%bookPages] = p
}

// Get gives a number's row, or the zero row.
func (t *Paged[T]) Get(n uint32) (row T, found bool) {
	if p := t.page(n); p != nil {
		if at, found := p.place(n); found {
			return p.rows[at], true
		}
	}
	return row, false
}

// When says whether a change belongs before or after the last Freeze.
type When bool

const (
	// Now is for an ordinary change, which frozen values don't show.
	Now When = false
	// Belated is for a change that they must show too. It must come before they are read, and before any ordinary change nearby.
	Belated When = true
)

// editPage gives a number's page to change.
func (t *Paged[T]) editPage(n uint32, when When) *numberPage[T] {
	p, frozen := t.page(n), t.frozen.Load()
	switch {
	case p == nil:
		p = &numberPage[T]{lowest: math.MaxInt64, epoch: t.epoch}
		if when == Belated && frozen != nil {
			p.epoch--
			frozen.setPage(n, p)
		}
	case frozen != nil && p.epoch != t.epoch && when == Now:
		p = new(*p)
		p.rows, p.epoch = slices.Clone(p.rows), t.epoch
	default:
		return p
	}
	t.setPage(n, p)
	return p
}

// Set adds or replaces a number's row. A search can pass over the pages whose rows all rank too high.
func (t *Paged[T]) Set(n uint32, row T, rank int64, when When) {
	p := t.editPage(n, when)
	at, found := p.place(n)
	if p.lowest = min(p.lowest, rank); found {
		p.rows[at] = row
		return
	}
	if len(p.rows) == cap(p.rows) { // append would leave up to half of a page unused
		p.rows = append(slices.Grow([]T(nil), min(len(p.rows)+len(p.rows)/4+2, PageNumbers)), p.rows...)
	}
	p.rows = slices.Insert(p.rows, at, row)
	p.flip(n, 1)
}

// Delete removes a number's row, if it has one.
func (t *Paged[T]) Delete(n uint32, when When) {
	if _, found := t.Get(n); found {
		p := t.editPage(n, when)
		at, _ := p.place(n)
		p.rows = slices.Delete(p.rows, at, at+1)
		p.flip(n, -1)
	}
}

// Clear removes every row.
func (t *Paged[T]) Clear() {
	for i := range t.books {
		if t.books[i].Load() != nil {
			t.books[i].Store(nil)
		}
	}
}

// pages goes through the pages in order, with the first number of each.
func (t *Paged[T]) pages(yield func(uint32, *numberPage[T]) bool) {
	for i := range t.books {
		b := t.books[i].Load()
		for k := 0; b != nil && k < bookPages; k++ {
			if b[k] != nil && !yield(uint32(i*bookPages+k)*PageNumbers, b[k]) {
				return
			}
		}
	}
}

// UpTo goes through the rows in order. It leaves out some of those that rank above rank, and no others. The caller
// may set or delete the row that it has been given.
func (t *Paged[T]) UpTo(rank int64) iter.Seq2[uint32, T] {
	return func(yield func(uint32, T) bool) {
		var rows []T
		for first, p := range t.pages {
			if p.lowest > rank {
				continue
			}
			held, at := p.held, 0
			rows = append(rows[:0], p.rows...)
			for i := range Bits(held[:]).All {
				if !yield(first+uint32(i), rows[at]) {
					return
				}
				at++
			}
		}
	}
}

// All is UpTo for every rank.
func (t *Paged[T]) All() iter.Seq2[uint32, T] { return t.UpTo(math.MaxInt64) }

// Filtered is some pages of a Paged, without some of their rows.
type Filtered[T any] struct {
	firsts []uint32
	pages  []*numberPage[T]
	// Lowest is at or below the rank of every row that is left in the share. It is math.MaxInt64 if there is none.
	Lowest int64
}

// Filter works out what is left of the rows that UpTo would give, and changes nothing. keep gives a row's rank, and whether to keep it.
// The pages are dealt out into so many shares, and the call looks at one of those.
func (t *Paged[T]) Filter(rank int64, share, shares int, keep func(n uint32, row T) (rank int64, kept bool)) Filtered[T] {
	f := Filtered[T]{Lowest: math.MaxInt64}
	var rows []T
	for first, p := range t.pages {
		if int(first/PageNumbers)%shares != share {
			continue
		}
		if p.lowest > rank {
			f.Lowest = min(f.Lowest, p.lowest)
			continue
		}
		left, at := *p, 0
		left.lowest, rows = math.MaxInt64, rows[:0]
		for i := range Bits(p.held[:]).All {
			if rank, kept := keep(first+uint32(i), p.rows[at]); kept {
				left.lowest, rows = min(left.lowest, rank), append(rows, p.rows[at])
			} else {
				left.flip(uint32(i), -1)
			}
			at++
		}
		var replacement *numberPage[T]
		if len(rows) > 0 {
			if replacement = new(left); len(rows) < len(p.rows) {
				replacement.rows = slices.Clone(rows)
			}
		}
		f.firsts, f.pages, f.Lowest = append(f.firsts, first), append(f.pages, replacement), min(f.Lowest, left.lowest)
	}
	return f
}

// Adopt gives effect to a Filter, in a time that follows its pages and not its rows. No row may have changed since.
func (t *Paged[T]) Adopt(f Filtered[T]) {
	for i, first := range f.firsts {
		t.setPage(first, f.pages[i])
	}
}

// Freeze gives the rows as they are now, to be read beside anything until Thaw. It copies no rows, and takes the place of any earlier Freeze.
func (t *Paged[T]) Freeze() *Paged[T] {
	frozen := new(Paged[T])
	for i := range t.books {
		if b := t.books[i].Load(); b != nil {
			frozen.books[i].Store(new(*b))
		}
	}
	t.epoch++
	t.frozen.Store(frozen)
	return frozen
}

// Thaw says that some frozen rows will not be read again. It may run beside anything.
func (t *Paged[T]) Thaw(frozen *Paged[T]) { t.frozen.CompareAndSwap(frozen, nil) }
