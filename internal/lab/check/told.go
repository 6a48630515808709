package check

import (
	"cmp"
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// CreditRead is what a payee's home said of an undated credit from another outpost.
type CreditRead struct {
	ID     entry.ID
	Payee  entry.Account
	Amount entry.Amount
	// Spendable means that it was called spendable or final. By is its spendable_by, or 0.
	Spendable bool
	By        entry.Time
	Stamp     entry.Stamp
	// Unknown means that the outpost lacked the entry. An advice may have let the payee spend it all the same.
	// Advised, if it is set, is how far advices reached in a balance of the payee that was read first, after Clock.
	Unknown bool
	Advised *entry.Stamp
	// Clock is a time that the outpost's committed clock had reached before the read, or 0.
	Clock            entry.Time
	Called, Returned int64 // on the clock of Attempt
}

// showsWaiting reports whether the read proves that its credit, which has that stamp, could not yet be spent.
func (read *CreditRead) showsWaiting(stamp entry.Stamp) bool {
	return !read.Spendable && (!read.Unknown || read.Advised != nil && *read.Advised < stamp)
}

// SawCredit records such a read for Credits. All of them are kept in memory.
func (c *Checker) SawCredit(read CreditRead) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.creditReads = append(c.creditReads, read)
}

// withdrawals is when an outpost may take back unspent credits that aren't final: in a restore, and as credit on arrival ends.
func (c *Checker) withdrawals(home entry.Outpost) []period {
	return slices.Concat(c.restores, c.outposts[home].choseFinal)
}

// binds reports whether a read is a promise to a later call.
func (c *Checker) binds(read *CreditRead, later period) bool {
	between := func(w period) bool { return w.from <= later.until && read.Called <= w.until }
	return read.Spendable && read.Returned < later.from && !slices.ContainsFunc(c.withdrawals(read.Payee.Home()), between)
}

// Credits tests that a credit which was called spendable stays so, and is in each later balance of a watched payee.
// It also tests that no credit was incoming after its spendable_by. Call it after Histories. It returns how many reads it tested.
func (c *Checker) Credits() int {
	slices.SortStableFunc(c.creditReads, func(a, b CreditRead) int { return cmp.Compare(a.Returned, b.Returned) })
	type answer struct {
		id        entry.ID
		spendable bool
	}
	earlier, promised := map[answer][]*CreditRead{}, map[entry.Account][]*CreditRead{}
	for i := range c.creditReads {
		read := &c.creditReads[i]
		for _, before := range earlier[answer{read.ID, !read.Spendable}] {
			c.compareCreditReads(before, read)
		}
		same := answer{read.ID, read.Spendable}
		if earlier[same] = append(earlier[same], read); read.Spendable {
			promised[read.Payee] = append(promised[read.Payee], read)
		}
	}
	for account, w := range c.watched {
		for _, call := range w.calls {
			if balance, ok := call.Input.(BalanceRead); ok {
				c.comparePromised(w, promised[account], &balance)
			}
		}
	}
	return len(c.creditReads)
}

func (c *Checker) compareCreditReads(before, read *CreditRead) {
	switch {
	case !read.Spendable && c.binds(before, period{read.Called, read.Returned}):
		c.Fail(RuleStays, "%s was called spendable, and then incoming", c.network.FormatID(read.ID))
	case before.showsWaiting(read.Stamp) && before.Returned < read.Called && read.By != 0 && read.By < before.Clock:
		c.Fail(RuleStays, "%s is said to have been spendable by %v, but was incoming at %v", c.network.FormatID(read.ID), read.By.UTC(), before.Clock.UTC())
	}
}

// comparePromised tests one balance against the credits that its account had been promised.
func (c *Checker) comparePromised(w *watchedAccount, promised []*CreditRead, balance *BalanceRead) {
	var sum entry.Amount
	counted := map[entry.ID]bool{}
	for _, read := range promised {
		if read.Returned >= balance.Called {
			break
		}
		kept := w.arrivals[read.ID.Stream]
		i, found := slices.BinarySearchFunc(kept, read.ID.Number, func(a arrival, n entry.Number) int { return cmp.Compare(a.number, n) })
		if found && kept[i].position > balance.Final && !counted[read.ID] && c.binds(read, period{balance.Called, balance.Returned}) {
			counted[read.ID], sum = true, sum+read.Amount
		}
	}
	if sum > balance.Ahead {
		c.Fail(RuleStays, "credits of %d to %s that lie after position %d were called spendable, and a later balance has %d",
			sum, c.network.FormatAccount(promised[0].Payee), balance.Final, balance.Ahead)
	}
}
