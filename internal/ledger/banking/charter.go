package banking

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/positions"
)

// Charter is what follows from "this name has exactly these accounts here". The stream says whose each account is.
// The State only has each bank's ID, limit and sum, and after a restore it may be older than the stream.
type Charter struct {
	Accounts entry.AccountRanges
	// Name is "" for a new bank that has not been named. Was differs from it only for an unnamed bank that is given a name.
	Name, Was string
	// Losers are the other banks that have some of the accounts, in order of name.
	Losers []string
	// Freed are the accounts that become no bank's: those that this bank gives up, and the rest of an unnamed loser's, since nobody can ask for that bank again.
	Freed entry.AccountRanges
	// Leaving are all the accounts that some bank loses.
	Leaving entry.AccountRanges
	// Taken are the accounts that it gets from unnamed losers.
	Taken entry.AccountRanges
	// Stays is the bank's record if that only grows, and no other record has any of the accounts. Otherwise Ends has all that do.
	Stays *Bank
	Ends  []Bank

	holdings positions.Holdings
}

// Plan works out a charter. With no name, it is of the one bank whose accounts are all among these, or else of a new bank.
func (s *State) Plan(name string, accounts entry.AccountRanges, holdings positions.Holdings, outpost string) *Charter {
	c := &Charter{Accounts: accounts, Name: name, Was: name, holdings: holdings}
	for other, has := range holdings {
		if other != name && other != entry.NoBank(outpost) && has.Overlaps(accounts) {
			c.Losers = append(c.Losers, other)
		}
	}
	if slices.Sort(c.Losers); len(c.Losers) == 1 && accounts.Includes(holdings[c.Losers[0]]) {
		if sole := c.Losers[0]; name == "" {
			c.Name, c.Was, c.Losers = sole, sole, nil
		} else if holdings[name].Empty() && !entry.ValidBankName(sole) {
			c.Was, c.Losers = sole, nil
		}
	}
	c.Freed = holdings[c.Was].Without(accounts)
	for _, loser := range c.Losers {
		rest := holdings[loser].Without(accounts)
		if c.Leaving = c.Leaving.With(holdings[loser].Without(rest)); !entry.ValidBankName(loser) {
			c.Freed, c.Taken = c.Freed.With(rest), c.Taken.With(holdings[loser].Without(rest))
		}
	}
	c.Leaving = c.Leaving.With(c.Freed)
	if c.Stays = s.GrownBy(accounts); c.Stays == nil || c.Stays.Accounts.Overlaps(c.Leaving) {
		c.Stays, c.Ends = nil, s.overlapping(accounts)
	}
	return c
}

// own gives the record among Ends whose ID the bank keeps, or nil. Format 7 could give one name several, and the oldest counts.
func (c *Charter) own() (own *Bank) {
	for i := range c.Ends {
		if b := &c.Ends[i]; c.Was != "" && c.holdings[c.Was].Includes(b.Accounts) && (own == nil || b.ID < own.ID) {
			own = b
		}
	}
	return own
}

// Continues reports whether a record among Ends is the bank's own and loses no account, so that its tokens stay good.
func (c *Charter) Continues(b *Bank) bool {
	own := c.own()
	return own != nil && own.ID == b.ID && c.Accounts.Includes(b.Accounts)
}

// Follow comes after the Finish of a charter's draft, from format 8 on. It makes the records go by name: a bank keeps its ID
// whatever accounts it gains or loses, and no other bank ever gets that ID. fresh is what NextID gave before the Finish.
func (s *State) Follow(c *Charter, fresh uint32) {
	if c.Stays != nil {
		return
	}
	b := s.With(c.Accounts)
	*b = Bank{Bank: entry.Bank{ID: fresh, Accounts: c.Accounts}, Limit: new(entry.Amount(0)), Net: b.Net}
	if own := c.own(); own != nil {
		b.ID = own.ID
	}
	for _, old := range c.Ends {
		if name, rest := c.holdings.NameOf(old.Accounts), old.Accounts.Without(c.Accounts); entry.ValidBankName(name) && name != c.Was && !rest.Empty() {
			s.Banks = append(s.Banks, Bank{Bank: entry.Bank{ID: old.ID, Accounts: rest}, Limit: new(entry.Amount(0)), Remnant: true})
		}
	}
	s.LastID, s.encoded.current, s.index = fresh, false, nil
}
