package check

import (
	"cmp"
	"container/heap"
	"math"
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// datedCredit is a dated payment that has not been released.
type datedCredit struct {
	release  entry.Time
	stamp    entry.Stamp
	position entry.Position
	amount   entry.Amount
	to       entry.Account
	local    bool
}

// creditHeap has its first credit by some order at the top.
type creditHeap struct {
	credits []datedCredit
	byStamp bool // and not by release time first
}

func (h *creditHeap) Len() int      { return len(h.credits) }
func (h *creditHeap) Swap(i, j int) { h.credits[i], h.credits[j] = h.credits[j], h.credits[i] }
func (h *creditHeap) Push(c any)    { h.credits = append(h.credits, c.(datedCredit)) }

func (h *creditHeap) Less(i, j int) bool {
	a, b := &h.credits[i], &h.credits[j]
	if h.byStamp || a.release == b.release {
		return a.stamp < b.stamp
	}
	return a.release < b.release
}

func (h *creditHeap) Pop() any {
	last := h.credits[len(h.credits)-1]
	h.credits = h.credits[:len(h.credits)-1]
	return last
}

// releasing is what a replay knows of the dated payments to one outpost (R23).
type releasing struct {
	// early has those whose time no release has passed, and notFinal those that one passed before they were final.
	early, notFinal creditHeap
	last            entry.Extra
}

// creditDated is credit for a dated payment.
func (r *replay) creditDated(e *record) {
	a := r.payee(e)
	a.balance, a.dated = a.balance+e.amount, a.dated+e.amount
	if home := e.to.Home(); int(home) < len(r.streams) {
		heap.Push(&r.streams[home].releasing.early, datedCredit{e.release(), e.stamp, r.reader.position, e.amount, e.to, home == e.stream})
	}
}

// release frees the payments that a release entry reaches.
func (r *replay) release(e *record) {
	s, reach := &r.streams[e.stream].releasing, e.extras.Fields()
	switch {
	case !e.from.None() || !e.to.None() || e.amount != 0:
		r.fail(RuleFormat, "%s is a %s", r.id(e), r.describe(e.fields()))
	case reach.Release > e.accepted && !r.roster.windingUp.Has(e.stream) &&
		!r.Closings.BeginsWithTail(e.stream, r.streams[e.stream].count): // a restore may date a tail back
		r.fail(RuleRelease, "%s releases payments up to the time %d, when its outpost's clock showed %d", r.id(e), reach.Release, e.accepted)
	case reach.Final >= e.stamp:
		r.fail(RuleRelease, "%s has the stamp %d, and takes all up to %d for final", r.id(e), e.stamp, reach.Final)
	case reach.Final < s.last.Final || cmp.Or(cmp.Compare(reach.Release, s.last.Release), cmp.Compare(reach.Last, s.last.Last)) < 0:
		r.fail(RuleRelease, "%s takes back some of what its outpost had released", r.id(e))
	}
	s.last, s.notFinal.byStamp = reach, true
	freed := map[entry.Account]entry.Amount{}
	for s.early.Len() > 0 && cmp.Or(cmp.Compare(s.early.credits[0].release, reach.Release), cmp.Compare(s.early.credits[0].stamp, reach.Last)) <= 0 {
		if c := heap.Pop(&s.early).(datedCredit); c.local {
			r.free(e, c, freed)
		} else {
			heap.Push(&s.notFinal, c)
		}
	}
	for s.notFinal.Len() > 0 && s.notFinal.credits[0].stamp <= reach.Final {
		r.free(e, heap.Pop(&s.notFinal).(datedCredit), freed)
	}
	for account, amount := range freed {
		r.recordRelease(account, r.streams[e.stream].count, amount)
	}
}

// free releases one payment, and adds it to freed if its payee is watched.
func (r *replay) free(by *record, c datedCredit, freed map[entry.Account]entry.Amount) {
	a := r.accounts.at(c.to)
	a.dated -= c.amount
	if c.release > by.accepted && r.roster.windingUp.Has(by.stream) {
		r.roster.early[earlyCredit{c.to, c.amount, c.release}]++
	}
	if a.watched {
		freed[c.to] += c.amount
	}
	if c.local || by.stream != r.history.Outpost {
		return
	}
	if reach, known := r.spending.reachAt(r.streams[by.stream].count); known && reach.Final < c.position {
		r.fail(RuleRelease, "%s releases the payment at position %d, when no more than %d were final", r.id(by), c.position, reach.Final)
	}
}

// recordRelease puts a release among an account's calls, as a payment that nobody asked for. It lies between those with the nearest numbers.
func (c *Checker) recordRelease(account entry.Account, number entry.Number, amount entry.Amount) {
	t := &Attempt{Fields: Fields{To: account, Amount: amount}, Answer: Answer{Number: number}, Returned: math.MaxInt64}
	c.mu.Lock()
	for _, call := range c.watched[account].calls {
		if other, ok := call.Input.(*Attempt); ok && other.Number > number {
			t.Returned = min(t.Returned, other.Returned)
		} else if ok && other.Accepted() {
			t.Called = max(t.Called, other.Called)
		}
	}
	c.mu.Unlock()
	c.recordCall(account, t, t.Called, max(t.Called, t.Returned))
}

// release is the time of a dated payment, or 0 for any other entry.
func (r *record) release() entry.Time {
	if r.extras.None() || r.kind != entry.Payment {
		return 0
	}
	return r.extras.Fields().Release
}

// Released records an entry that the life made by itself after some time: a release, an expiry, a forwarded payment, an assignment or a day's close. No answer names one, but reads show its effects.
func (l *Life) Released(id entry.ID, f *Fields, after int64) {
	l.releases = append(l.releases, suspect{request: &request{Fields: *f}, by: l, id: id, batch: entry.Range{First: id.Number, Last: id.Number}, from: after, until: never})
}

// findLostReleases lists the release entries that a restore has lost, or made again under other ids.
// Each excuses the reads that may have shown it, so it needs the same excuse as a lost payment does.
func (lr *lossReview) findLostReleases() {
	seen := map[entry.ID]bool{} // a later life may report what it has inherited
	for _, l := range slices.Concat(lr.lives...) {
		for _, s := range l.releases {
			if seen[s.id] || lr.entry(s.id) != nil {
				continue
			}
			switch last := lr.lastChance(&s); {
			case last != nil:
				s.until = lr.recovered(last)
			case l.ended == never:
				lr.checker.Fail(RuleLoss, "the release %s is lost, though its outpost never was", lr.format(s.id))
			case !lr.cameFromATail(&s):
				lr.checker.Fail(RuleLoss, "the release %s is lost, though its outpost's first %d entries were safe", lr.format(s.id), lr.safe(l))
			}
			seen[s.id], lr.lostReleases = true, append(lr.lostReleases, s)
		}
	}
}
