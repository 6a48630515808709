package query

import (
	"math"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/banking"
	"meridian.example/meridian/internal/ledger/money"
)

// Banks gives a copy of the outpost's banks.
func (qs *Queries) Banks() (banks banking.State) {
	banking.Part.Read(qs, func(s *banking.State) {
		if banks.Banks = slices.Clone(s.Banks); s.Draft != nil {
			banks.Draft = new(*s.Draft)
		}
	})
	return banks
}

// MayBeOfALostBank reports whether no bank has any of some account numbers, although one of them is open.
func (qs *Queries) MayBeOfALostBank(accounts entry.AccountRanges) (open bool) {
	qs.eachAccount(qs.Home, accounts, 1, func(entry.Account, *money.Account) bool { open = true; return false })
	return open && !slices.ContainsFunc(qs.Banks().Banks, func(b banking.Bank) bool { return b.Accounts.Overlaps(accounts) })
}

// DepositsBefore gives the net deposits that a draft's added accounts had when it began. It reads the own stream from their first opening on.
func (qs *Queries) DepositsBefore(d *banking.Draft) (net entry.Amount, _ error) {
	earliest := entry.Stamp(math.MaxInt64)
	qs.eachAccount(qs.Home, d.Added, 1, func(_ entry.Account, a *money.Account) bool {
		earliest = min(earliest, a.Opened)
		return true
	})
	at := qs.current()
	before, err := at.view.CountAt(qs.Home, max(earliest-1, entry.OpeningsEnd(qs.Genesis)))
	if err != nil {
		return 0, err
	}
	err = qs.scanStream(at, qs.Home, entry.Range{First: before + 1, Last: min(d.Since, at.view.Count(qs.Home))}, func(entries []entry.Entry) {
		for i := range entries {
			if number, cash := banking.Cash(&entries[i]); cash != 0 && d.Added.Has(number) {
				net += cash
			}
		}
	})
	return net, err
}
