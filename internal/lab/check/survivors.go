package check

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"meridian.example/meridian/internal/base/entry"
)

// doubts gives, in order, the times from which a life may have seen an entry
// that is now lost. A life that outlasted an entry's loss never had it final.
func (lr *lossReview) doubts(l *Life) (from []int64) {
	for _, s := range slices.Concat(lr.suspects, lr.lostReleases) {
		if l.ended != never && s.until > l.ended {
			from = append(from, s.from)
		}
	}
	slices.Sort(from)
	return from
}

// countBefore is how many of the sorted times are before at.
func countBefore(times []int64, at int64) int {
	n, _ := slices.BinarySearch(times, at)
	return n
}

// showing is a final position in an answer. Lost entries may have made up some of it.
type showing struct {
	called, returned int64
	final, doubtful  entry.Position
}

// submit gives the Checker all the evidence that no lost entry can have affected.
func (lr *lossReview) submit() {
	lr.findLostCredits()
	doubts := map[*Life][]int64{}
	sound := func(l *Life, at int64) bool { return !l.overruled && countBefore(doubts[l], at) == 0 }
	for home, lives := range lr.lives {
		var all []showing
		for _, l := range lives {
			doubts[l] = lr.doubts(l)
			var own []showing
			for _, v := range l.views {
				lr.submitView(l, &v, sound(l, v.Returned))
				own = append(own, showing{called: v.Called, returned: v.Returned, final: v.Final})
			}
			for _, p := range l.replies {
				own = append(own, showing{called: p.Called, returned: p.Returned, final: p.Final})
			}
			lr.checkGrowth(l.home, own)
			for _, s := range own {
				if !l.overruled {
					s.doubtful = min(s.final, entry.Position(countBefore(doubts[l], s.returned)))
					all = append(all, s)
				}
			}
		}
		lr.checker.Reflected(entry.Outpost(home), 0, lr.checkGrowth(entry.Outpost(home), all))
	}
	for _, q := range lr.requests {
		lr.submitRequest(q, func(p *reply) bool { return sound(p.by, p.Returned) })
	}
	lr.submitForwards()
	lr.submitReopenings()
	lr.submitCovers()
	lr.checkCoverDates()
	lr.checkBalancesByDate()
}

// submitReopenings passes on entries that no client asks for: the empty opening of an account
// that another outpost has paid, and whose own opening is lost.
func (lr *lossReview) submitReopenings() {
	for home, stream := range lr.streams {
		for i, f := range stream {
			if f != (Fields{Kind: entry.Open, To: f.To, Memo: entry.UnclaimedName}) {
				continue
			}
			others := slices.Concat(slices.Concat(lr.streams[:home], lr.streams[home+1:])...)
			paid := slices.ContainsFunc(others, func(other Fields) bool { return other.To == f.To })
			if paid && slices.ContainsFunc(lr.suspects, func(s suspect) bool { return s.opened(f.To) }) {
				lr.checker.Acknowledged(entry.Outpost(home), Reach{Final: math.MaxInt64}, Receipt{entry.Number(i + 1), f})
				lr.outcome.Reopened++
				if w := lr.checker.watched[f.To]; w != nil {
					w.opening = 0 // the deposit was lost with the first opening
				}
			}
		}
	}
}

// checkGrowth requires that final positions never fall, allowing for the lost entries that an earlier
// one may have counted. It returns the highest position that is certain.
func (lr *lossReview) checkGrowth(home entry.Outpost, showings []showing) entry.Position {
	slices.SortFunc(showings, func(a, b showing) int { return cmp.Compare(a.returned, b.returned) })
	floors := make([]entry.Position, len(showings)+1)
	for i, s := range showings {
		floors[i+1] = max(floors[i], s.final-s.doubtful)
		if floor := floors[sort.Search(i, func(j int) bool { return showings[j].returned > s.called })]; s.final < floor {
			lr.checker.Fail(RuleGrowth, "%s showed final position %d after it had shown %d without lost entries", lr.checker.network.Name(home), s.final, floor)
		}
	}
	return floors[len(showings)]
}

func (lr *lossReview) submitView(l *Life, v *View, sound bool) {
	if v.Asked.Number != 0 && !l.overruled {
		if kept := lr.entry(v.Asked); kept != nil && v.Found == nil {
			lr.checker.Fail(RuleRead, "%s was acknowledged and kept, and a later read at its home did not find it", lr.format(v.Asked))
		} else if kept != nil && *v.Found != *kept {
			lr.checker.Fail(RuleUniqueID, "%s is a %s, and was read as a %s", lr.format(v.Asked), lr.checker.describe(*kept), lr.checker.describe(*v.Found))
		}
	}
	if lr.outcome.Views++; !sound {
		lr.outcome.Excused++
		return
	}
	lr.checker.SawHash(lr.checker.network.Name(l.home), v.Final, v.Hash)
	lr.checker.SawBalance(l.home, v.Final, v.Account, v.Balance)
	if v.Cleared != 0 {
		v.lost, v.added = lr.leeway(v.Account, v.Cleared, period{v.Called, v.Returned})
	}
	lr.checker.ReadBalance(v.Account, v.BalanceRead)
	lr.checkPeriod(l, v)
}

// submitRequest passes on a request's one payment, and each life's refusal of it.
func (lr *lossReview) submitRequest(q *request, sound func(*reply) bool) {
	// decided reports whether the life that gave an answer is the one that came to it.
	decided := func(p *reply) bool { return sound(p) && !p.Invalid && (!p.Replayed || q.sends[0].to == p.by) }
	if p := q.firstKept(); p != nil {
		t := &Attempt{Key: q.key, Fields: *lr.entry(p.ID), Answer: Answer{Number: p.ID.Number, Final: p.Final, Cleared: p.Cleared, Arrived: p.Arrived}, Called: q.sends[0].at, Returned: p.Returned}
		if !decided(p) {
			t.Final = math.MaxInt64 // nothing says which credits were final then
		}
		if lost := lr.lostWhile(q.From, t.Called, t.Returned); lost > 0 {
			lr.checker.mayHaveSpent[entry.ID{Stream: p.by.home, Number: t.Number}] = max(lost-lr.replacedOnArrival(q.From, p.Arrived, t.Called), 0)
			if p.Cleared != 0 {
				t.lost, _ = lr.leeway(q.From, p.Cleared, period{t.Called, t.Returned})
			}
		}
		t.met = lr.creditsMet(q.From, period{t.Called, t.Returned})
		lr.checker.Acknowledged(p.by.home, t.reach(), Receipt{t.Number, t.Fields})
		lr.checker.recordPayment(t)
	}
	var last *Life
	for _, p := range q.replies {
		if !p.names() && decided(p) && p.by != last {
			lr.checker.recordPayment(&Attempt{Key: q.key, Fields: q.Fields, Answer: Answer{Reason: p.Reason, Final: p.Final}, Called: q.sentTo(p.by), Returned: p.Returned})
			last = p.by
		}
	}
}
