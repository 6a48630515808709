// Package banking keeps the banks that share an outpost: which accounts each has, and how much money it has brought in.
//
// It guarantees that no account belongs to two banks, and that a bank's Net is the sum of the deposits and opening balances, less the
// withdrawals, that the outpost's stream has had on those accounts since the genesis. Net therefore follows from the stream alone, and
// neither a new token nor a restore can reset it.
//
// The caller must Book every entry of its own stream, and tell Dropped of those that a restore takes out.
package banking

import (
	"errors"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/part"
)

// Part is the banks' part of the ledger.
var Part = part.Define[State, Command]("banks")

// Bank is what the outpost knows of one bank.
type Bank struct {
	entry.Bank
	// Limit is the most that the bank's own tokens may raise Net to, or nil.
	Limit *entry.Amount `json:",omitempty"`
	Net   entry.Amount
	// LimitLost says that a restore may have brought back an earlier Limit. The bank can bring in no money until it is given one again.
	LimitLost bool `json:",omitempty"`
	// Unused has the numbers that an operator has given for openings that name none, since the last restore.
	Unused entry.AccountRanges `json:",omitzero"`
	// Remnant says that another bank has taken some of its accounts, and it has had no token since. Its Net is then unknown. It needs format 8.
	Remnant bool `json:",omitempty"`
}

// State is the outpost's banks.
type State struct {
	Banks []Bank `json:",omitempty"`
	Draft *Draft `json:",omitempty"`
	// LastID is at least the ID of every bank that format 8 has ended.
	LastID uint32 `json:",omitempty"`

	encoded encoding
	// index is nil until Of needs it. Whatever changes a bank's accounts or its place clears it.
	index []indexed
}

// Draft is a bank that is being given accounts. Those may have years of entries, which no command has the time to read.
// So the draft counts from its own command on, and the leader counts what came before.
type Draft struct {
	// Index is that command's place in the log, and Since the length of the stream then.
	Index uint64
	Since entry.Number
	// Accounts are all that the bank will have, and Added those of them that Net is about.
	Accounts, Added entry.AccountRanges
	Net             entry.Amount
}

// Command has exactly one field set.
type Command struct {
	// Begin makes a Draft for these accounts, in place of any other.
	Begin  entry.AccountRanges `json:",omitzero"`
	Finish *Finish             `json:",omitempty"`
	Limit  *Limit              `json:",omitempty"`
	Unused *Unused             `json:",omitempty"`
}

// Finish turns the Draft of an index into a bank, in place of all Rivals. Earlier is the net deposits up to the draft's Since.
type Finish struct {
	Index   uint64
	Earlier entry.Amount
}

// Limit sets the limit of a bank.
type Limit struct {
	Bank   entry.Bank
	Amount entry.Amount
}

// Unused sets the numbers that a bank's openings get.
type Unused struct {
	Bank    entry.Bank
	Numbers entry.AccountRanges
}

var errChanged = errors.New("the outpost's banks changed meanwhile; try again")

// Apply implements part.State.
func (s *State) Apply(env part.Env, c *Command) error {
	s.encoded.current = false
	switch {
	case !c.Begin.Empty():
		s.Draft = &Draft{Index: env.Index, Since: env.Own, Accounts: c.Begin, Added: c.Begin}
		if grown := s.GrownBy(c.Begin); grown != nil {
			s.Draft.Added = c.Begin.Without(grown.Accounts)
		}
	case c.Finish != nil:
		// A tail's commands have new indexes. Its banks must come back all the same, since their keys do.
		if s.Draft == nil || s.Draft.Index != c.Finish.Index && (!env.InTail || env.Format < formats.V6) {
			return errChanged
		}
		s.finish(c.Finish.Earlier, env.Format)
	case c.Limit != nil:
		b := s.With(c.Limit.Bank.Accounts)
		if b == nil || b.Bank != c.Limit.Bank {
			return errChanged
		}
		b.Limit, b.LimitLost = &c.Limit.Amount, false
	case c.Unused != nil:
		b := s.With(c.Unused.Bank.Accounts)
		if b == nil || b.Bank != c.Unused.Bank {
			return errChanged
		}
		b.Unused = c.Unused.Numbers
	default:
		return errors.New("the command is empty")
	}
	return nil
}

func (s *State) finish(earlier entry.Amount, format formats.Format) {
	d := s.Draft
	b := Bank{Bank: entry.Bank{ID: d.Accounts.At(0)}}
	if grown := s.GrownBy(d.Accounts); grown != nil {
		b = *grown
	} else if format >= formats.V6 {
		b.ID, b.Limit = s.NextID(), new(entry.Amount(0)) // its own limit comes in a later command, which may never arrive
	} else if slices.ContainsFunc(s.Rivals(d.Accounts), func(b Bank) bool { return b.Limit != nil }) {
		b.Limit = new(entry.Amount(0)) // drawing the ranges anew must not lift a limit unasked
	}
	b.Accounts, b.Net = d.Accounts, b.Net+d.Net+earlier
	s.Banks = append(slices.DeleteFunc(s.Banks, func(old Bank) bool { return old.Accounts.Overlaps(d.Accounts) }), b)
	s.Draft, s.index = nil, nil
}

// NextID gives an ID that no bank has had. Before format 8 only a newer bank put an end to one, so the highest was always among the Banks.
func (s *State) NextID() uint32 {
	highest := max(entry.MaxAccountNumber, s.LastID)
	for i := range s.Banks {
		highest = max(highest, s.Banks[i].ID)
	}
	return highest + 1
}

// Restore implements part.State. The banks stay, and their sums follow the stream. No copy can show that it has a bank's
// last limit or its last opening, so an operator must give the limit and the unused numbers again.
func (s *State) Restore(part.Env) {
	s.Draft, s.encoded.current = nil, false
	for i := range s.Banks {
		b := &s.Banks[i]
		b.Limit, b.LimitLost, b.Unused = new(entry.Amount(0)), true, entry.AccountRanges{}
	}
}

// With gives the bank that has exactly these accounts and is no Remnant, or nil.
func (s *State) With(accounts entry.AccountRanges) *Bank {
	if b := s.Of(accounts.At(0)); b != nil && b.Accounts == accounts && !b.Remnant {
		return b
	}
	return nil
}

func (s *State) overlapping(accounts entry.AccountRanges) []Bank {
	return slices.DeleteFunc(slices.Clone(s.Banks), func(b Bank) bool { return !b.Accounts.Overlaps(accounts) })
}

// GrownBy gives the bank whose Net still counts with these accounts, since they include all of its own and none of another's.
func (s *State) GrownBy(accounts entry.AccountRanges) *Bank {
	if all := s.overlapping(accounts); len(all) == 1 && accounts.Includes(all[0].Accounts) && !all[0].Remnant {
		return &all[0]
	}
	return nil
}

// Rivals lists the banks that a bank with these accounts would put an end to.
func (s *State) Rivals(accounts entry.AccountRanges) []Bank {
	if s.GrownBy(accounts) != nil {
		return nil
	}
	return s.overlapping(accounts)
}

// Cash gives what an entry brings into the ledger or takes out of it, and at which account number. A cover only replaces a payment, and doesn't count.
func Cash(e *entry.Entry) (number uint32, net entry.Amount) {
	switch e.Kind {
	case entry.Open, entry.Deposit:
		return e.To.Number(), e.Amount
	case entry.Withdrawal:
		return e.From.Number(), -e.Amount
	default:
		return 0, 0
	}
}

// Book counts the stream's next entry.
func (s *State) Book(e *entry.Entry) {
	number, net := Cash(e)
	if b := s.Of(number); b != nil {
		b.Net, s.encoded.current = b.Net+net, false
	}
	if s.Draft != nil && s.Draft.Added.Has(number) {
		s.Draft.Net, s.encoded.current = s.Draft.Net+net, false
	}
}

// Sums is the net deposits of some entries, by the ID of their bank.
type Sums map[uint32]entry.Amount

// Sum adds entries of the own stream to sums.
func (s *State) Sum(sums Sums, entries []entry.Entry) {
	for i := range entries {
		if number, net := Cash(&entries[i]); net != 0 && s.Of(number) != nil {
			sums[s.Of(number).ID] += net
		}
	}
}

// Dropped undoes Book for the entries that sums has.
func (s *State) Dropped(sums Sums) {
	for i := range s.Banks {
		s.Banks[i].Net -= sums[s.Banks[i].ID]
	}
	s.Draft, s.encoded.current = nil, false
}

// Allows reports whether a bank's own token may bring in that much more at an account.
func (s *State) Allows(number uint32, amount entry.Amount) bool {
	b := s.Of(number)
	return amount == 0 || b != nil && !b.LimitLost && (b.Limit == nil || amount <= entry.MaxAmount && b.Net+amount <= *b.Limit)
}
