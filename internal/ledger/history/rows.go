package history

import (
	"meridian.example/meridian/internal/base/entry"
)

// rowIndex gives accounts rows, as far as a budget allows.
//
// Accounts are mostly numbered densely, so a page of 64 account numbers gets 64 rows in a row.
// The index then stays in the first-level cache, where one with a slot for each account misses as
// often as the rows do. A page that has been refused never gets rows later.
type rowIndex struct {
	// pages has the first row of each page, or 0. The first page of rows belongs to no account.
	pages [entry.MaxOutposts][]uint32
	// listed is the length of all those lists.
	listed int
	// owners has the first account of each 64 rows.
	owners []entry.Account
	// closed means that no more pages get rows.
	closed bool
}

const (
	pageRows = 64
	// mostRows take 8 MiB. More would miss the cache at most entries, which sorting does not (journal/accounts.md).
	mostRows = 1 << 18
	// maxListed is as many pages as one outpost can have.
	maxListed = (entry.MaxAccountNumber + 1) / pageRows
)

// find gives the account's row, or 0.
func (x *rowIndex) find(a entry.Account) uint32 {
	if pages, page := x.pages[a.Home()], int(a.Number()/pageRows); page < len(pages) && pages[page] != 0 {
		return pages[page] + uint32(a%pageRows)
	}
	return 0
}

// grow gives rows to the page of an account that has none, and reports whether it could.
func (x *rowIndex) grow(a entry.Account) bool {
	pages, page := &x.pages[a.Home()], int(a.Number()/pageRows)
	longer := max(page+1-len(*pages), 0)
	if x.listed+longer > maxListed {
		return false
	}
	if len(x.owners) == 0 {
		x.owners = append(x.owners, 0)
	}
	*pages, x.listed = append(*pages, make([]uint32, longer)...), x.listed+longer
	(*pages)[page], x.owners = uint32(x.rows()), append(x.owners, a-a%pageRows)
	x.closed = x.rows() >= mostRows
	return true
}

func (x *rowIndex) rows() int { return len(x.owners) * pageRows }

func (x *rowIndex) owner(row int) entry.Account {
	return x.owners[row/pageRows] + entry.Account(row%pageRows)
}
