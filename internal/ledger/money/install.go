package money

import (
	"math/bits"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/warm"
	"meridian.example/meridian/internal/base/watch"
	"meridian.example/meridian/internal/ledger/history"
)

// Payments wait while a step's flows go into the accounts, and with millions of accounts each flow misses the cache.
// So the usual flow, which changes nothing but its own row, is installed with its row fetched ahead, and on several threads.

// shareFlows is how many flows a thread takes at a time. That is about a millisecond of work, which repays waking it (journal/accounts.md).
const shareFlows = 1 << 15

// share is one thread's part of some flows, and what it came to.
type share struct {
	sum, creditsSum uint64
	unusual         []*history.Flow
}

// PendAll is Pend for entries that were summed beforehand. No account may have two flows.
func (as *Accounts) PendAll(flows []history.Flow) {
	as.install(flows, false, func(f *history.Flow) { as.addPending(f.Account, f.In, f.Out) })
}

// Settle turns pending money final. This is where a credit from another outpost becomes
// spendable, unless an advice has made it so. No account may have two flows.
func (as *Accounts) Settle(flows []history.Flow) {
	as.install(flows, true, func(f *history.Flow) {
		a := as.takePending(f.Account, f.In, f.Out)
		if a.Final += f.Net(); f.RemoteIn != (entry.Total{}) {
			as.credit(f.Account, a, f.RemoteIn, entry.Total{})
		}
	})
}

// install gives the usual flows the effect that the rule has, and then follows the rule for the others.
func (as *Accounts) install(flows []history.Flow, settle bool, rule func(*history.Flow)) {
	if len(flows) == 0 {
		return
	}
	shares := make([]share, max(len(flows)/shareFlows, 1))
	as.Parallel(len(shares), func(i int) {
		shares[i] = as.installUsual(flows[i*len(flows)/len(shares):(i+1)*len(flows)/len(shares)], settle)
	})
	for _, s := range shares {
		as.sum, as.creditsSum = as.sum+s.sum, as.creditsSum+s.creditsSum
		for i, f := range s.unusual {
			soon, later := Upcoming(s.unusual, i)
			as.Warm((*soon).Account, (*later).Account)
			rule(f)
		}
	}
}

func (as *Accounts) installUsual(flows []history.Flow, settle bool) (s share) {
	var rows [warmAtOnce]int
	for len(flows) > 0 {
		some := flows[:min(len(flows), len(rows))]
		for i := range some {
			rows[i] = as.warmRow(some[i].Account)
			warm.At(&as.unsaved[rows[i]/64])
		}
		for i := range some {
			if f := &some[i]; rows[i] < 0 || !as.installOne(&s, rows[i], f, settle) {
				s.unusual = append(s.unusual, f)
			}
		}
		flows = flows[len(some):]
	}
	return s
}

// installOne changes nothing unless the flow is a usual one: no sum passes 64 bits, and no credit was spendable ahead of its finality.
func (as *Accounts) installOne(s *share, row int, f *history.Flow, settle bool) (usual bool) {
	id, a := f.Account, as.table.Values().Edit(row)
	low, ownCredit := a.low, settle && f.RemoteIn.Lo != 0 && id.Home() == as.home
	var carries words
	if settle {
		low.in, carries.in = bits.Sub64(low.in, f.In.Lo, 0)
		low.out, carries.out = bits.Sub64(low.out, f.Out.Lo, 0)
		low.credits, carries.credits = bits.Add64(low.credits, f.RemoteIn.Lo, 0)
	} else {
		low.in, carries.in = bits.Add64(low.in, f.In.Lo, 0)
		low.out, carries.out = bits.Add64(low.out, f.Out.Lo, 0)
	}
	hash, credits := a.hash(id, 0, 0), hashTotal(id, entry.Total{Lo: a.low.credits})
	damage := a.check - uint16(hash+credits) - a.nameCheck()
	if uint64(a.flags)|uint64(damage)|f.In.Hi|f.Out.Hi|carries.in|carries.out|carries.credits != 0 || ownCredit && as.mayBeAhead(id) {
		return false
	}
	if settle {
		a.Final += f.Net()
	}
	if ownCredit {
		a.Available += entry.Amount(f.RemoteIn.Lo)
	}
	var moreCredits uint64
	if low.credits != a.low.credits {
		moreCredits = hashTotal(id, entry.Total{Lo: low.credits}) - credits
	}
	a.low = low
	more := a.hash(id, 0, 0) - hash
	a.check += uint16(more + moreCredits)
	s.sum, s.creditsSum = s.sum+more, s.creditsSum+moreCredits
	as.unsaved.Set(row)
	as.Watches.Changed(watch.Account(id))
	return true
}
