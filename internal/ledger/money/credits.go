package money

import (
	"iter"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/table"
	"meridian.example/meridian/internal/ledger/history"
)

// An account's credits are all that other outposts have ever paid it. Advices start from the
// final ones, and are measured against them (R15).

func hashTotal(id entry.Account, t entry.Total) uint64 {
	if t == (entry.Total{}) {
		return 0
	}
	return mix(t.Lo^0x6a09e667f3bcc908, (t.Hi<<32^t.Hi>>32^uint64(id))*0xbb67ae8584caa73b+1)
}

// uncredit lowers an account's final credits. At home that takes from what it can spend, unless they have arrived or been advised.
func (as *Accounts) uncredit(id entry.Account, a *Account, less entry.Total) {
	s := as.high.sums(id, a)
	as.setSums(id, a, sums{s.in, s.out, s.credits.Minus(less)})
	if id.Home() == as.home {
		before := s.credits.Plus(as.arrivedAt(id).ahead())
		a.Available += newlySpendable(before, before.Minus(less), as.advisedAt(id).withLater())
	}
}

// credit raises the final credits of an own row that is being changed. They add to what it can spend, unless
// they had arrived or been advised. It gives what that adds to the hashes beside the row's own.
func (as *Accounts) credit(id entry.Account, a *Account, final *entry.Total, more entry.Total, when table.When) hashes {
	old := as.arrivals.get(id.Number())
	before, left := final.Plus(old.ahead()), old.settled(more)
	*final = final.Plus(more)
	a.Available += newlySpendable(before, final.Plus(left.ahead()), as.cleared.get(id.Number()).withLater())
	return as.arrivals.replace(id, old, left, when)
}

// newlySpendable is what an account gains when one sum of its credits changes. It can spend the greater of that and another.
func newlySpendable(before, after, other entry.Total) entry.Amount {
	return entry.Amount(after.Max(other).Lo - before.Max(other).Lo)
}

// FinalCreditsOf gives the final credits of many accounts, sooner than one by one. A step's background work needs no lock for it.
func (as *Accounts) FinalCreditsOf(ids []entry.Account) []entry.Total {
	totals, high := make([]entry.Total, len(ids)), as.finalHighWords()
	as.Parallel(len(ids)/shareRows+1, func(share int) {
		first := share * shareRows
		as.table.read(ids[first:min(first+shareRows, len(ids))], func(i int, a *Account) {
			totals[first+i] = entry.Total{Hi: high[ids[first+i]].credits, Lo: a.low.credits}
		})
	})
	return totals
}

// finalHighWords lets background work read final credits without the rows' flags, which payments change.
func (as *Accounts) finalHighWords() map[entry.Account]words {
	as.Finish()
	return as.high.clone().of
}

// FinalCredits lists the final credits of one outpost's accounts, where they aren't zero. It has the terms of FinalCreditsOf.
func (as *Accounts) FinalCredits(home entry.Outpost) iter.Seq2[entry.Account, entry.Total] {
	return func(yield func(entry.Account, entry.Total) bool) {
		high := as.finalHighWords()
		for id, a := range as.table.All() {
			if id.Home() != home {
				continue
			}
			if total := (entry.Total{Hi: high[id].credits, Lo: a.low.credits}); total != (entry.Total{}) && !yield(id, total) {
				return
			}
		}
	}
}

// ForgetCredits sets all final credits to zero, so that they can be counted again. No advice may be in force.
func (as *Accounts) ForgetCredits() {
	for id, a := range as.table.All() {
		if s := as.high.sums(id, a); s.credits != (entry.Total{}) {
			as.setSums(id, as.change(id), sums{in: s.in, out: s.out})
		}
	}
}

// CountCredits adds to the final credits those of entries that were settled before ForgetCredits.
func (as *Accounts) CountCredits(flows []history.Flow) {
	for i := range flows {
		if f := &flows[i]; f.RemoteIn != (entry.Total{}) {
			a := as.change(f.Account)
			s := as.high.sums(f.Account, a)
			as.setSums(f.Account, a, sums{s.in, s.out, s.credits.Plus(f.RemoteIn)})
		}
	}
}

// CreditsHash is the sum of the hashes of the credits that Hash and ArrivedHash leave out.
func (as *Accounts) CreditsHash() uint64 {
	return as.shown.credits + as.shown.advised + as.shown.arrived - as.ArrivedHash()
}
