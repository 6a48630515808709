package check

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// Outcome counts what a run's restores came to.
type Outcome struct {
	// Lost payments had been acknowledged. Stranded ones, among them, followed the spending of a lost credit.
	Lost, Stranded int
	// Reopened accounts had been paid by another outpost, and lost their openings.
	Reopened int
	// Duplicates is the answers of possible_duplicate.
	Duplicates int
	// Views is the reads, and Excused those that may have shown a lost entry.
	Views, Excused int
}

// inquest judges the evidence by the history that the run ended with.
type inquest struct {
	*Restores
	name    func(entry.Outpost, entry.Number) entry.ID
	streams [][]Fields
	// lowest is the least that each account ever had.
	lowest   map[entry.Account]entry.Amount
	suspects []suspect
	outcome  Outcome
}

// suspect is a request that made, or may have made, an entry that was then lost.
type suspect struct {
	*request
	by *Life
	id entry.ID // zero if it got no answer
	// The entry can have existed only between these times.
	from, until int64
}

// Settle judges the run by its whole history in packed form, whose entries name
// gives the ids of. Call it before Histories.
func (r *Restores) Settle(packed []byte, name func(entry.Outpost, entry.Number) entry.ID) (Outcome, error) {
	in := &inquest{Restores: r, name: name}
	if err := in.read(packed); err != nil {
		return Outcome{}, err
	}
	in.checkIDs()
	for _, q := range r.requests {
		in.findSuspects(q)
		in.checkRetries(q)
	}
	in.checkLosses()
	in.checkPayees()
	for _, lives := range r.lives {
		for _, l := range lives {
			in.checkKeys(l)
			in.checkOverruling(l)
			in.checkBranch(l)
		}
	}
	in.handOver()
	return in.outcome, nil
}

func (in *inquest) read(packed []byte) error {
	in.streams, in.lowest = make([][]Fields, len(in.lives)), map[entry.Account]entry.Amount{}
	balances := map[entry.Account]entry.Amount{}
	for reader := newPackedReader(bytes.NewReader(packed)); ; {
		var e record
		if err := reader.next(&e); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if int(e.stream) >= len(in.streams) {
			continue // Histories reports it
		}
		in.streams[e.stream] = append(in.streams[e.stream], e.fields())
		balances[e.from] -= e.amount
		balances[e.to] += e.amount
		if in.lowest[e.from] = min(in.lowest[e.from], balances[e.from]); e.kind == entry.Open {
			in.lowest[e.to] = e.amount
		}
	}
}

// entry gives the history's entry with an id, or nil.
func (in *inquest) entry(id entry.ID) *Fields {
	if stream := in.streams[id.Stream]; id.Number <= entry.Number(len(stream)) && in.name(id.Stream, id.Number) == id {
		return &stream[id.Number-1]
	}
	return nil
}

func (in *inquest) format(id entry.ID) string { return in.checker.network.FormatID(id) }

// checkIDs finds which answers were kept, and requires that no id stands for two
// requests. The one exception is an id whose command a salvaged disk never had:
// that disk may hold another in its place, and nothing is left to tell them apart.
func (in *inquest) checkIDs() {
	first := map[entry.ID]*reply{}
	for _, q := range in.requests {
		for _, p := range q.replies {
			if !p.names() {
				continue
			}
			held, other := in.entry(p.ID), first[p.ID]
			p.kept = held != nil && q.admits(*held)
			switch {
			case held != nil && !p.kept && !in.salvagedAfter(p.by):
				in.checker.Fail(RuleUniqueID, "%s was given to a %s, and now names a %s", in.format(p.ID), in.checker.describe(q.Fields), in.checker.describe(*held))
			case other == nil:
				first[p.ID] = p
			case other.to != q && (other.by == p.by || !in.salvagedAfter(p.by) && !in.salvagedAfter(other.by)):
				in.checker.Fail(RuleUniqueID, "%s was given to key %s and to key %s", in.format(p.ID), other.to.key, q.key)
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
func (in *inquest) checkRetries(q *request) {
	kept := q.firstKept()
	for i, p := range q.replies {
		if p.Invalid && p.names() {
			in.outcome.Duplicates++
		}
		switch {
		case p.kept && p.ID != kept.ID:
			in.checker.Fail(RuleRetry, "key %s paid twice, as %s and as %s", q.key, in.format(kept.ID), in.format(p.ID))
		case kept != nil && p.by.index > kept.by.index && !p.kept && !p.Invalid && !p.by.overruled:
			in.checker.Fail(RuleRetry, "key %s is paid as %s, and a later life said %q and %s", q.key, in.format(kept.ID), p.Reason, in.format(p.ID))
		}
		for _, earlier := range q.replies[:i] {
			if earlier.by == p.by && !earlier.Invalid && !p.Invalid && (earlier.ID != p.ID || earlier.Reason != p.Reason || !earlier.Replayed && !p.Replayed) {
				in.checker.Fail(RuleRetry, "key %s got %+v, and then %+v", q.key, earlier.Reply, p.Reply)
			}
		}
	}
}

// checkKeys requires that a life remembers every answer that its backup has.
// The backup has all that was answered before one of its entries was asked for.
func (in *inquest) checkKeys(l *Life) {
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
			outdated := now.Invalid && !then.names() && in.paidSince(now.to, then)
			if recorded && !outdated && (now.ID != then.ID || now.Reason != then.Reason) {
				in.checker.Fail(RuleRetry, "key %s got %+v before its backup was made, and %+v after the restore", now.to.key, then.Reply, now.Reply)
			}
		}
	}
}

// paidSince reports whether a request was sent to a later life than the one that refused it, and so may have been paid.
func (in *inquest) paidSince(q *request, refusal *reply) bool {
	return slices.ContainsFunc(q.sends, func(s send) bool { return s.to.index > refusal.by.index && s.to.ended != never })
}

// findSuspects notes each lost life at which q may have made an entry that is gone.
func (in *inquest) findSuspects(q *request) {
	kept := q.firstKept()
	for _, s := range q.sends {
		if s.to.ended == never || kept != nil && kept.by.index <= s.to.index && !s.to.overruled {
			continue
		}
		found, refused := suspect{request: q, by: s.to, from: s.at, until: never}, false
		for _, p := range q.replies {
			switch {
			case p.by == s.to && p.names() && !p.kept:
				found.id = p.ID
			case p.by == s.to && !p.Invalid:
				refused = true
			case p.by.index > s.to.index && (!p.names() || p.kept || !p.Replayed && !p.Invalid):
				found.until = min(found.until, p.Returned)
			}
		}
		if last := in.lastChance(&found); last != nil {
			found.until = min(found.until, in.recovered(last))
		}
		if !refused || in.salvagedAfter(s.to) {
			in.suspects = append(in.suspects, found)
		}
	}
}

// lastChance is the last life at whose end an acknowledged entry had no safe copy, or nil.
func (in *inquest) lastChance(s *suspect) (last *Life) {
	for _, l := range in.lives[s.by.home][s.by.index:] {
		if l.ended != never && in.safe(l) < s.id.Number {
			last = l
		}
	}
	return last
}

// checkLosses requires an excuse for each acknowledged entry that is gone.
func (in *inquest) checkLosses() {
	gone := map[entry.ID]bool{}
	for _, s := range in.suspects {
		gone[s.id] = true
	}
	stranded := map[*Life]bool{}
	for i := range in.suspects {
		s := &in.suspects[i]
		before := s.id
		before.Number--
		if (s.id.Number == 0 || !gone[before]) && in.leansOnALoss(s) {
			for _, l := range in.lives[s.by.home][s.by.index:] {
				stranded[l] = stranded[l] || l == s.by || l.served < s.until
			}
		}
	}
	for i := range in.suspects {
		s := &in.suspects[i]
		if s.id.Number == 0 {
			continue
		}
		switch in.outcome.Lost++; {
		case in.lastChance(s) != nil:
		case stranded[s.by]:
			in.outcome.Stranded++
		default:
			in.checker.Fail(RuleLoss, "%s is lost, though its outpost's first %d entries were safe", in.format(s.id), in.safe(s.by))
		}
	}
	for _, lives := range in.lives {
		for _, p := range lives[len(lives)-1].replies {
			if p.names() && !p.kept {
				in.checker.Fail(RuleLoss, "%s is lost, though its outpost never was", in.format(p.ID))
			}
		}
	}
}

// checkPayees requires that no money is left in an account that was never opened. Histories
// excuses that after a cut, since in a running network the reopening may be yet to come.
func (in *inquest) checkPayees() {
	all, open := slices.Concat(in.streams...), map[entry.Account]bool{}
	for _, f := range all {
		open[f.To] = open[f.To] || f.Kind == entry.Open
	}
	for _, f := range all {
		if !f.To.None() && !open[f.To] {
			in.checker.Fail(RuleAuthority, "%q was paid, and is not open at the end", in.checker.network.FormatAccount(f.To))
		}
	}
}

// opened reports whether s is an opening that was answered with that account.
func (s *suspect) opened(account entry.Account) bool {
	return slices.ContainsFunc(s.replies, func(p *reply) bool { return p.by == s.by && p.Opened == account })
}

// leansOnALoss reports whether s may have needed an entry of another outpost that
// is lost too: a credit without which it could overdraw, or its payee's opening.
func (in *inquest) leansOnALoss(s *suspect) bool {
	return s.Kind == entry.Payment && slices.ContainsFunc(in.suspects, func(other suspect) bool {
		if other.by.home == s.by.home || other.from > s.by.ended || other.until < s.from {
			return false
		}
		if other.Kind == entry.Open {
			return other.opened(s.To)
		}
		return other.To == s.From && in.lowest[s.From] < s.Amount
	})
}
