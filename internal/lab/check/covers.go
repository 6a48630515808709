package check

import (
	"math"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/closing"
)

// findLostCredits lists the lost credits that their payee's home can have had final or advised. A second
// outpost held each of those, and was lost while it existed.
func (lr *lossReview) findLostCredits() {
	lr.lostCredits, lr.checker.mayHaveSpent = map[entry.Account][]suspect{}, map[entry.ID]entry.Amount{}
	lives := slices.Concat(lr.lives...)
	for _, s := range slices.Concat(lr.suspects, lr.lostReleases) {
		if s.Kind == entry.Payment && s.From.Home() != s.To.Home() && slices.ContainsFunc(lives, func(l *Life) bool {
			return l.home != s.by.home && l.ended != never && s.from < l.ended && l.ended < s.until && l.held[s.by.home] >= lr.leastNumber(&s)
		}) {
			lr.lostCredits[s.To] = append(lr.lostCredits[s.To], s)
		}
	}
}

// leastNumber is the number of a lost entry. One that got no answer follows all that its life had answered for before.
func (lr *lossReview) leastNumber(s *suspect) entry.Number {
	if s.id.Number != 0 {
		return s.id.Number
	}
	var before entry.Number
	for _, p := range s.by.replies {
		if p.Returned < s.from {
			before = max(before, p.ID.Number)
		}
	}
	return before + 1
}

// inDoubt lists an account's lost credits that an advice may have counted between two times.
func (lr *lossReview) inDoubt(account entry.Account, called, returned int64) (credits []suspect) {
	counted := map[*request]bool{}
	for _, s := range lr.lostCredits[account] {
		if s.from < returned && called < s.until && !counted[s.request] {
			credits, counted[s.request] = append(credits, s), true
		}
	}
	return credits
}

// lostWhile sums those.
func (lr *lossReview) lostWhile(account entry.Account, called, returned int64) (sum entry.Amount) {
	for _, s := range lr.inDoubt(account, called, returned) {
		sum += s.Amount
	}
	return sum
}

// creditsThen is how the credits that a payment met may differ from the history's.
type creditsThen struct {
	// lost is each sum that the lost ones may have come to, in order. It is nil if they may have come to anything.
	lost []entry.Amount
	// later is the stamps of those that a restore had yet to make.
	later []entry.Stamp
}

// maxInDoubt bounds the lost credits whose every sum is tried.
const maxInDoubt = 12

// creditsMet gives nil if they were the history's. Once a credit's outpost is lost, a cover of any size may have stood in for it.
func (lr *lossReview) creditsMet(account entry.Account, call period) *creditsThen {
	then, lost := &creditsThen{lost: []entry.Amount{0}}, lr.inDoubt(account, call.from, call.until)
	for i, s := range lost {
		if i == maxInDoubt || s.by.ended < call.until {
			return &creditsThen{}
		}
		for _, sum := range then.lost {
			then.lost = append(then.lost, sum+s.Amount)
		}
	}
	for _, s := range lr.madeByRestores[account] {
		if call.until < s.made.from {
			then.later = append(then.later, s.stamp)
		} else if call.from < s.made.until {
			return &creditsThen{}
		}
	}
	if lost == nil && then.later == nil {
		return nil
	}
	slices.Sort(then.lost)
	return then
}

// standIn is a cover, or a credit from a tail, that a restore made at some time within a period.
type standIn struct {
	stream entry.Outpost
	number entry.Number
	stamp  entry.Stamp
	amount entry.Amount
	made   period
}

// leeway is by how much an advice that a call met may exceed the history's credits up to its time, and fall short of them.
// It can't have counted a stand-in that was made after the call. One cover may stand in for later credits too.
func (lr *lossReview) leeway(account entry.Account, cleared entry.Stamp, call period) (lost, added entry.Amount) {
	lost = lr.lostWhile(account, call.from, call.until)
	for _, s := range lr.madeByRestores[account] {
		if s.stamp <= cleared && call.from < s.made.until {
			if added += s.amount; call.until < s.made.from {
				lost -= s.amount
			}
		}
	}
	return max(lost, 0), added
}

// replacedOnArrival sums the stand-ins that had cleared on arrival for a call, of restores that were not over before it.
// Each took the place of lost credits, so an account can't spend both.
func (lr *lossReview) replacedOnArrival(account entry.Account, arrived Arrived, called int64) (sum entry.Amount) {
	for _, s := range lr.madeByRestores[account] {
		if s.number <= arrived.count(s.stream) && called < s.made.until {
			sum += s.amount
		}
	}
	return sum
}

// noteMadeByRestore follows a stream's entry n.
func (lr *lossReview) noteMadeByRestore(e record, n entry.Number) {
	if cut, by := lr.opening(e.stream, n); (e.kind == entry.Cover || cut.InPlace) && e.to.Home() != e.stream {
		lr.madeByRestores[e.to] = append(lr.madeByRestores[e.to], standIn{e.stream, n, e.stamp, e.amount, lr.restoreBy(e.stream, by)})
	}
}

// restoreBy is when a closing can have restored an outpost: after the last life that served without it, until one served with it.
// It is empty, and so excuses nothing, if no life is known to have served with it.
func (lr *lossReview) restoreBy(home entry.Outpost, closingID uint64) period {
	var from int64
	for _, l := range lr.lives[home] {
		switch {
		case l.opened && (l.openedBy == closingID || slices.Contains(l.branch, closingID)):
			return period{from, l.served}
		case l.opened || l.index == 0:
			from = l.ended
		}
	}
	return period{}
}

// submitCovers passes on the covers, which may bring an account no more than it has lost of credits from other outposts.
// A credit that a last disk made again is not lost, so money is conserved.
func (lr *lossReview) submitCovers() {
	lost := map[entry.Account]entry.Amount{}
	for account, credits := range lr.lostCredits {
		for _, s := range credits {
			if s.id.Number == 0 || !lr.remade(&s) {
				lost[account] += s.Amount
			}
		}
	}
	for home, stream := range lr.streams {
		for i, f := range stream {
			if f.Kind != entry.Cover {
				continue
			}
			if lost[f.To] -= f.Amount; lost[f.To] < 0 {
				lr.checker.Fail(RuleConservation, "%s brings %s %d more than it has lost", lr.checker.id(entry.Outpost(home), entry.Number(i+1)), lr.checker.network.FormatAccount(f.To), -lost[f.To])
				continue
			}
			lr.checker.Acknowledged(entry.Outpost(home), Reach{Final: math.MaxInt64}, Receipt{entry.Number(i + 1), f})
			lr.recordOwnCover(entry.Outpost(home), entry.Number(i+1), f)
			lr.outcome.Covers, lr.outcome.Covered = lr.outcome.Covers+1, lr.outcome.Covered+f.Amount
		}
	}
}

// recordOwnCover records a cover in its payee's own stream as a call that the restore made. It is no credit from elsewhere.
func (lr *lossReview) recordOwnCover(home entry.Outpost, n entry.Number, cover Fields) {
	_, by := lr.opening(home, n)
	if made := lr.restoreBy(home, by); cover.To.Home() == home && made != (period{}) {
		lr.checker.recordCall(cover.To, &Attempt{Fields: cover, Answer: Answer{Number: n}, Called: made.from, Returned: made.until}, made.from, made.until)
	}
}

// checkCoverDates requires that dates never fall within a stream or pass their stamps, and that no cover is dated after the
// debit that needs it. Only a clock that its own stream had already shown may put it later.
func (lr *lossReview) checkCoverDates() {
	latest, counts := make([]entry.Time, len(lr.streams)), make([]entry.Number, len(lr.streams))
	balances, unspent := map[entry.Account]entry.Amount{}, map[entry.Account][]record{}
	for _, e := range lr.history {
		counts[e.stream]++
		if e.accepted < latest[e.stream] || entry.Stamp(e.accepted) > e.stamp {
			lr.checker.Fail(RuleDates, "%s is dated %d, after an entry dated %d, and has stamp %d", lr.checker.id(e.stream, counts[e.stream]), e.accepted, latest[e.stream], e.stamp)
		}
		latest[e.stream] = e.accepted
		if e.kind == entry.Cover {
			if cut, _ := lr.opening(e.stream, counts[e.stream]); e.accepted > cut.Dated {
				unspent[e.to] = append(unspent[e.to], e)
				continue
			}
		}
		for balances[e.from] -= e.amount; balances[e.from] < 0 && len(unspent[e.from]) > 0; unspent[e.from] = unspent[e.from][1:] {
			cover := unspent[e.from][0]
			if balances[e.from] += cover.amount; cover.accepted > e.accepted {
				lr.checker.Fail(RuleDates, "%s is dated %d, and spends a cover that is dated %d", lr.checker.id(e.stream, counts[e.stream]), e.accepted, cover.accepted)
			}
		}
		balances[e.to] += e.amount
	}
}

// opening gives the cut that began the incarnation of a stream's number n, if one did, and its closing's ID.
func (lr *lossReview) opening(stream entry.Outpost, n entry.Number) (opening closing.Cut, by uint64) {
	for _, c := range lr.checker.Closings {
		if cut, ok := c.Cut(stream); ok && cut.Count < n {
			opening, by = cut, c.ID
		}
	}
	return opening, by
}

// checkPeriod requires that no later entry is dated in a period that a read showed as final.
func (lr *lossReview) checkPeriod(l *Life, v *View) {
	if int(v.Final) < len(lr.earliestFrom) && lr.earliestFrom[v.Final] < v.FinalBefore {
		lr.checker.Fail(RuleDates, "%s showed all before %d as final by position %d, and a later entry is dated %d",
			lr.checker.network.Name(l.home), v.FinalBefore, v.Final, lr.earliestFrom[v.Final])
	}
}

// earliestDates gives, for each index of a history, the earliest date from there on.
func earliestDates(history []record) []entry.Time {
	dates, earliest := make([]entry.Time, len(history)), entry.Time(never)
	for i := len(history) - 1; i >= 0; i-- {
		earliest = min(earliest, history[i].accepted)
		dates[i] = earliest
	}
	return dates
}
