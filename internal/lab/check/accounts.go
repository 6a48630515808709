package check

import "meridian.example/meridian/internal/base/entry"

// account is what a replay knows of one account.
type account struct {
	balance entry.Amount
	// unconfirmed is the part of balance that came from other outposts, and is not yet known to have been
	// final here. It wraps round harmlessly on huge turnover.
	unconfirmed entry.Amount
	// dated is the part of balance that waits for a release, or is on hold.
	dated        entry.Amount
	open, frozen bool
	// byOperator says that its freeze is not its bank's.
	byOperator bool
	watched    bool
	// managed says that it has been closed or limited.
	managed bool
	// bank is the place of its bank's tally, from 1, or 0 if that has yet to be looked up.
	bank uint16
}

const pageBits = 12

// accounts is a table in pages, which is faster than a map and stays small
// when account numbers are sparse.
type accounts [1 << (32 - pageBits)]*[1 << pageBits]account

func (t *accounts) at(a entry.Account) *account {
	page := &t[a>>pageBits]
	if *page == nil {
		*page = new([1 << pageBits]account)
	}
	return &(*page)[a&(1<<pageBits-1)]
}

func (t *accounts) total() entry.Amount {
	var sum entry.Amount
	for _, page := range t {
		if page != nil {
			for i := range page {
				sum += page[i].balance
			}
		}
	}
	return sum
}

// each visits the accounts from first to last, but for some that no entry has named.
func (t *accounts) each(first, last entry.Account, visit func(entry.Account, *account)) {
	for p := first >> pageBits; p <= last>>pageBits; p++ {
		for i := 0; t[p] != nil && i < len(t[p]); i++ {
			if id := p<<pageBits | entry.Account(i); first <= id && id <= last {
				visit(id, &t[p][i])
			}
		}
	}
}
