package money

import (
	"iter"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/table"
	"meridian.example/meridian/internal/ledger/history"
)

// An account's credits are all that other outposts have ever paid it. Advices start from the
// final ones, and are measured against them (R15). An Account has no room left, so they are kept
// beside the table, under the same indexes.

// credits is every account's final credits.
type credits struct {
	final table.List[entry.Total] // it may be shorter than the table
	sum   uint64                  // of their hashes
}

func (c *credits) at(i int) entry.Total {
	if i >= c.final.Len() {
		return entry.Total{}
	}
	return *c.final.At(i)
}

func (c *credits) set(i int, id entry.Account, total entry.Total) {
	c.final.Extend(i + 1)
	final := c.final.Edit(i)
	c.sum += hashTotal(id, total) - hashTotal(id, *final)
	*final = total
}

func hashTotal(id entry.Account, t entry.Total) uint64 {
	if t == (entry.Total{}) {
		return 0
	}
	return mix(t.Lo^0x6a09e667f3bcc908, (t.Hi<<32^t.Hi>>32^uint64(id))*0xbb67ae8584caa73b+1)
}

// credit changes an account's final credits. At home it can spend the greatest of those, its arrived and its advised ones.
func (as *Accounts) credit(id entry.Account, a *Account, more, less entry.Total) {
	i := as.table.Index(id)
	before := as.credits.at(i)
	after := before.Plus(more).Minus(less)
	as.credits.set(i, id, after)
	if id.Home() != as.home {
		return
	}
	if as.Arrivals != nil {
		was, is := as.Arrivals.Settle(id, more)
		before, after = before.Plus(was), after.Plus(is)
	}
	if c := as.cleared.table.Find(id); c != nil && c.advice != nil {
		before, after = before.Max(c.total), after.Max(c.total)
	}
	a.Available += entry.Amount(after.Lo - before.Lo)
}

// FinalCredits lists the final credits of one outpost's accounts, where they aren't zero.
func (as *Accounts) FinalCredits(home entry.Outpost) iter.Seq2[entry.Account, entry.Total] {
	return func(yield func(entry.Account, entry.Total) bool) {
		for i, id := range as.table.Accounts() {
			if id.Home() == home && as.credits.at(i) != (entry.Total{}) && !yield(id, as.credits.at(i)) {
				return
			}
		}
	}
}

// ForgetCredits sets all final credits to zero, so that they can be counted again. No advice may be in force.
func (as *Accounts) ForgetCredits() { as.credits = credits{} }

// CountCredits adds to the final credits those of entries that were settled before ForgetCredits.
func (as *Accounts) CountCredits(flows []history.Flow) {
	for i := range flows {
		if f := &flows[i]; f.RemoteIn != (entry.Total{}) {
			index := as.table.Index(f.Account)
			as.credits.set(index, f.Account, as.credits.at(index).Plus(f.RemoteIn))
		}
	}
}

// CreditsHash is to the final and the advised credits what Hash is to the accounts.
func (as *Accounts) CreditsHash() uint64 { return as.credits.sum + as.cleared.sum }
