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
func (in *inquest) doubts(l *Life) (from []int64) {
	for _, s := range in.suspects {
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

// handOver gives the Checker all evidence that no lost entry can have touched.
func (in *inquest) handOver() {
	doubts := map[*Life][]int64{}
	sound := func(l *Life, at int64) bool { return !l.overruled && countBefore(doubts[l], at) == 0 }
	for home, lives := range in.lives {
		var all []showing
		for _, l := range lives {
			doubts[l] = in.doubts(l)
			var own []showing
			for _, v := range l.views {
				in.handOverView(l, &v, sound(l, v.Returned))
				own = append(own, showing{called: v.Called, returned: v.Returned, final: v.Final})
			}
			for _, p := range l.replies {
				own = append(own, showing{called: p.Called, returned: p.Returned, final: p.Final})
			}
			in.checkGrowth(l.home, own)
			for _, s := range own {
				if !l.overruled {
					s.doubtful = min(s.final, entry.Position(countBefore(doubts[l], s.returned)))
					all = append(all, s)
				}
			}
		}
		in.checker.Reflected(entry.Outpost(home), 0, in.checkGrowth(entry.Outpost(home), all))
	}
	for _, q := range in.requests {
		in.handOverRequest(q, func(p *reply) bool { return sound(p.by, p.Returned) })
	}
	in.handOverReopenings()
}

// handOverReopenings passes on the only entries that no client asks for: an empty
// opening of an account that another outpost has paid, and whose own opening is lost.
func (in *inquest) handOverReopenings() {
	for home, stream := range in.streams {
		for i, f := range stream {
			if f != (Fields{Kind: entry.Open, To: f.To, Memo: entry.UnclaimedName}) {
				continue
			}
			others := slices.Concat(slices.Concat(in.streams[:home], in.streams[home+1:])...)
			paid := slices.ContainsFunc(others, func(other Fields) bool { return other.To == f.To })
			if paid && slices.ContainsFunc(in.suspects, func(s suspect) bool { return s.opened(f.To) }) {
				in.checker.Acknowledged(entry.Outpost(home), math.MaxInt64, Receipt{entry.Number(i + 1), f})
				in.outcome.Reopened++
			}
		}
	}
}

// checkGrowth requires that no final position is below what is sure of an earlier one. It gives the highest that is sure.
func (in *inquest) checkGrowth(home entry.Outpost, showings []showing) entry.Position {
	slices.SortFunc(showings, func(a, b showing) int { return cmp.Compare(a.returned, b.returned) })
	floors := make([]entry.Position, len(showings)+1)
	for i, s := range showings {
		floors[i+1] = max(floors[i], s.final-s.doubtful)
		if floor := floors[sort.Search(i, func(j int) bool { return showings[j].returned > s.called })]; s.final < floor {
			in.checker.Fail(RuleGrowth, "%s showed final position %d after it had shown %d without lost entries", in.checker.network.Name(home), s.final, floor)
		}
	}
	return floors[len(showings)]
}

func (in *inquest) handOverView(l *Life, v *View, sound bool) {
	if v.Asked.Number != 0 && !l.overruled {
		if kept := in.entry(v.Asked); kept != nil && v.Found == nil {
			in.checker.Fail(RuleRead, "%s was acknowledged and kept, and a later read at its home did not find it", in.format(v.Asked))
		} else if kept != nil && *v.Found != *kept && !in.salvagedAfter(l) {
			in.checker.Fail(RuleUniqueID, "%s is a %s, and was read as a %s", in.format(v.Asked), in.checker.describe(*kept), in.checker.describe(*v.Found))
		}
	}
	if in.outcome.Views++; !sound {
		in.outcome.Excused++
		return
	}
	in.checker.SawHash(in.checker.network.Name(l.home), v.Final, v.Hash)
	in.checker.SawBalance(l.home, v.Final, v.Account, v.Balance)
	in.checker.ReadBalance(v.Account, v.BalanceRead)
}

// handOverRequest passes on a request's one payment, and each life's refusal of it.
func (in *inquest) handOverRequest(q *request, sound func(*reply) bool) {
	// decided reports whether the life that gave an answer is the one that came to it.
	decided := func(p *reply) bool { return sound(p) && !p.Invalid && (!p.Replayed || q.sends[0].to == p.by) }
	if p := q.firstKept(); p != nil {
		t := &Attempt{Key: q.key, Fields: *in.entry(p.ID), Answer: Answer{Number: p.ID.Number, Final: p.Final}, Called: q.sends[0].at, Returned: p.Returned}
		if !decided(p) {
			t.Final = math.MaxInt64 // nothing says which credits were final then
		}
		in.checker.Acknowledged(p.by.home, t.Final, Receipt{t.Number, t.Fields})
		in.checker.recordPayment(t)
	}
	var last *Life
	for _, p := range q.replies {
		if !p.names() && decided(p) && p.by != last {
			in.checker.recordPayment(&Attempt{Key: q.key, Fields: q.Fields, Answer: Answer{Reason: p.Reason, Final: p.Final}, Called: q.sentTo(p.by), Returned: p.Returned})
			last = p.by
		}
	}
}
