package money

import (
	"slices"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/table"
)

// advised is one account's advised credits. It is void if advice is nil.
type advised struct {
	total  entry.Total
	advice *advice.Header
	// later is the credits beyond the advice that have cleared on arrival (R21).
	later entry.Total
	// withdrawn means that total has been lowered to what was spent.
	withdrawn bool
}

func (c advised) hash(id entry.Account) uint64 {
	if c.advice == nil {
		return 0
	}
	return hashAdvised(id, hashTotal(id, c.total)^3*hashTotal(id, c.later), c.advice.Through, c.withdrawn)
}

func hashAdvised(id entry.Account, totals uint64, through entry.Stamp, withdrawn bool) uint64 {
	state := uint64(through) << 1
	if withdrawn {
		state |= 1
	}
	return mix(totals^0x3c6ef372fe94f82b, (state^uint64(id)<<32)^0xa54ff53a5f1d36f1)
}

// withLater is the advised credits with the arrived ones beyond them.
func (c advised) withLater() entry.Total { return c.total.Plus(c.later) }

// excess is by how much one total exceeds another, or zero.
func excess(t, over entry.Total) entry.Total { return t.Max(over).Minus(over) }

// advisedAt gives an account's advised credits, which may be void.
func (as *Accounts) advisedAt(id entry.Account) advised {
	if id.Home() != as.home {
		return advised{}
	}
	defer as.table.hold(id).release()
	return as.cleared.get(id.Number())
}

// ahead is by how much c exceeds the account's final credits.
func (as *Accounts) ahead(id entry.Account, c advised) entry.Total {
	return excess(c.total, as.FinalCredit(id))
}

// advise replaces an account's advised credits, and changes what it can spend to match.
func (as *Accounts) advise(id entry.Account, old, to advised) {
	as.table.updateShard(id)
	a := as.change(id)
	as.shown = as.shown.plus(as.readvise(id, a, as.high.sums(id, a).credits, old, to, as.cleared.admit(to.advice, to.withdrawn), table.Now))
}

// readvise is advise for a row that is being changed, which has those final credits. It gives what that adds to the hashes beside the row's own.
func (as *Accounts) readvise(id entry.Account, a *Account, final entry.Total, old, to advised, header uint32, when table.When) hashes {
	a.Available += newlySpendable(old.withLater(), to.withLater(), final.Plus(as.arrivals.get(id.Number()).ahead()))
	as.cleared.set(id.Number(), to, header, when)
	return hashes{advised: to.hash(id) - old.hash(id)}
}

// eachAdvised visits the accounts that have an advice, which may be changed meanwhile.
func (as *Accounts) eachAdvised(visit func(entry.Account, advised)) {
	as.Finish()
	for n, c := range as.cleared.all {
		id := entry.NewAccount(as.home, n)
		as.Warm(id, id)
		visit(id, c)
	}
}

// Coverage says how far all the credits of each own account can be spent. The caller keeps it up to date.
func (as *Accounts) Coverage() *advice.Coverage { return &as.cleared.coverage }

// FinalCredit is all that other outposts have paid an account in the final history. It changes nothing.
func (as *Accounts) FinalCredit(id entry.Account) entry.Total {
	return as.sumsOf(id).credits
}

// News removes the credits that have cleared, and gives the rest.
func (as *Accounts) News(credits []advice.Credit) []advice.Credit {
	for _, credit := range credits {
		as.warmRow(credit.Account)
	}
	return slices.DeleteFunc(credits, as.HasCleared)
}

// HasCleared reports whether an advice's credit is no news to its account.
func (as *Accounts) HasCleared(credit advice.Credit) bool {
	return !as.advisedAt(credit.Account).isNews(credit.Total, as.FinalCredit(credit.Account))
}

// isNews reports whether a total is news to an account that has c, and those final credits.
func (c advised) isNews(total, final entry.Total) bool {
	if c.advice != nil {
		return c.withdrawn || c.total != total
	}
	return final != total
}

// yieldsTo reports whether c gives way to another advice, which it doesn't if it has told of a later time or a higher total.
func (c advised) yieldsTo(h *advice.Header, total entry.Total) bool {
	return c.advice == nil || h.Through >= c.advice.Through && !total.Less(c.total)
}

// Clear makes a chunk's credits spendable. It passes over an account that has been told of a later time or a higher total.
// It reports whether every account can now spend its total, which one whose advice was withdrawn may not.
func (as *Accounts) Clear(h *advice.Header, credits []advice.Credit) (all bool) {
	all = true
	for i, credit := range credits {
		soon, later := Upcoming(credits, i)
		as.Warm(soon.Account, later.Account)
		if old := as.advisedAt(credit.Account); old.yieldsTo(h, credit.Total) {
			// What was spent of the old advice and its later credits together may be more than either the old advice or the arrivals have alone.
			if old.later != (entry.Total{}) && as.needs(credit.Account, old, 0) && (as.Relied == nil || as.Relied.Through < h.Through) {
				as.Relied = h
			}
			as.advise(credit.Account, old, advised{total: credit.Total, advice: h})
		} else if old.total.Less(credit.Total) {
			all = false
		}
	}
	return all
}

// unspent is how much of an amount that is ahead an account still has. Other money counts as spent first.
func unspent(available entry.Amount, ahead entry.Total) entry.Amount {
	if available = max(available, 0); ahead.Less(entry.Total{Lo: uint64(available)}) {
		return entry.Amount(ahead.Lo)
	}
	return available
}

// noteReliance follows a debit that is about to be made.
func (as *Accounts) noteReliance(id entry.Account, amount entry.Amount) {
	c := as.advisedAt(id)
	if c.advice == nil || amount == 0 || as.Relied != nil && as.Relied.Through >= c.advice.Through {
		return
	}
	if as.needs(id, c, amount) {
		as.Relied = c.advice
	}
}

// needs reports whether a debit would leave the account with less than nothing, but for c.
func (as *Accounts) needs(id entry.Account, c advised, debit entry.Amount) bool {
	left := as.table.Find(id).Available - debit
	return left < 0 || entry.Total{Lo: uint64(left)}.Less(as.added(id, c))
}

// Withdraw takes back the advised money that is unspent. No debit relies on a later advice than Relied after it.
func (as *Accounts) Withdraw() {
	if !as.cleared.standing {
		return
	}
	as.eachAdvised(func(id entry.Account, c advised) {
		if !c.withdrawn {
			as.withdraw(id, c)
		}
	})
	as.cleared.standing = false
}

func (as *Accounts) withdraw(id entry.Account, c advised) {
	added, left := as.added(id, c), advised{}
	if back := (entry.Total{Lo: uint64(unspent(as.table.Find(id).Available, added))}); back != added {
		left = advised{total: c.total.Minus(back), advice: c.advice, later: c.later, withdrawn: true}
		if as.Relied != nil && as.Relied.Through < c.advice.Through {
			left.advice = as.Relied
		}
	}
	as.advise(id, c, left)
}

// RelyOn puts h in the place of every advice. It follows a Withdraw, when a closing has made sure that
// the credits up to h's stamp reach what has been spent.
func (as *Accounts) RelyOn(h *advice.Header) {
	as.eachAdvised(func(id entry.Account, c advised) {
		as.advise(id, c, advised{total: c.total, advice: h, later: c.later, withdrawn: c.withdrawn})
	})
	as.Relied = h
}

// ForgetAdvices takes back all advised money, spent or not. It is for an outpost that will not
// serve until the credits that it has spent are final.
func (as *Accounts) ForgetAdvices() {
	as.eachAdvised(func(id entry.Account, c advised) { as.advise(id, c, advised{}) })
	as.cleared.reset()
	as.Relied = nil
}

// Ahead is what an advice, or credit on arrival, has added to an account's final credits.
type Ahead struct {
	// Unspent is part of Available. Spent is the rest.
	Unspent entry.Amount
	Spent   entry.Total
	// Through is the stamp up to which all its credits can be spent. It is 0 with no advice, or a withdrawn one.
	Through entry.Stamp
}

// Total is all of it.
func (a Ahead) Total() entry.Total { return a.Spent.Plus(entry.Total{Lo: uint64(a.Unspent)}) }

// UpTo is so much of it, of which the spent part comes first.
func (a Ahead) UpTo(total entry.Total) Ahead {
	if total.Less(a.Spent) {
		return Ahead{Spent: total, Through: a.Through}
	}
	a.Unspent = unspent(a.Unspent, total.Minus(a.Spent))
	return a
}

// Ahead describes the credits that an account can spend, or has spent, before they are final.
func (as *Accounts) Ahead(id entry.Account) (a Ahead) {
	switch c := as.advisedAt(id); {
	case id.Home() != as.home:
	case c.advice == nil:
		a.Through = as.cleared.coverage.Of(id)
	case !c.withdrawn:
		a.Through = max(c.advice.Through, as.cleared.coverage.Of(id))
	}
	if ahead := as.advisedWithLater(id).Max(as.arrivedAt(id).ahead()); ahead != (entry.Total{}) {
		a.Unspent = unspent(as.table.Find(id).Available, ahead)
		a.Spent = ahead.Minus(entry.Total{Lo: uint64(a.Unspent)})
	}
	return a
}
