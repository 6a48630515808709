// Package books turns the pages of GetBooks, whose entries are in order of time, into statements with running balances.
package books

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strings"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

// Running follows the balances of the books' accounts through their entries, in 12 bytes for each account.
type Running struct {
	accounts []entry.Account
	balances []entry.Amount
}

// Open adds the books' next account.
func (r *Running) Open(account entry.Account, balance entry.Amount) {
	r.accounts, r.balances = append(r.accounts, account), append(r.balances, balance)
}

func (r *Running) add(account entry.Account, amount entry.Amount) *entry.Amount {
	i, found := slices.BinarySearch(r.accounts, account)
	if !found {
		return nil
	}
	r.balances[i] += amount
	return &r.balances[i]
}

// known gives nil for a negative sum, which no account ever held. It lacks a credit whose entry has yet to arrive, or bears a later date.
func known(sum *entry.Amount) *entry.Amount {
	if sum == nil || *sum < 0 {
		return nil
	}
	return sum
}

// Post gives the balances of an entry's accounts after it. Each is good until the next call.
// It is nil if the account is not in the books, or its balance is not known.
func (r *Running) Post(e *entry.Entry) (from, to *entry.Amount) {
	from, to = r.add(e.From, -e.Amount), r.add(e.To, e.Amount)
	return known(from), known(to)
}

// Line is one line of an account's statement.
type Line struct {
	Account *api.Books_Account
	// Entry is nil in a statement's first line, and in its last, which has Closing set. It is good until the next line.
	Entry   *api.Entry
	Closing bool
	// Change is what the entry does to the account, and Balance the result.
	Change, Balance entry.Amount
}

// KnownBalance is the line's Balance, or nil if that is not known.
func (l *Line) KnownBalance() *entry.Amount { return known(&l.Balance) }

// Statements regroups the books by account. What doesn't fit in a few megabytes waits in a temporary file. Close it when done.
type Statements struct {
	Network *network.Network
	sorter
}

// The kinds of record that are sorted.
const accountRecord, entryRecord = 0, 1

// Add takes the books' next page. It keeps the entries for both of their accounts if those are at the outpost called home.
func (s *Statements) Add(page *api.Books, home entry.Outpost) error {
	for _, a := range page.Accounts {
		id, err := s.Network.ParseAccount(a.Account)
		if err = cmp.Or(err, s.add(id, accountRecord, a)); err != nil {
			return err
		}
	}
	atHome := s.Network.Name(home) + ":"
	for _, e := range page.Entries {
		for _, account := range slices.Compact([]string{e.From, e.To}) {
			if !strings.HasPrefix(account, atHome) {
				continue
			}
			id, err := s.Network.ParseAccount(account)
			if err == nil {
				err = s.add(id, entryRecord, e)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// Lines gives one statement after another, each oldest first. It fails if an account's entries don't lead to its closing balance.
func (s *Statements) Lines() iter.Seq2[Line, error] {
	return func(yield func(Line, error) bool) {
		var line Line
		var open entry.Account
		end := func() bool {
			if a := line.Account; a != nil && int64(line.Balance) != a.ClosingMinor {
				yield(Line{}, fmt.Errorf("the entries of %s add up to %d minor units, and its closing balance is %d", a.Account, line.Balance, a.ClosingMinor))
				return false
			}
			return line.Account == nil || yield(Line{Account: line.Account, Closing: true, Balance: line.Balance}, nil)
		}
		for r, err := range s.sorted {
			switch {
			case err != nil:
			case r.kind() == accountRecord:
				if !end() {
					return
				}
				open, line = r.account(), Line{Account: new(api.Books_Account)}
				err = line.Account.UnmarshalVTUnsafe(r.message())
				line.Balance = entry.Amount(line.Account.OpeningMinor)
			case r.account() != open: // the other party to an entry, and another bank's
				continue
			default:
				err = line.take(r.message())
			}
			if !yield(line, err) || err != nil {
				return
			}
		}
		end()
	}
}

// take moves on to the statement's next entry.
func (l *Line) take(message []byte) error {
	if l.Entry == nil {
		l.Entry = new(api.Entry)
	}
	*l.Entry, l.Change = api.Entry{}, 0
	err := l.Entry.UnmarshalVTUnsafe(message)
	if l.Entry.To == l.Account.Account {
		l.Change += entry.Amount(l.Entry.AmountMinor)
	}
	if l.Entry.From == l.Account.Account {
		l.Change -= entry.Amount(l.Entry.AmountMinor)
	}
	l.Balance += l.Change
	return err
}
