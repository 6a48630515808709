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

// DepositsBefore gives the net deposits that a draft's added accounts had when it began.
func (qs *Queries) DepositsBefore(d *banking.Draft) (entry.Amount, error) {
	var count DepositCount
	err := qs.CountDeposits(d, &count)
	return count.Net, err
}

// DepositCount is the net deposits of some accounts among the own stream's first entries.
type DepositCount struct {
	Net     entry.Amount
	Entries entry.Number

	accounts entry.AccountRanges
	life     entry.Incarnation
}

// CountDeposits is DepositsBefore, and goes on from where an earlier call stopped, also for an earlier draft of the same accounts.
// It reads the own stream from the accounts' first opening on, which may be far more than the cache of cold files holds.
func (qs *Queries) CountDeposits(d *banking.Draft, count *DepositCount) error {
	at := qs.current()
	last, life := min(d.Since, at.view.Count(qs.Home)), at.closings.Current(qs.Home)
	if count.accounts != d.Added || count.life != life || count.Entries > last {
		earliest := entry.Stamp(math.MaxInt64)
		qs.eachAccount(qs.Home, d.Added, 1, func(_ entry.Account, a *money.Account) bool {
			earliest = min(earliest, a.Opened)
			return true
		})
		before, err := at.view.CountAt(qs.Home, max(earliest-1, entry.OpeningsEnd(qs.Genesis)))
		if err != nil {
			return err
		}
		*count = DepositCount{Entries: min(before, last), accounts: d.Added, life: life}
	}
	return qs.scanStream(at, qs.Home, entry.Range{First: count.Entries + 1, Last: last}, func(entries []entry.Entry) {
		for i := range entries {
			if number, cash := banking.Cash(&entries[i]); cash != 0 && d.Added.Has(number) {
				count.Net += cash
			}
		}
		count.Entries += entry.Number(len(entries))
	})
}
