package query

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/table"
	"meridian.example/meridian/internal/ledger/money"
)

// entriesAtOnce is how many entries are read before a check that the caller still waits.
const entriesAtOnce = 1 << 20

// eachAccount visits the open accounts among some numbers of an outpost, in order from a number on, until visit returns false.
// It holds the lock during each visit, and lets go of it after each region of numbers, since payments wait for it.
func (qs *Queries) eachAccount(home entry.Outpost, numbers entry.AccountRanges, from uint32, visit func(entry.Account, *money.Account) bool) {
	for n := numbers.From(from); n != 0; {
		qs.mu.RLock()
		end := n - n%table.RegionSize + table.RegionSize
		if !qs.accounts.NamedNear(entry.NewAccount(home, n)) {
			n = numbers.From(end)
		}
		for n != 0 && n < end {
			id := entry.NewAccount(home, n)
			if a := qs.accounts.Known(id); a != nil && !visit(id, a) {
				n = 0
			} else {
				n = numbers.From(n + 1)
			}
		}
		qs.mu.RUnlock()
	}
}

// scanStream is View.Scan for a range that may be very long. It ends once nobody waits for it.
func (qs *Queries) scanStream(at moment, s entry.Outpost, within entry.Range, visit func([]entry.Entry)) (err error) {
	for first := within.First; first <= within.Last && err == nil; first += entriesAtOnce {
		if err = at.view.Scan(s, entry.Range{First: first, Last: min(within.Last, first+entriesAtOnce-1)}, visit); err == nil && qs.caller != nil {
			err = qs.caller.Err()
		}
	}
	return err
}
