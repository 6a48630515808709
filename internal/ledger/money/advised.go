package money

import (
	"cmp"
	"slices"
	"sync/atomic"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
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
	through := uint64(c.advice.Through) << 1
	if c.withdrawn {
		through |= 1
	}
	return mix(hashTotal(id, c.total)^3*hashTotal(id, c.later)^0x3c6ef372fe94f82b, (through^uint64(id)<<32)^0xa54ff53a5f1d36f1)
}

// ahead is by how much c exceeds the account's final credits.
func (as *Accounts) ahead(id entry.Account, c advised) entry.Total {
	final := as.sumsOf(id).credits
	return c.total.Max(final).Minus(final)
}

// aheadWithLater is by how much c and the arrived credits beyond it exceed the account's final credits.
func (as *Accounts) aheadWithLater(id entry.Account, c advised) entry.Total {
	return as.ahead(id, advised{total: c.total.Plus(c.later)})
}

// advise replaces an account's advised credits, and changes what it can spend to match.
func (as *Accounts) advise(id entry.Account, old, to advised) {
	a := as.change(id)
	unadvised := as.high.sums(id, a).credits.Plus(as.arrived(id))
	a.Available += newlySpendable(old.total.Plus(old.later), to.total.Plus(to.later), unadvised)
	as.cleared.replace(id, old, to)
}

// Coverage says how far all the credits of each own account can be spent. The caller keeps it up to date.
func (as *Accounts) Coverage() *advice.Coverage { return &as.cleared.coverage }

// FinalCredit is all that other outposts have paid an account in the final history. It changes nothing.
func (as *Accounts) FinalCredit(id entry.Account) entry.Total {
	return as.sumsOf(id).credits
}

// News removes the credits that have cleared, and gives the rest.
func (as *Accounts) News(credits []advice.Credit) []advice.Credit {
	as.table.expectOwn(len(credits))
	for _, credit := range credits {
		as.warmRow(credit.Account)
	}
	return slices.DeleteFunc(credits, as.HasCleared)
}

// HasCleared reports whether an advice's credit is no news to its account.
func (as *Accounts) HasCleared(credit advice.Credit) bool {
	if c := as.cleared.get(credit.Account); c.advice != nil {
		return !c.withdrawn && c.total == credit.Total
	}
	return as.FinalCredit(credit.Account) == credit.Total
}

// Clear makes a chunk's credits spendable. It passes over an account that has been told of a later time or a higher total.
// It reports whether every account can now spend its total, which one whose advice was withdrawn may not.
func (as *Accounts) Clear(h *advice.Header, credits []advice.Credit) (all bool) {
	all = true
	for i, credit := range credits {
		soon, later := Upcoming(credits, i)
		as.Warm(soon.Account, later.Account)
		if old := as.cleared.get(credit.Account); old.advice == nil || h.Through >= old.advice.Through && !credit.Total.Less(old.total) {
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
	c := as.cleared.get(id)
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
	for id, c := range as.cleared.all {
		if as.Warm(id, id); !c.withdrawn {
			as.withdraw(id, c)
		}
	}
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
	for id, c := range as.cleared.all {
		as.cleared.replace(id, c, advised{total: c.total, advice: h, later: c.later, withdrawn: c.withdrawn})
	}
	as.Relied = h
}

// ForgetAdvices takes back all advised money, spent or not. It is for an outpost that will not
// serve until the credits that it has spent are final.
func (as *Accounts) ForgetAdvices() {
	for id, c := range as.cleared.all {
		as.Warm(id, id)
		as.advise(id, c, advised{})
	}
	as.cleared.reset()
	as.Relied = nil
}

// Confirm ends the advices that the final history has passed, now that all up to reached is settled.
// It gives the lowest account, if any, whose final credits fall short of such an advice.
func (as *Accounts) Confirm(reached entry.Stamp) (short entry.Account, by *advice.Header) {
	if cl := &as.cleared; cl.oldest != 0 && cl.oldest <= reached {
		if short = as.endConfirmed(reached); short != 0 {
			by = cl.get(short).advice
		}
		cl.trim()
	}
	if by == nil && as.Relied != nil && as.Relied.Through <= reached {
		as.Relied = nil
	}
	return short, by
}

// sharePages is how many pages of advised credits repay waking a thread.
const sharePages = 32

// endConfirmed ends the advices that the final history has passed and borne out. It gives the lowest account whose
// advice it has passed and not borne out, or 0. One step can pass a million, so threads share them.
func (as *Accounts) endConfirmed(reached entry.Stamp) entry.Account {
	cl := &as.cleared
	as.table.expectOwn(cl.rows.Len())
	var ended atomic.Uint64
	shares := slices.Collect(slices.Chunk(cl.rows.PagesUpTo(int64(reached)), sharePages))
	short := make([]entry.Account, len(shares))
	as.Parallel(len(shares), func(share int) {
		var sum uint64
		keep := func(id entry.Account, r advisedRow) bool {
			if r.through > reached {
				return true
			}
			c := cl.headers.unpack(r)
			if as.ahead(id, c).Max(as.added(id, c)) != (entry.Total{}) {
				short[share] = cmp.Or(short[share], id)
				return true
			}
			sum += c.hash(id)
			return false
		}
		for _, page := range shares[share] {
			cl.rows.Filter(page, keep)
		}
		ended.Add(sum)
	})
	cl.sum -= ended.Load()
	return cmp.Or(short...)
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
	switch c := as.cleared.get(id); {
	case id.Home() != as.home:
	case c.advice == nil:
		a.Through = as.cleared.coverage.Of(id)
	case !c.withdrawn:
		a.Through = max(c.advice.Through, as.cleared.coverage.Of(id))
	}
	if ahead := as.advisedWithLater(id).Max(as.arrived(id)); ahead != (entry.Total{}) {
		a.Unspent = unspent(as.table.Find(id).Available, ahead)
		a.Spent = ahead.Minus(entry.Total{Lo: uint64(a.Unspent)})
	}
	return a
}
