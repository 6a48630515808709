package ledger

import (
	"errors"
	"fmt"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/banking"
)

// positionsDir has the cache of banks' sums. It is written past the recorder, since no snapshot has it.
const positionsDir = "positions"

// ErrBooksNotUpgraded refuses a bank's name or a day's close while some outpost may not read their entries.
var ErrBooksNotUpgraded = errors.New("banks' names and days' closes need every outpost to run this release, and this one has yet to hear that they all do")

// DayClose closes a day (R30). Exactly one field is set, and either makes a repeat harmless.
type DayClose struct {
	// Day must be the next, or one that has been closed already.
	Day uint64 `json:",omitempty"`
	// Due closes the next day, unless one has been closed since that time.
	Due entry.Time `json:",omitempty"`
}

// BankName gives a name to the bank that has exactly these accounts (R29).
type BankName struct {
	Name     string
	Accounts entry.AccountRanges
}

// keepsBooks reports whether a command may make entries of the bookkeeper's.
func (l *Ledger) keepsBooks(c *Control) bool {
	return c.CloseDay != nil || c.NameBank != nil || c.Part != nil && c.Part.Name == banking.Part.Name() && l.own.Books.Upgraded() && l.own.Banks.Draft != nil
}

// mayKeepBooks says why the outpost can't name a bank or close a day, if it can't.
func (l *Ledger) mayKeepBooks() error {
	switch {
	case l.Roster.Left.Has(l.Home):
		return errors.New("this outpost has left the network")
	case !l.own.Books.Upgraded():
		return ErrBooksNotUpgraded
	}
	return nil
}

// changeBanks applies a command of the banks' part, a name, or both, and records in the stream what they change. It needs the lock.
func (l *Ledger) changeBanks(c *Control) (refusal error) {
	banks, named := l.own.Banks, BankName{}
	if c.NameBank != nil {
		if named, refusal = *c.NameBank, l.mayKeepBooks(); refusal != nil {
			return refusal
		} else if !entry.ValidBankName(named.Name) {
			return fmt.Errorf("%.40q is no name for a bank", named.Name)
		}
	}
	if c.Part == nil && banks.With(named.Accounts) == nil {
		return errors.New("no bank has exactly these accounts")
	} else if c.Part == nil {
		l.own.Books.Assign(named.Name, named.Accounts)
		return nil
	}
	before := banking.State{Banks: slices.Clone(banks.Banks), Draft: banks.Draft, LastID: banks.LastID}
	if refusal = c.applyPart(l.partEnv(l.applying.Load())); refusal == nil && before.Draft != nil && banks.Draft == nil {
		l.own.Books.Charter(named.Name, before.Draft.Accounts, &before)
	}
	return refusal
}

// closeDay needs the lock.
func (l *Ledger) closeDay(c *DayClose) (refusal error) {
	switch last := l.own.Books.Closes().Last(); {
	case c.Day > last.Day+1:
		return fmt.Errorf("the next day to close is %d", last.Day+1)
	case c.Day != last.Day+1 && (c.Day != 0 || c.Due <= max(last.At, l.Genesis) || c.Due > l.order.Reading):
		return nil
	}
	if refusal = l.mayKeepBooks(); refusal == nil {
		l.own.Books.CloseDay()
	}
	return refusal
}
