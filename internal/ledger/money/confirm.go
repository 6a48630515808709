package money

import (
	"cmp"
	"math"
	"slices"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/table"
)

// One step can pass the advices of millions of accounts. So they are judged apart from the apply loop, which then only adopts whole pages.

// Verdict is what the final history says of the advices that it has passed.
type Verdict struct {
	reached entry.Stamp
	shares  []verdictShare
}

type verdictShare struct {
	rows  table.Filtered[advisedRow]
	upper filteredDigits
	// ended sums the hashes of the advices that are borne out. short is the lowest account whose advice is not, or 0.
	ended uint64
	short entry.Account
}

// News reports whether the verdict ends any advice.
func (v *Verdict) News() bool {
	return slices.ContainsFunc(v.shares, func(s verdictShare) bool { return s.ended != 0 })
}

// Judge gives the work of holding the advices up to Reached against the final credits.
// The work needs no lock. No advised, arrived or final credit may change until its result has been passed to End.
func (as *Accounts) Judge() func() Verdict {
	reached := as.Reached
	if oldest := as.cleared.oldest; oldest == 0 || oldest > reached {
		return func() Verdict { return Verdict{reached: reached} }
	}
	// A share keeps new accounts from being added, so it must be short.
	shares := make([]verdictShare, min(1+as.Len()/shareRows, 256))
	return func() Verdict {
		high := as.finalHighWords()
		as.Parallel(len(shares), func(i int) { shares[i] = as.judge(reached, high, i, len(shares)) })
		return Verdict{reached, shares}
	}
}

func (as *Accounts) judge(reached entry.Stamp, high map[entry.Account]words, share, shares int) (s verdictShare) {
	as.table.growing.RLock()
	defer as.table.growing.RUnlock()
	cl := &as.cleared
	borneOut := func(id entry.Account, c advised) bool {
		final := entry.Total{Hi: high[id].credits, Lo: as.table.stored.Find(id).low.credits}
		return !final.Less(c.total) && !final.Plus(as.arrivals.get(id.Number()).ahead()).Less(c.withLater())
	}
	s.rows = cl.rows.Filter(int64(reached), share, shares, func(n uint32, r advisedRow) (int64, bool) {
		through := cl.headers[r.header>>advisedFlagBits].Through
		if through > reached {
			return int64(through), true
		}
		id, c := entry.NewAccount(as.home, n), cl.unpack(n, r)
		if !borneOut(id, c) {
			s.short = cmp.Or(s.short, id)
			return int64(through), true
		}
		row, _ := as.table.stored.Lookup(id)
		as.unsaved.Set(row)
		s.ended += c.hash(id)
		return 0, false
	})
	s.upper = cl.upper.filter(int64(reached), share, shares, func(n uint32) (int64, bool) {
		c := cl.get(n)
		return int64(c.advice.Through), c.advice.Through > reached || !borneOut(entry.NewAccount(as.home, n), c)
	})
	return s
}

// End ends the advices that the final history has borne out. It gives the lowest account, if any, whose final credits fall short of its advice.
func (as *Accounts) End(v *Verdict) (short entry.Account, by *advice.Header) {
	cl, lowest := &as.cleared, int64(math.MaxInt64)
	as.Reached = 0
	for _, s := range v.shares {
		cl.rows.Adopt(s.rows)
		cl.upper.adopt(&s.upper)
		if as.shown.advised, lowest = as.shown.advised-s.ended, min(lowest, s.rows.Lowest); s.short != 0 {
			short = min(cmp.Or(short, s.short), s.short)
		}
	}
	if v.shares != nil && lowest == math.MaxInt64 {
		cl.reset()
	} else if v.shares != nil {
		cl.trim(entry.Stamp(lowest))
	}
	if short != 0 {
		return short, cl.get(short.Number()).advice
	}
	if as.Relied != nil && as.Relied.Through <= v.reached {
		as.Relied = nil
	}
	return 0, nil
}
