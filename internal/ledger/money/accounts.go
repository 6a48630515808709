// Package money holds the accounts and the rules for spending from them (R6):
// which requests are authorized, and when a credit becomes spendable. The rules do no I/O.
// A Folder keeps the holders' names on disk, and saves the accounts that have changed.
//
// It guarantees that an entry which Authorize lets through can never overdraw an
// account in the final history. A debit counts at once. A credit from the same
// outpost can be spent at once too (Book), and one from another outpost only when
// it is final (Settle), when an advice has summed it up (Clear), or on arrival where that is chosen (Arrive).
//
// The caller must Pend every entry that it learns of, Book every entry of its own
// stream in order, and Settle entries as they become final. It must do the locking,
// and must not change an Account itself, or keep one once it has let go of its lock.
package money

import (
	"cmp"
	"iter"
	"sync"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/table"
	"meridian.example/meridian/internal/base/watch"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/storage/names"
)

// Totals sums up the outpost's own stream. Its fields are part of the stored format.
type Totals struct {
	// Deposited is all the money that the outpost has brought into the ledger.
	Deposited      entry.Amount
	HighestAccount uint32
	// Covered is the part of Deposited that restores have brought in, and Settled what has been withdrawn again to make up for it.
	Covered entry.Amount `json:",omitempty"`
	Settled entry.Amount `json:",omitempty"`
	// Surplus is what settlements have withdrawn beyond Covered, from format 6 on. It settles the covers that leavers hand over.
	Surplus entry.Amount `json:",omitempty"`
	// Relied is the latest advice that a debit has relied on, until the final history has passed it.
	Relied *advice.Header `json:",omitempty"`
	// Reached is a stamp up to which all is settled, until the advices up to it have been judged. That takes a step from format 7 on.
	Reached entry.Stamp `json:",omitempty"`
}

// Accounts is every account that a held entry names, at any outpost.
type Accounts struct {
	Totals
	// Watches, if set, hears of every account that changes.
	Watches *watch.Index

	// Format is the outpost's.
	Format *formats.Current
	// Unreserved gives the lowest number from n on that is no bank's.
	Unreserved func(n uint32) uint32

	// Parallel is loop.Runtime's.
	Parallel func(n int, f func(i int))

	table currentTable
	high  highWords
	home  entry.Outpost
	names names.Store
	// unread is the first error of Name.
	unread   error
	cleared  cleared
	arrivals arrivedSums
	// shown adds up the hashes of all accounts, except the rows' own hashes of those in changed.
	shown   hashes
	changed []change
	// linear says that rows are hashed as format 7 has it.
	linear bool
	// Those sums lack unshown, and what installing adds, which is the last Install or nil.
	unshown    hashes
	installing *installation
	// unsaved has the rows that have changed since the last Checkpoint.
	unsaved table.Bits
	// namedUpTo saves searching for a free number: an entry has named every number up to it.
	namedUpTo uint32
	// open is the number of accounts whose openings are held, or 0 if they must be counted.
	open int
}

// New gives the accounts of the outpost home before its first entry.
func New(home entry.Outpost) *Accounts {
	as := &Accounts{home: home, Format: new(formats.Current), Unreserved: func(n uint32) uint32 { return n }, unsaved: table.NewBits(0), Parallel: func(n int, f func(int)) {
		for i := range n {
			f(i)
		}
	}}
	as.cleared.advisedSums, as.arrivals = newAdvisedSums(), newArrivedSums()
	return as
}

// Len is the number of accounts.
func (as *Accounts) Len() int { return as.table.Len() }

// CountOpen is the number of accounts whose openings are held. No background work may be running.
func (as *Accounts) CountOpen() int {
	if as.open == 0 {
		for _, a := range as.table.stored.All() {
			if a.Opened != 0 {
				as.open++
			}
		}
	}
	return as.open
}

// Known gives an account whose opening is held, or nil.
func (as *Accounts) Known(id entry.Account) *Account {
	if a := as.table.Find(id); a != nil && a.Opened != 0 {
		return a
	}
	return nil
}

// Named reports whether any entry has ever named an account, even one that a restore has dropped.
func (as *Accounts) Named(id entry.Account) bool { return as.table.Find(id) != nil }

// ReadName gives the holder's name of a known account. It may read the disk.
func (as *Accounts) ReadName(a *Account) (string, error) {
	return as.names.Get(uint64(a.Opened), a.name)
}

// Names is ReadName for copies of the accounts that are known so far. The result needs no lock.
func (as *Accounts) Names() func(*Account) (string, error) {
	now := as.names.Checkpoint()
	return func(a *Account) (string, error) { return now.Get(uint64(a.Opened), a.name) }
}

// Name is ReadName for the goroutine that changes the accounts. That must check Err before it lets out anything that it has decided.
func (as *Accounts) Name(a *Account) string {
	name, err := as.ReadName(a)
	as.unread = cmp.Or(as.unread, err)
	return name
}

// Err is the first error of Name.
func (as *Accounts) Err() error { return as.unread }

// Open records an account's opening.
func (as *Accounts) Open(e *entry.Entry) {
	a := as.change(e.To)
	if as.open != 0 && a.Opened == 0 {
		as.open++
	}
	a.Opened = e.Stamp
	a.name = as.names.Add(uint64(e.Stamp), e.Memo)
}

// Count implements history.Balances.
func (as *Accounts) Count() int {
	as.table.growing.RLock()
	defer as.table.growing.RUnlock()
	return as.Len()
}

// FinalBalances implements history.Balances.
func (as *Accounts) FinalBalances(yield func(entry.Account, entry.Amount) bool) {
	for id, a := range as.table.All() {
		if a.Final != 0 && !yield(id, a.Final) {
			return
		}
	}
}

// ReadFinal implements history.Balances.
func (as *Accounts) ReadFinal(ids []entry.Account, into []entry.Amount) {
	clear(into[:len(ids)])
	as.table.read(ids, func(i int, a *Account) { into[i] = a.Final })
}

// Copy is some accounts at one moment, for one checkpoint. Later changes leave it alone.
type Copy struct {
	home entry.Outpost
	ids  []entry.Account
	// rows goes through those that are wanted.
	rows    iter.Seq2[int, *Account]
	wanted  table.Bits
	high    *highWords
	names   names.Checkpoint
	advised advisedSums
	// arrivals is set only if the rows are saved with their advised and arrived credits, as they are from format 7 on.
	arrivals *arrivedSums
}

// copy takes next to no time, however many accounts there are, and doesn't wait for a step to reach the rows. The caller
// must exclude all others meanwhile, and must use the result once that step has been installed. That needs no lock.
func (as *Accounts) copy(wanted table.Bits) *Copy {
	as.Hash() // now no row changes without being preserved, so the rows can be read without the lock
	c := &Copy{
		home: as.home, ids: as.table.Accounts(), rows: as.table.stored.Values().FreezeSome(nil, wanted), wanted: wanted,
		high: as.high.clone(), names: as.names.Checkpoint(), advised: as.cleared.freeze(),
	}
	if as.linear {
		c.arrivals = new(as.arrivals.freeze())
	}
	if as.installing != nil {
		as.installing.cut = c
	}
	return c
}

// OpenBalances lists the final balance that every known account has now, on the terms of Folder.Checkpoint.
// The result takes the given lock now and then, which must exclude changes.
func (as *Accounts) OpenBalances(lock sync.Locker) iter.Seq2[entry.Account, entry.Amount] {
	as.Finish()
	all := as.table.stored.Freeze(lock)
	return func(yield func(entry.Account, entry.Amount) bool) {
		all(func(id entry.Account, a *Account) bool { return a.Opened == 0 || yield(id, a.Final) })
	}
}

// NamedNear reports whether an entry has named any account in the same region of table.RegionSize numbers.
func (as *Accounts) NamedNear(id entry.Account) bool { return as.table.stored.HasNear(id) }
