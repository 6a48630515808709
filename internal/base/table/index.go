package table

import (
	"math/bits"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/warm"
)

const (
	pageSize = 64
	// The budget is a page for each account. sparePages lets dense numbers come in any order, or begin at a high number.
	sparePages = 1 << 17
	// RegionSize is how many numbers HasNear answers for.
	RegionSize = 64 * pageSize
)

// index gives each account its row.
type index struct {
	bands  []band                    // by account / bandSize
	pages  [entry.MaxOutposts][]page // by account number / pageSize
	paged  int                       // the length of all those lists
	lists  List[[]int32]
	sparse map[entry.Account]int32 // the accounts whose pages were over the budget
	// sparseRegions has a bit for each region that has any of those, in words of 64.
	sparseRegions map[entry.Account]uint64
}

// bandSize makes the bands of 20 million dense accounts fit in a few cache lines.
const bandSize = 1 << 19

// band addresses rows by number. The count accounts from first on were added in order, with no gap and nothing between them.
// They are in the pages too, which find any other account.
type band struct {
	first entry.Account
	count uint32
	row   int32
}

// page has the rows of 64 account numbers, in order of number. Accounts are mostly added in that order, so their rows
// follow each other from first. The index of millions then fits in the processor's cache. Otherwise the rows are listed.
type page struct {
	held  uint64 // a bit for each number
	first int32
	list  int32 // in lists, from 1
}

// rank counts the page's accounts below a.
func (p *page) rank(a entry.Account) int { return bits.OnesCount64(p.held & (1<<(a%pageSize) - 1)) }

func (x *index) find(a entry.Account) (row int, found bool) {
	if row = x.Dense(a); row >= 0 {
		return row, true
	}
	return x.search(a)
}

// Dense is a look-up that the compiler inlines, for the accounts whose rows are addressed by number. It gives -1 for any other.
func (x *index) Dense(a entry.Account) (row int) {
	if n := int(a / bandSize); n < len(x.bands) {
		if b := &x.bands[n]; uint32(a-b.first) < b.count {
			return int(b.row) + int(a-b.first)
		}
	}
	return -1
}

func (x *index) search(a entry.Account) (row int, found bool) {
	if pages, n := x.pages[a.Home()], a.Number()/pageSize; int(n) < len(pages) && pages[n].held&(1<<(a%pageSize)) != 0 {
		p := &pages[n]
		if p.list == 0 {
			return int(p.first) + p.rank(a), true
		}
		return int((*x.lists.At(int(p.list - 1)))[p.rank(a)]), true
	}
	listed, found := x.sparse[a]
	return int(listed), found
}

// Has reports whether the account is there. It reads less memory than a look-up.
func (x *index) Has(a entry.Account) bool {
	if x.Dense(a) >= 0 {
		return true
	}
	if pages, n := x.pages[a.Home()], a.Number()/pageSize; int(n) < len(pages) && pages[n].held&(1<<(a%pageSize)) != 0 {
		return true
	}
	_, found := x.sparse[a]
	return found
}

// HasNear reports whether any account is there whose number, divided by RegionSize, is the same as a's.
func (x *index) HasNear(a entry.Account) bool {
	pages, first := x.pages[a.Home()], int(a.Number()/RegionSize)*(RegionSize/pageSize)
	pages = pages[min(first, len(pages)):min(first+RegionSize/pageSize, len(pages))]
	return x.sparseRegions[a/RegionSize/64]>>(a/RegionSize%64)&1 != 0 || slices.ContainsFunc(pages, func(p page) bool { return p.held != 0 })
}

func (x *index) add(a entry.Account, row int32) {
	if longer := int(a/bandSize) + 1 - len(x.bands); longer > 0 {
		x.bands = append(x.bands, make([]band, longer)...)
	}
	if b := &x.bands[a/bandSize]; b.count == 0 {
		*b = band{a, 1, row}
	} else if a == b.first+entry.Account(b.count) && row == b.row+int32(b.count) {
		b.count++
	}
	pages, n := &x.pages[a.Home()], int(a.Number()/pageSize)
	if longer := n + 1 - len(*pages); longer > 0 && x.paged+longer > sparePages+int(row) {
		if x.sparse == nil {
			x.sparse, x.sparseRegions = map[entry.Account]int32{}, map[entry.Account]uint64{}
		}
		x.sparse[a] = row
		x.sparseRegions[a/RegionSize/64] |= 1 << (a / RegionSize % 64)
		return
	} else if longer > 0 {
		*pages, x.paged = append(*pages, make([]page, longer)...), x.paged+longer
	}
	p := &(*pages)[n]
	rank, count := p.rank(a), bits.OnesCount64(p.held)
	if p.held |= 1 << (a % pageSize); count == 0 {
		p.first = row
	}
	if p.list == 0 && rank == count && row == p.first+int32(count) {
		return
	}
	if p.list == 0 {
		rows := make([]int32, count, count+1)
		for i := range rows {
			rows[i] = p.first + int32(i)
		}
		x.lists.Extend(x.lists.Len() + 1)
		p.list, *x.lists.At(x.lists.Len() - 1) = int32(x.lists.Len()), rows
	}
	rows := x.lists.At(int(p.list - 1))
	*rows = slices.Insert(*rows, rank, row)
}

// WarmIndex starts to fetch what a look-up of the account reads before its value.
func (x *index) WarmIndex(a entry.Account) {
	if pages, n := x.pages[a.Home()], a.Number()/pageSize; int(n) < len(pages) && x.Dense(a) < 0 {
		warm.At(&pages[n])
	}
}
