package check

import (
	"maps"
	"math/big"
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// BankFigures is what an outpost says of one bank in a period, or what a history adds up to.
type BankFigures struct {
	Opening, Funding, Covered, Moved, Closing entry.Amount
	// Paid has the decimal gross that it has paid each other bank, unless that is 0.
	Paid map[string]string
}

// Positions is by the bank's name. A bank whose figures are all 0 may be left out.
type Positions map[string]BankFigures

// assignment is an entry that gives accounts to a bank.
type assignment struct {
	first, last entry.Account
	bank        string
}

// banksReplay follows whose each account is, and sums the entries by bank from where the replay began.
type banksReplay struct {
	assigned []assignment
	// tallies[account.bank-1] is that of an account's bank.
	tallies []*bankTally
}

type bankTally struct {
	name                    string
	funding, covered, moved entry.Amount
	// net is what it has received, less what it has paid. paid is by the payee's tally.
	net  entry.Amount
	paid []entry.Total
}

// tallyOf gives the place of a bank's tally, from 1.
func (b *banksReplay) tallyOf(name string) uint16 {
	i := slices.IndexFunc(b.tallies, func(t *bankTally) bool { return t.name == name })
	if i < 0 {
		i, b.tallies = len(b.tallies), append(b.tallies, &bankTally{name: name})
	}
	return uint16(i + 1)
}

// bankOf gives the index of the tally of an account's bank.
func (r *replay) bankOf(id entry.Account) int {
	a := r.accounts.at(id)
	if a.bank == 0 {
		name := entry.NoBank(r.network.Name(id.Home()))
		for _, given := range r.banks.assigned {
			if given.first <= id && id <= given.last {
				name = given.bank
			}
		}
		a.bank = r.banks.tallyOf(name)
	}
	return int(a.bank - 1)
}

// tallyBanks counts an entry that moves money.
func (r *replay) tallyBanks(e *record) {
	b := &r.banks
	switch {
	case e.from.None():
		if to := r.bankOf(e.to); e.kind == entry.Cover {
			b.tallies[to].covered += e.amount
		} else {
			b.tallies[to].funding += e.amount
		}
	case e.to.None():
		from := r.bankOf(e.from)
		b.tallies[from].funding -= e.amount
	default:
		from, to := r.bankOf(e.from), r.bankOf(e.to)
		payer := b.tallies[from]
		if to >= len(payer.paid) {
			payer.paid = append(payer.paid, make([]entry.Total, len(b.tallies)-len(payer.paid))...)
		}
		payer.paid[to].Add(e.amount)
		payer.net -= e.amount
		b.tallies[to].net += e.amount
	}
}

// assign moves some accounts to a bank, with their money.
func (r *replay) assign(e *record) {
	given, err := entry.ParseAssignment(string(e.memo))
	if err != nil || e.amount != 0 || !e.from.None() || !e.to.None() {
		r.fail(RuleFormat, "%s is no assignment of accounts to a bank", r.id(e))
		return
	}
	a := assignment{entry.NewAccount(e.stream, given.First), entry.NewAccount(e.stream, given.Last), given.Bank}
	gainer := r.banks.tallyOf(a.bank)
	r.accounts.each(a.first, a.last, func(id entry.Account, account *account) {
		if account.balance != 0 {
			loser := r.bankOf(id)
			r.banks.tallies[loser].moved -= account.balance
			r.banks.tallies[gainer-1].moved += account.balance
		}
		account.bank = 0
	})
	r.banks.assigned = append(r.banks.assigned, a)
}

// positions gives the banks' figures from where the replay began. It is nil if the history has no bank.
func (r *replay) positions() Positions {
	if len(r.banks.assigned) == 0 {
		return nil
	}
	closing := map[int]entry.Amount{}
	r.accounts.each(0, ^entry.Account(0), func(id entry.Account, a *account) {
		if a.balance != 0 {
			closing[r.bankOf(id)] += a.balance
		}
	})
	all := Positions{}
	for i, t := range r.banks.tallies {
		f := BankFigures{closing[i] - t.funding - t.covered - t.moved - t.net, t.funding, t.covered, t.moved, closing[i], map[string]string{}}
		for to, gross := range t.paid {
			if to != i && gross != (entry.Total{}) {
				f.Paid[r.banks.tallies[to].name] = gross.String()
			}
		}
		all[t.name] = f
	}
	return all
}

// SawPositions judges what an outpost showed of the banks, for the period from where its history was resumed to its end.
// nets has each bank's decimal net.
func (c *Checker) SawPositions(at entry.Outpost, history *Summary, shown Positions, nets []string) {
	names := slices.AppendSeq(slices.Collect(maps.Keys(shown)), maps.Keys(history.Positions))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		got, want := shown[name], history.Positions[name]
		if got.Opening != want.Opening || got.Funding != want.Funding || got.Covered != want.Covered || got.Moved != want.Moved || got.Closing != want.Closing || !maps.Equal(got.Paid, want.Paid) {
			c.Fail(RulePosition, "%s gives the bank %s %+v for positions %d to %d, and its history adds up to %+v", c.network.Name(at), name, got, history.ResumedAt+1, history.Length, want)
		}
	}
	sum := new(big.Int)
	for _, text := range nets {
		net, ok := new(big.Int).SetString(text, 10)
		if !ok {
			c.Fail(RulePosition, "%s gives a bank the net %q", c.network.Name(at), text)
			return
		}
		sum.Add(sum, net)
	}
	if sum.Sign() != 0 {
		c.Fail(RulePosition, "the banks' nets at %s add up to %v", c.network.Name(at), sum)
	}
}
