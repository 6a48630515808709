// Package money holds the accounts and the rules for spending from them (R6):
// which requests are authorized, and when a credit becomes spendable. It does no I/O.
//
// It guarantees that an entry which Authorize lets through can never overdraw an
// account in the final history. A debit counts at once. A credit from the same
// outpost can be spent at once too (Book), and one from another outpost only when
// it is final (Settle), when an advice has summed it up (Clear), or on arrival where that is chosen (Arrive).
//
// The caller must Pend every entry that it learns of, Book every entry of its own
// stream in order, and Settle entries as they become final. It must do the locking,
// and must not change an Account itself.
package money

import (
	"iter"
	"sync"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/table"
	"meridian.example/meridian/internal/base/watch"
)

// Account holds running totals, so that a balance costs the same however many
// entries are pending. It fills one cache line.
type Account struct {
	// Available is what can be spent. It is kept for this outpost's own accounts only.
	Available entry.Amount
	Final     entry.Amount
	// In and Out sum the pending entries.
	In, Out entry.Total
	// Opened is the stamp of the account's opening, or 0 if that isn't held.
	Opened entry.Stamp
	name   uint32
	Frozen bool
	// changing means that the account's hash is left out of the sum until the next
	// call of Hash. Otherwise check holds the low bits of that hash.
	changing bool
	check    uint16
}

// HasMoney reports whether one of the outpost's own accounts has money to spend, on its way, or final and waiting for its date.
func (a *Account) HasMoney() bool {
	return a.Available != 0 || a.In != entry.Total{} || a.Out.Less(entry.Total{Lo: uint64(a.Final)})
}

// Totals sums up the outpost's own stream. Its fields are part of the stored format.
type Totals struct {
	// Deposited is all the money that the outpost has brought into the ledger.
	Deposited      entry.Amount
	HighestAccount uint32
	// Covered is the part of Deposited that restores have brought in, and Settled what has been withdrawn again to make up for it.
	Covered entry.Amount `json:",omitempty"`
	Settled entry.Amount `json:",omitempty"`
	// Relied is the latest advice that a debit has relied on, until the final history has passed it.
	Relied *advice.Header `json:",omitempty"`
}

// Accounts is every account that a held entry names, at any outpost.
type Accounts struct {
	Totals
	// Watches, if set, hears of every account that changes.
	Watches *watch.Index

	// Arrivals is nil while no account has credits that cleared on arrival. Nothing may be unsettled unless it is.
	Arrivals Arrivals

	table   table.Table[Account]
	home    entry.Outpost
	names   names
	credits credits
	cleared cleared
	// sum adds up the hashes of all accounts, except those in changed.
	sum     uint64
	changed []change
	// namedUpTo saves searching for a free number: an entry has named every number up to it.
	namedUpTo uint32
}

// New gives the accounts of the outpost home before its first entry.
func New(home entry.Outpost) *Accounts { return &Accounts{home: home} }

// Len is the number of accounts.
func (as *Accounts) Len() int { return as.table.Len() }

// NameBytes is the length of all names that are in memory.
func (as *Accounts) NameBytes() int { return as.names.bytes }

// Known gives an account whose opening is held, or nil.
func (as *Accounts) Known(id entry.Account) *Account {
	if a := as.table.Find(id); a != nil && a.Opened != 0 {
		return a
	}
	return nil
}

// Name gives the holder's name of a known account.
func (as *Accounts) Name(a *Account) string {
	name, _ := as.names.at(a.name)
	return name
}

// Open records an account's opening.
func (as *Accounts) Open(e *entry.Entry) {
	a := as.change(e.To)
	a.Opened, a.name = e.Stamp, as.names.add(e.To, e.Memo)
}

// FinalBalances lists the final balances that aren't zero.
func (as *Accounts) FinalBalances(yield func(entry.Account, entry.Amount) bool) {
	for id, a := range as.table.All() {
		if a.Final != 0 && !yield(id, a.Final) {
			return
		}
	}
}

// Copy is the accounts at one moment, for one Append. Later changes leave it alone.
type Copy struct {
	all   iter.Seq2[entry.Account, *Account]
	names names
}

// Copy takes next to no time, however many accounts there are. The caller must exclude all others
// meanwhile, and must use the result. That needs no lock: it takes the given one, which must exclude changes.
func (as *Accounts) Copy(lock sync.Locker) Copy { return Copy{as.table.Freeze(lock), as.names} }

// CreditsCopy is to the final and the advised credits what Copy is to the accounts.
type CreditsCopy struct {
	count   int
	sum     uint64
	ids     []entry.Account
	final   iter.Seq2[int, *entry.Total]
	cleared iter.Seq2[entry.Account, *advised]
}

// CopyCredits has the terms of Copy.
func (as *Accounts) CopyCredits(lock sync.Locker) CreditsCopy {
	return CreditsCopy{as.credits.final.Len(), as.CreditsHash(), as.table.Accounts(), as.credits.final.Freeze(lock), as.cleared.table.Freeze(lock)}
}

// OpenBalances lists the final balance that every known account has now, on the terms of Copy.
func (as *Accounts) OpenBalances(lock sync.Locker) iter.Seq2[entry.Account, entry.Amount] {
	all := as.table.Freeze(lock)
	return func(yield func(entry.Account, entry.Amount) bool) {
		all(func(id entry.Account, a *Account) bool { return a.Opened == 0 || yield(id, a.Final) })
	}
}
