package history

import (
	"iter"
	"math/bits"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/table"
)

// rowIndex gives each account a row, numbered from 0.
//
// Accounts are mostly numbered densely, so a page of 64 account numbers gets 64 rows in a row.
// The index then stays in the first-level cache, where one with a slot for each account misses as
// often as the rows do. Sparse numbers would leave most of those rows unused, so there is a budget
// for pages. The accounts of a page that is over the budget get single rows, through a table.
type rowIndex struct {
	// pages has the first row of each page, or 0 for a new page, or scattered. The first page of
	// rows belongs to no account.
	pages [entry.MaxOutposts][]uint32
	// listed is the length of all those lists.
	listed int
	// owners has the accounts of each 64 rows.
	owners []rowOwners
	single table.Table[uint32]
	// filling is the index in owners of the rows that single accounts are taking, or 0.
	filling int
	// inUse has a bit for each row that has been marked, and used counts those bits.
	inUse []uint64
	used  int
}

// rowOwners is a page's first account, or else a list of single accounts.
type rowOwners struct {
	first  entry.Account
	single []entry.Account
}

const (
	pageRows  = 64
	scattered = 1
	// The budget is spareRows, and rowsPerAccount for each account. spareRows allows for the openings
	// of one step, which count only after it.
	spareRows      = 400_000
	rowsPerAccount = 2
	// maxListed is as many pages as one outpost can have. It is fixed, so that a page which was left out never gets rows later.
	maxListed = (entry.MaxAccountNumber + 1) / pageRows
)

// row gives the account's row, and adds one if need be.
func (x *rowIndex) row(a entry.Account) uint32 {
	pages, page := &x.pages[a.Home()], int(a.Number()/pageRows)
	if longer := page + 1 - len(*pages); x.listed+longer > maxListed {
		return x.singleRow(a)
	} else if longer > 0 {
		*pages, x.listed = append(*pages, make([]uint32, longer)...), x.listed+longer
	}
	first := &(*pages)[page]
	if *first == 0 {
		if *first = scattered; x.rows() < spareRows+rowsPerAccount*x.used {
			*first = uint32(x.grow(rowOwners{first: a - a%pageRows}) * pageRows)
		}
	}
	if *first != scattered {
		return *first + uint32(a%pageRows)
	}
	return x.singleRow(a)
}

func (x *rowIndex) singleRow(a entry.Account) uint32 {
	row := x.single.At(a)
	if *row == 0 {
		if x.filling == 0 || len(x.owners[x.filling].single) == pageRows {
			x.filling = x.grow(rowOwners{})
		}
		owners := &x.owners[x.filling].single
		*row, *owners = uint32(x.filling*pageRows+len(*owners)), append(*owners, a)
	}
	return *row
}

// grow adds 64 rows, and gives their index in owners.
func (x *rowIndex) grow(owners rowOwners) int {
	if len(x.owners) == 0 {
		x.owners, x.inUse = make([]rowOwners, 1), make([]uint64, 1)
	}
	x.owners, x.inUse = append(x.owners, owners), append(x.inUse, 0)
	return len(x.owners) - 1
}

func (x *rowIndex) rows() int { return len(x.owners) * pageRows }

// mark notes that some of the rows from page*pageRows on are in use.
func (x *rowIndex) mark(page int, set uint64) {
	x.used += bits.OnesCount64(set &^ x.inUse[page])
	x.inUse[page] |= set
}

// each goes through the rows whose bits are set, with their accounts.
func (x *rowIndex) each(bitmap []uint64) iter.Seq2[int, entry.Account] {
	return func(yield func(int, entry.Account) bool) {
		for page, set := range bitmap {
			for owners := &x.owners[page]; set != 0; set &= set - 1 {
				i := bits.TrailingZeros64(set)
				account := owners.first + entry.Account(i)
				if owners.single != nil {
					account = owners.single[i]
				}
				if !yield(page*pageRows+i, account) {
					return
				}
			}
		}
	}
}
