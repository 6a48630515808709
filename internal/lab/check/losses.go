package check

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// Outcome counts what a run's restores came to.
type Outcome struct {
	// Lost payments had been acknowledged. Stranded ones, among them, were in a last disk's tail, from a payment to a lost opening on.
	Lost, Stranded int
	// Remade payments had been acknowledged, and a salvaged disk kept them under new ids.
	Remade int
	// Reopened accounts had been paid by another outpost, and lost their openings.
	Reopened int
	// Covers stand in for credits that were spent and lost, and Covered is their sum.
	Covers  int
	Covered entry.Amount
	// Duplicates is the answers of possible_duplicate.
	Duplicates int
	// Views is the reads, and Excused those that may have shown a lost entry.
	Views, Excused int
}

// lossReview judges the evidence against the history that the run ended with.
type lossReview struct {
	*Restores
	name     func(entry.Outpost, entry.Number) entry.ID
	streams  [][]Fields
	suspects []suspect
	// lostReleases have no requests.
	lostReleases []suspect
	// history has no memos, and earliestFrom is its earliestDates.
	history      []record
	earliestFrom []entry.Time
	// lostCredits is by payee: see findLostCredits.
	lostCredits map[entry.Account][]suspect
	// madeByRestores is by payee too: see leeway.
	madeByRestores map[entry.Account][]standIn
	outcome        Outcome
}

// suspect is a request that made, or may have made, an entry that was then lost.
type suspect struct {
	*request
	by *Life
	id entry.ID // zero if it got no answer
	// batch is the numbers of its atomic batch, or else its own. It is safe only if they all are.
	batch entry.Range
	// The entry can have existed only between these times.
	from, until int64
}

// Settle judges the run by its whole history in packed form, whose entries name
// gives the ids of. Call it before Histories.
func (r *Restores) Settle(packed []byte, name func(entry.Outpost, entry.Number) entry.ID) (Outcome, error) {
	lr := &lossReview{Restores: r, name: name}
	if err := lr.read(packed); err != nil {
		return Outcome{}, err
	}
	lr.checkIDs()
	lr.answerForRetired()
	for _, q := range r.requests {
		lr.findSuspects(q)
		lr.checkRetries(q)
	}
	lr.checkLosses()
	lr.findLostReleases()
	lr.checkPayees()
	for _, lives := range r.lives {
		for _, l := range lives {
			lr.checkKeys(l)
			lr.checkKnownPayees(l)
			lr.checkCancellations(l)
			lr.checkVault(l)
			lr.checkBatches(l)
			lr.checkOverruling(l)
			lr.checkBranch(l)
			if l.ended != never {
				r.checker.restores = append(r.checker.restores, period{l.ended, r.recovered(l)})
			}
		}
	}
	lr.submit()
	return lr.outcome, nil
}

func (lr *lossReview) read(packed []byte) error {
	lr.streams, lr.madeByRestores = make([][]Fields, len(lr.lives)), map[entry.Account][]standIn{}
	for reader := newPackedReader(bytes.NewReader(packed)); ; {
		var e record
		if err := reader.next(&e); errors.Is(err, io.EOF) {
			lr.earliestFrom = earliestDates(lr.history)
			return nil
		} else if err != nil {
			return err
		}
		if int(e.stream) >= len(lr.streams) {
			continue // Histories reports it
		}
		lr.streams[e.stream] = append(lr.streams[e.stream], e.fields())
		e.memo = nil
		lr.history = append(lr.history, e)
		lr.noteMadeByRestore(e, entry.Number(len(lr.streams[e.stream])))
	}
}

// entry gives the history's entry with an id, or nil.
func (lr *lossReview) entry(id entry.ID) *Fields {
	if stream := lr.streams[id.Stream]; id.Number <= entry.Number(len(stream)) && lr.name(id.Stream, id.Number) == id {
		return &stream[id.Number-1]
	}
	return nil
}

func (lr *lossReview) format(id entry.ID) string { return lr.checker.network.FormatID(id) }

// checkIDs finds which answers were kept, and requires that no id stands for two requests.
func (lr *lossReview) checkIDs() {
	first := map[entry.ID]*reply{}
	for _, q := range lr.requests {
		for _, p := range q.replies {
			if !p.names() {
				continue
			}
			held, other := lr.entry(p.ID), first[p.ID]
			p.kept = held != nil && q.admits(*held)
			switch {
			case held != nil && !p.kept:
				lr.checker.Fail(RuleUniqueID, "%s was given to a %s, and now names a %s", lr.format(p.ID), lr.checker.describe(q.Fields), lr.checker.describe(*held))
			case other == nil:
				first[p.ID] = p
			case other.to != q:
				lr.checker.Fail(RuleUniqueID, "%s was given to key %s and to key %s", lr.format(p.ID), other.to.key, q.key)
			}
		}
	}
}

// answerForRetired stands in for the retries that would have shown the new ids of entries which a restore made again.
// An outpost that is lost after its last entry answers no more, so its clients can only find their entries in the history.
func (lr *lossReview) answerForRetired() {
	claimed := map[entry.ID]bool{}
	for _, q := range lr.requests {
		if p := q.firstKept(); p != nil {
			claimed[p.ID] = true
		}
	}
	for _, q := range lr.requests {
		i := slices.IndexFunc(q.replies, (*reply).names)
		if i < 0 {
			continue
		}
		old := q.replies[i].ID
		lives := lr.lives[old.Stream]
		last := lives[len(lives)-1]
		for n := old.Number; last.retired && last.replies == nil && q.firstKept() == nil && int(n) <= len(lr.streams[old.Stream]); n++ {
			cut, _ := lr.opening(old.Stream, n)
			if id := lr.name(old.Stream, n); cut.Remade > 0 && !claimed[id] && q.admits(*lr.entry(id)) {
				claimed[id] = true
				q.replies = append(q.replies, &reply{Reply: Reply{ID: id, Replayed: true, Returned: lives[len(lives)-2].ended}, by: last, to: q, kept: true})
			}
		}
	}
}

// firstKept is the first answer that named an entry which is still there, or nil.
func (q *request) firstKept() *reply {
	if i := slices.IndexFunc(q.replies, func(p *reply) bool { return p.kept }); i >= 0 {
		return q.replies[i]
	}
	return nil
}

// checkRetries requires one payment at most, and one answer from each life.
func (lr *lossReview) checkRetries(q *request) {
	kept := q.firstKept()
	for i, p := range q.replies {
		if p.Invalid && p.names() {
			lr.outcome.Duplicates++
		}
		switch {
		case p.kept && p.ID != kept.ID:
			lr.checker.Fail(RuleRetry, "key %s paid twice, as %s and as %s", q.key, lr.format(kept.ID), lr.format(p.ID))
		case kept != nil && p.by.index > kept.by.index && !p.kept && !p.Invalid && !p.by.overruled:
			lr.checker.Fail(RuleRetry, "key %s is paid as %s, and a later life said %q and %s", q.key, lr.format(kept.ID), p.Reason, lr.format(p.ID))
		}
		for _, earlier := range q.replies[:i] {
			if earlier.by == p.by && !earlier.Invalid && !p.Invalid && (earlier.ID != p.ID || earlier.Reason != p.Reason || !earlier.Replayed && !p.Replayed) {
				lr.checker.Fail(RuleRetry, "key %s got %+v, and then %+v", q.key, earlier.Reply, p.Reply)
			}
		}
	}
}

// checkKeys requires that a life remembers every answer that its backup has.
// The backup has all that was answered before one of its entries was asked for.
func (lr *lossReview) checkKeys(l *Life) {
	b := l.backup
	if b.Of == nil || b.Salvaged {
		return
	}
	var made int64
	for _, p := range b.Of.replies {
		if p.kept && !p.Replayed && !p.Invalid && p.ID.Number <= b.Count {
			made = max(made, p.Called)
		}
	}
	for _, now := range l.replies {
		for _, then := range now.to.replies {
			recorded := then.by == b.Of && then.Returned < made && !then.Invalid && (then.kept || !then.names())
			outdated := now.Invalid && !then.names() && lr.paidSince(now.to, then)
			if recorded && !outdated && (now.ID != then.ID || now.Reason != then.Reason) {
				lr.checker.Fail(RuleRetry, "key %s got %+v before its backup was made, and %+v after the restore", now.to.key, then.Reply, now.Reply)
			}
		}
	}
}

// checkBatches requires that the rows of an atomic batch, as a life answered them, are all kept or all gone.
func (lr *lossReview) checkBatches(l *Life) {
	first := map[entry.Range]*reply{}
	for _, p := range l.replies {
		if other := first[p.Batch]; other == nil {
			first[p.Batch] = p
		} else if p.Batch != (entry.Range{}) && other.kept != p.kept {
			lr.checker.Fail(RuleAtomic, "only one of %s and %s is kept, which are of one atomic batch", lr.format(other.ID), lr.format(p.ID))
		}
	}
}

// paidSince reports whether a request was sent to a later life than the one that refused it, and so may have been paid.
func (lr *lossReview) paidSince(q *request, refusal *reply) bool {
	return slices.ContainsFunc(q.sends, func(s send) bool { return s.to.index > refusal.by.index && s.to.ended != never })
}

// findSuspects records each lost life at which q may have made an entry that is gone.
func (lr *lossReview) findSuspects(q *request) {
	kept := q.firstKept()
	for _, s := range q.sends {
		if s.to.ended == never || kept != nil && kept.by.index <= s.to.index && !s.to.overruled {
			continue
		}
		found, refused := suspect{request: q, by: s.to, from: s.at, until: never}, false
		for _, p := range q.replies {
			switch {
			case p.by == s.to && p.names() && !p.kept:
				found.id, found.batch = p.ID, cmp.Or(p.Batch, entry.Range{First: p.ID.Number, Last: p.ID.Number})
			case p.by == s.to && !p.Invalid:
				refused = true
			case p.by.index > s.to.index && (!p.names() || p.kept || !p.Replayed && !p.Invalid):
				found.until = min(found.until, p.Returned)
			}
		}
		if last := lr.lastChance(&found); last != nil {
			found.until = min(found.until, lr.recovered(last))
		}
		if !refused || lr.salvagedAfter(s.to) {
			lr.suspects = append(lr.suspects, found)
		}
	}
}

// lastChance is the last life at whose end an acknowledged entry had no safe copy, or nil.
func (lr *lossReview) lastChance(s *suspect) (last *Life) {
	for _, l := range lr.lives[s.by.home][s.by.index:] {
		if l.ended != never && lr.safe(l) < s.batch.Last {
			last = l
		}
	}
	return last
}

// remade reports whether a salvaged disk kept an acknowledged entry in its place, under a new id, with no retry having paid it.
// An entry that a survivor held must keep its id.
func (lr *lossReview) remade(s *suspect) bool {
	kept := s.firstKept()
	if kept == nil || !kept.Replayed && !kept.Invalid || kept.ID.Number < s.id.Number {
		return false
	}
	covers := 0 // only they can move it on
	for _, f := range lr.streams[s.id.Stream][:kept.ID.Number] {
		if f.Kind == entry.Cover {
			covers++
		}
	}
	if kept.ID.Number > s.id.Number+entry.Number(covers) {
		return false
	}
	return lr.cameFromATail(s)
}

// cameFromATail reports whether a restore can have found an entry only on a salvaged disk.
func (lr *lossReview) cameFromATail(s *suspect) bool {
	return slices.ContainsFunc(lr.later(s.by), func(next *Life) bool {
		l := lr.lives[next.home][next.index-1]
		return next.backup.Salvaged && (l.overruled || lr.atSurvivors(l) < s.batch.Last)
	})
}

// checkLosses requires an excuse for each acknowledged entry that is gone.
func (lr *lossReview) checkLosses() {
	gone := map[entry.ID]bool{}
	for _, s := range lr.suspects {
		gone[s.id] = true
	}
	stranded := map[*Life]bool{}
	for i := range lr.suspects {
		s := &lr.suspects[i]
		before := s.id
		before.Number = s.batch.First - 1
		if (s.id.Number == 0 || !gone[before]) && lr.salvagedAfter(s.by) && lr.paysALostOpening(s) {
			for _, l := range lr.lives[s.by.home][s.by.index:] {
				stranded[l] = stranded[l] || l == s.by || l.served < s.until
			}
		}
	}
	for i := range lr.suspects {
		s := &lr.suspects[i]
		if s.id.Number == 0 {
			continue
		}
		if lr.remade(s) {
			lr.outcome.Remade++
			continue
		}
		switch lr.outcome.Lost++; {
		case lr.lastChance(s) != nil:
		case stranded[s.by] && lr.atSurvivors(s.by) < s.batch.Last:
			lr.outcome.Stranded++
		default:
			lr.checker.Fail(RuleLoss, "%s is lost, though its outpost's first %d entries were safe", lr.format(s.id), lr.safe(s.by))
		}
	}
	for _, lives := range lr.lives {
		for _, p := range lives[len(lives)-1].replies {
			if p.names() && !p.kept {
				lr.checker.Fail(RuleLoss, "%s is lost, though its outpost never was", lr.format(p.ID))
			}
		}
	}
}

// checkPayees requires that no money is left in an account that was never opened. Histories
// excuses that after a cut, since in a running network the reopening may be yet to come.
func (lr *lossReview) checkPayees() {
	all, open := slices.Concat(lr.streams...), map[entry.Account]bool{}
	for _, f := range all {
		open[f.To] = open[f.To] || f.Kind == entry.Open
	}
	for _, f := range all {
		// An entry that moves no money may name an account whose opening another outpost has lost.
		excused := f.Kind >= entry.Hold && f.To.Home() != f.From.Home() && len(lr.lives[f.To.Home()]) > 1
		if !f.To.None() && !open[f.To] && !excused {
			lr.checker.Fail(RuleAuthority, "%q was paid, and is not open at the end", lr.checker.network.FormatAccount(f.To))
		}
	}
}

// opened reports whether s is an opening that was answered with that account.
func (s *suspect) opened(account entry.Account) bool {
	return slices.ContainsFunc(s.replies, func(p *reply) bool { return p.by == s.by && p.Opened == account })
}

// paysALostOpening reports whether s pays an account of another outpost whose opening is lost too.
func (lr *lossReview) paysALostOpening(s *suspect) bool {
	return s.Kind == entry.Payment && slices.ContainsFunc(lr.suspects, func(other suspect) bool {
		return other.by.home != s.by.home && other.from <= s.by.ended && other.until >= s.from && other.Kind == entry.Open && other.opened(s.To)
	})
}
