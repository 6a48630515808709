package history

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
)

// Up to format 4, a stored set of balances is one page with every account. From format 5 on it is a head,
// many pages and an index of them, so that neither writing it nor finding an account takes memory by the accounts.

const (
	// runBalances are sorted together, so an account may be in one page of each run.
	runBalances  = 1 << 18
	pageBalances = 1 << 11
	// A head is a zero, with which no page begins, and the size of the index.
	setHeadSize = 1 + 4 + disk.SumSize
)

type balance struct {
	account entry.Account
	amount  entry.Amount
}

func appendBalancePage(buf []byte, at entry.Position, balances []balance) []byte {
	start, previous := len(buf), entry.Account(0)
	buf = wire.Uint(buf, at)
	for _, b := range balances {
		buf, previous = wire.Int(wire.Int(buf, int64(b.account)-int64(previous)), b.amount), b.account
	}
	return disk.Seal(buf, start)
}

// putBalances stores a set behind the last one.
func (a *Archive) putBalances(at entry.Position, after BalanceSet, balances iter.Seq2[entry.Account, entry.Amount], paged bool) (set BalanceSet, err error) {
	set = BalanceSet{Position: at, Offset: after.Offset + after.Size}
	write := func(data []byte, offset int64) {
		if set.Size = max(set.Size, offset+int64(len(data))); err == nil {
			_, err = a.balances.WriteAt(data, set.Offset+offset)
		}
	}
	var run []balance
	var pages, index []byte
	endRun := func() {
		slices.SortFunc(run, func(a, b balance) int { return cmp.Compare(a.account, b.account) })
		for some := range slices.Chunk(run, pageBalances) {
			start := len(pages)
			pages = appendBalancePage(pages, at, some)
			index = wire.Uint(wire.Uint(wire.Uint(index, some[0].account), some[len(some)-1].account), len(pages)-start)
		}
		write(pages, max(set.Size, setHeadSize))
		run, pages = run[:0], pages[:0]
	}
	for account, amount := range balances {
		if run = append(run, balance{account, amount}); paged && len(run) == runBalances {
			endRun()
		}
	}
	if !paged {
		write(appendBalancePage(nil, at, run), 0)
		return set, err
	}
	endRun()
	index = disk.Seal(append(index, 0), 0) // a record may not be empty
	write(index, set.Size)
	write(disk.Seal(binary.LittleEndian.AppendUint32([]byte{0}, uint32(len(index))), 0), 0)
	return set, err
}

// balanceIn gives 0 for an account that the set doesn't have.
func (a *Archive) balanceIn(set BalanceSet, account entry.Account) (balance entry.Amount, _ error) {
	err := a.EachBalance(set, account, account, func(_ entry.Account, amount entry.Amount) bool { balance = amount; return false })
	return balance, err
}

// EachBalance visits the balances that a set has of the accounts from lowest to highest, in no useful order, while visit returns true.
func (a *Archive) EachBalance(set BalanceSet, lowest, highest entry.Account, visit func(entry.Account, entry.Amount) bool) error {
	pages, err := a.pagesFor(set, lowest, highest)
	for more := true; len(pages) > 0 && more && err == nil; pages = pages[1:] {
		err = a.eachInPage(pages[0], func(account entry.Account, amount entry.Amount) bool {
			more = account < lowest || account > highest || visit(account, amount)
			return more
		})
	}
	return err
}

// pagesFor locates the pages of a set that may have any of those accounts.
func (a *Archive) pagesFor(set BalanceSet, lowest, highest entry.Account) (pages []BalanceSet, _ error) {
	if set.Size == 0 {
		return nil, nil
	}
	head := make([]byte, setHeadSize)
	if n, _ := a.balances.ReadAt(head[:1], set.Offset); n == 0 || head[0] != 0 { // reading the page reports any error
		return []BalanceSet{set}, nil
	}
	head, err := disk.ReadSealed(a.balances, a.path(balancesFile), head, set.Offset)
	if err != nil {
		return nil, err
	}
	size := min(int64(binary.LittleEndian.Uint32(head[1:])), set.Size)
	index, err := disk.ReadSealed(a.balances, a.path(balancesFile), make([]byte, size), set.Offset+set.Size-size)
	page := BalanceSet{Position: set.Position, Offset: set.Offset, Size: setHeadSize}
	for r := (wire.Reader{Rest: index}); len(r.Rest) > 1; {
		first, last := entry.Account(r.Uint()), entry.Account(r.Uint())
		if page.Offset, page.Size = page.Offset+page.Size, int64(r.Uint()); first <= highest && lowest <= last {
			pages = append(pages, page)
		}
	}
	return pages, err
}

func (a *Archive) eachInPage(page BalanceSet, visit func(entry.Account, entry.Amount) bool) error {
	data, err := disk.ReadSealed(a.balances, a.path(balancesFile), make([]byte, page.Size), page.Offset)
	if err != nil {
		return err
	}
	r := wire.Reader{Rest: data}
	if entry.Position(r.Uint()) != page.Position {
		return disk.Corruptf("the balances of position %d are out of place", page.Position)
	}
	for next, more := entry.Account(0), true; len(r.Rest) > 0 && more; {
		next += entry.Account(r.Int())
		more = visit(next, entry.Amount(r.Int()))
	}
	return r.Err()
}
