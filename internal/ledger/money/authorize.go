package money

import (
	"cmp"
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// Refusal says why an entry may not be made. It is 0 if it may.
type Refusal uint8

// The refusals. They are stored with keys, so their values are fixed.
const (
	InsufficientFunds Refusal = iota + 1
	UnknownPayee
	UnknownAccount
	Frozen
	PayeeNameMismatch
	AccountExists
	DepositLimit
	NoAccountNumbers
)

// Terms is what a decision needs to know besides the accounts.
type Terms struct {
	// Stamp is the stamp that the entry would get.
	Stamp     entry.Stamp
	Numbering Numbering
	// CheckPayee may refuse a payment whose payee is open, before the payer's money is looked at.
	CheckPayee func(payee *Account) Refusal
}

// Authorize decides whether an entry may be the next of the outpost's own stream (R6).
func (as *Accounts) Authorize(kind entry.Kind, from, to entry.Account, amount entry.Amount, terms *Terms) Refusal {
	switch kind {
	case entry.Open:
		switch {
		case to.None() && as.NextAccount(terms.Numbering).None():
			return NoAccountNumbers
		case as.Known(to) != nil:
			return AccountExists
		}
		return as.AuthorizeDeposit(amount)
	case entry.Deposit:
		if as.Known(to) == nil {
			return UnknownAccount
		}
		return as.AuthorizeDeposit(amount)
	}
	payer := as.Known(from)
	if payer == nil {
		return UnknownAccount
	}
	switch kind {
	case entry.Freeze, entry.Unfreeze:
		return 0
	case entry.Payment:
		// The payee's opening must come before the payment in the final history.
		payee := as.Known(to)
		if payee == nil || payee.Opened >= terms.Stamp {
			return UnknownPayee
		}
		if refusal := terms.CheckPayee(payee); refusal != 0 {
			return refusal
		}
	}
	switch {
	case payer.Frozen:
		return Frozen
	case payer.Available < amount:
		return InsufficientFunds
	}
	return 0
}

// AuthorizeDeposit limits the money that the outpost brings in, so that no balance can overflow.
func (as *Accounts) AuthorizeDeposit(amount entry.Amount) Refusal {
	if amount > entry.MaxAmount-as.Deposited {
		return DepositLimit
	}
	return 0
}

// Numbering says how accounts are numbered when a request leaves that to the ledger.
type Numbering struct {
	// After, unless it is 0, makes the next number the first above it that no entry has named. UpTo, unless it is 0,
	// is then the last that may be given, and the other fields don't apply. With UpTo, numbering also ends at any
	// bank's range: a lost life may have had that bank, and given out the numbers after it.
	After, UpTo uint32
	// SkippedTo is the highest number that an opening lost in a restore may have had.
	SkippedTo uint32
	// FillGaps allows unused lower numbers once the last number of all is taken.
	FillGaps bool
}

// NextAccount gives the account after the highest that was used or skipped, or
// else the lowest that no entry has ever named. It passes over the banks' numbers, and gives none if no number is left.
func (as *Accounts) NextAccount(n Numbering) entry.Account {
	if n.After != 0 {
		for next := n.After + 1; next <= cmp.Or(n.UpTo, entry.MaxAccountNumber); {
			number := as.Unreserved(next)
			if number > entry.MaxAccountNumber || n.UpTo != 0 && number != next {
				break
			}
			if id := entry.NewAccount(as.home, number); as.table.Find(id) == nil {
				return id
			}
			next = number + 1
		}
		return entry.NewAccount(as.home, 0)
	}
	if number := as.Unreserved(max(as.HighestAccount, n.SkippedTo) + 1); number <= entry.MaxAccountNumber {
		return entry.NewAccount(as.home, number)
	}
	for number := as.Unreserved(as.namedUpTo + 1); n.FillGaps && number <= entry.MaxAccountNumber; number = as.Unreserved(number + 1) {
		if id := entry.NewAccount(as.home, number); as.table.Find(id) == nil {
			return id
		} else if number == as.namedUpTo+1 {
			as.namedUpTo++
		}
	}
	return entry.NewAccount(as.home, 0)
}

// OpenedNumbers has the number of every own account that was opened by a stamp. To stay small, it fills some gaps of less than span numbers.
func (as *Accounts) OpenedNumbers(by entry.Stamp, span uint32) entry.AccountRanges {
	spans := make([]entry.AccountRange, entry.MaxAccountNumber/span+1)
	for id, a := range as.table.All() {
		if n := id.Number(); id.Home() == as.home && a.Opened != 0 && a.Opened <= by {
			r := &spans[n/span]
			r.First, r.Last = min(cmp.Or(r.First, n), n), max(r.Last, n)
		}
	}
	return entry.RangesOf(slices.DeleteFunc(spans, func(r entry.AccountRange) bool { return r.Last == 0 })...)
}
