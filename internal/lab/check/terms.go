package check

import (
	"cmp"
	"time"

	"meridian.example/meridian/internal/base/entry"
)

// terms is what a replay knows of holds, refunds, and closed or limited accounts (R24, R25).
type terms struct {
	holds    map[entry.ID]openHold
	held     map[entry.Account]entry.Amount
	refunds  map[entry.ID]refunded
	managed  map[entry.Account]*managedAccount
	requests requests
	// covers has the numbers of each incarnation's so far.
	covers map[entry.ID][]entry.Number
	// reopened is the date of each incarnation's first entry that ends a hold, or that a limit applies to.
	reopened map[entry.ID]entry.Time
}

func newTerms() terms {
	return terms{
		requests: newRequests(),
		holds:    map[entry.ID]openHold{}, held: map[entry.Account]entry.Amount{}, refunds: map[entry.ID]refunded{},
		managed: map[entry.Account]*managedAccount{}, covers: map[entry.ID][]entry.Number{}, reopened: map[entry.ID]entry.Time{},
	}
}

type openHold struct {
	from, to entry.Account
	sum      entry.Amount
	until    entry.Time
	// counted is the day on which a limit counted it, or 0.
	counted entry.Time
}

type managedAccount struct {
	closedInto  entry.Account
	limited     bool
	limit, paid entry.Amount
	day         entry.Time
}

const day = entry.Time(24 * time.Hour)

// held is the sum of a hold, or 0 for any other entry.
func (r *record) held() entry.Amount {
	if r.kind != entry.Hold {
		return 0
	}
	return r.extras.Fields().Sum
}

// unasked reports whether an outpost made an entry by itself, as it ended an expired hold or emptied a closed account.
func (r *replay) unasked(e *record) bool {
	switch {
	case e.kind == entry.Roster, e.kind == entry.Freeze && r.FreezesUnrecorded, r.roster.windingUp.Has(e.stream) && e.kind != entry.Payment && string(e.memo) == entry.LeavingMemo:
		return true
	case e.kind == entry.Void:
		return string(e.memo) == entry.ExpiryMemo
	case len(r.terms.managed) == 0 || !r.accounts.at(e.from).managed || r.terms.managed[e.from].closedInto.None():
		return false
	}
	return e.kind == entry.Unfreeze && string(e.memo) == entry.ForwardingMemo || e.kind == entry.Payment && e.extras.Fields().Other == entry.ID{}
}

// forwards reports whether an entry pays a closed account's money to the account that its closure names. A capture or a refund never does.
func (r *replay) forwards(e *record) bool {
	return e.kind == entry.Payment && e.extras.Fields().Other == entry.ID{} && !e.to.None() && e.to == r.closedInto(e.from)
}

// life names the incarnation of the entry that is being replayed.
func (r *replay) life(e *record) entry.ID {
	return entry.ID{Stream: e.stream, Incarnation: r.Closings.Incarnation(e.stream, r.streams[e.stream].count)}
}

// redated reports whether a restore may have made that entry again from a last disk, and so under a later date.
func (r *replay) redated(e *record) bool {
	life := r.life(e)
	for i := range r.Closings {
		switch cut, found := r.Closings[i].Cut(e.stream); {
		case !found || cut.Opens != life.Incarnation:
		case r.Closings[i].ID != 0:
			return r.streams[e.stream].count <= cut.Count+cut.Remade+entry.Number(len(r.terms.covers[life]))
		default: // a client knows only where an incarnation begins
			r.terms.reopened[life] = cmp.Or(r.terms.reopened[life], e.accepted)
			return e.accepted <= r.terms.reopened[life]+day
		}
	}
	return false
}

// followTerms comes before an entry moves any money.
func (r *replay) followTerms(e *record) {
	if e.kind == entry.Cover {
		r.terms.covers[r.life(e)] = append(r.terms.covers[r.life(e)], r.streams[e.stream].count)
	}
	if e.kind == entry.Roster || e.kind == entry.Assign || e.kind == entry.DayClose || e.kind < entry.Hold && e.extras.None() && len(r.terms.managed) == 0 {
		return
	}
	x, id, pays := e.extras.Fields(), r.Closings.Name(e.stream, r.streams[e.stream].count), e.amount
	var counted entry.Time
	if r.accounts.at(e.from).managed {
		counted = e.accepted / day
	}
	switch {
	case e.kind == entry.Ask:
		r.noteRequest(e, id, x)
	case e.answersRequest():
		r.noteAnswer(e, x)
	case e.kind >= entry.Close:
		r.manage(e)
	case e.kind == entry.Hold:
		if x.Sum <= 0 || e.amount != 0 {
			r.fail(RuleFormat, "%s is a hold of %d that moves %d", r.id(e), x.Sum, e.amount)
		}
		r.terms.holds[id], pays = openHold{e.from, e.to, x.Sum, x.Until, counted}, x.Sum
		r.reserve(e, x.Sum)
	case e.kind == entry.Void, e.kind == entry.Payment && x.Sum != 0:
		if hold := r.endHold(e, x); hold.counted == counted {
			pays -= hold.sum
		} else {
			pays = 0
		}
	case e.kind == entry.Payment && x.Other != entry.ID{}:
		if r.noteRefund(e, x.Other); e.returns() {
			pays = 0
		}
	}
	if (e.kind < entry.Close || e.kind == entry.Ask || e.kind == entry.Decline) && len(r.terms.managed) > 0 {
		r.checkClosed(e, x)
		r.checkLimit(e, pays)
	}
}

func (r *replay) reserve(e *record, more entry.Amount) {
	a := r.own(e, e.from)
	if a.dated += more; a.watched {
		r.recordRelease(e.from, r.streams[e.stream].count, -more)
	}
	if r.terms.held[e.from] += more; r.terms.held[e.from] == 0 {
		delete(r.terms.held, e.from)
	}
}

// endHold gives the hold that a capture or a void ends.
func (r *replay) endHold(e *record, x entry.Extra) openHold {
	hold, open := r.terms.holds[x.Other]
	redated := r.redated(e)
	switch {
	case !open:
		r.fail(RuleHold, "%s ends %s, which is not an open hold", r.id(e), r.network.FormatID(x.Other))
		return hold
	case hold.from != e.from || hold.to != e.to || hold.sum != x.Sum || e.amount > hold.sum || e.kind == entry.Void && e.amount != 0:
		r.fail(RuleHold, "%s is a %s, and frees %d, which doesn't fit its hold of %d", r.id(e), r.describe(e.fields()), x.Sum, hold.sum)
	case !redated && e.kind == entry.Payment && e.accepted >= hold.until, !redated && r.unasked(e) && !r.roster.windingUp.Has(e.stream) && e.accepted < hold.until:
		r.fail(RuleHold, "%s is a %s at the time %d, and its hold expires at %d", r.id(e), r.describe(e.fields()), e.accepted, hold.until)
	}
	delete(r.terms.holds, x.Other)
	r.reserve(e, -hold.sum)
	return hold
}

func (r *replay) manage(e *record) {
	a := r.own(e, e.from)
	if e.amount != 0 {
		r.fail(RuleFormat, "%s is a %s", r.id(e), r.describe(e.fields()))
	}
	if r.settings.note(e, r.streams[e.stream].count); e.kind == entry.Rename {
		return
	}
	if !a.managed {
		a.managed, r.terms.managed[e.from] = true, new(managedAccount)
	}
	if m := r.terms.managed[e.from]; e.kind == entry.Close {
		m.closedInto = e.to
	} else {
		m.limited, m.limit = string(e.memo) != entry.NoLimit, e.extras.Fields().Sum
	}
}

func (r *replay) closedInto(id entry.Account) entry.Account {
	if !r.accounts.at(id).managed {
		return 0
	}
	return r.terms.managed[id].closedInto
}

func (r *replay) checkClosed(e *record, x entry.Extra) {
	into, endsHold := r.closedInto(e.from), e.kind != entry.Hold && x.Sum != 0
	if forwards := e.kind == entry.Payment && e.to == into; !into.None() && !forwards && !endsHold && e.kind != entry.Freeze && e.kind != entry.Unfreeze {
		r.fail(RuleClosed, "%s is a %s, whose account is closed", r.id(e), r.describe(e.fields()))
	}
	if e.to.Home() == e.stream && !r.closedInto(e.to).None() && e.kind != entry.Void && e.kind != entry.Cover {
		r.fail(RuleClosed, "%s is a %s, though its own outpost had closed the payee", r.id(e), r.describe(e.fields()))
	}
}

func (r *replay) checkLimit(e *record, pays entry.Amount) {
	if !r.accounts.at(e.from).managed {
		return
	}
	m := r.terms.managed[e.from]
	if e.accepted/day != m.day {
		m.day, m.paid = e.accepted/day, 0
	}
	// A restore may make the entries of two days again under one date.
	if m.paid += pays; pays > 0 && m.limited && m.paid > m.limit && m.closedInto.None() && !r.redated(e) {
		r.fail(RuleLimit, "%s takes what %s has paid that day to %d, and its limit is %d", r.id(e), r.network.FormatAccount(e.from), m.paid, m.limit)
	}
}

// submitForwards lets the payments that empty a closed account have spent its lost credits, as any other may. No call says when they were made.
func (lr *lossReview) submitForwards() {
	closed := map[entry.Account]bool{}
	for home, stream := range lr.streams {
		for i, f := range stream {
			if closed[f.From] = closed[f.From] || f.Kind == entry.Close; closed[f.From] && f.Kind == entry.Payment {
				lr.checker.mayHaveSpent[entry.ID{Stream: entry.Outpost(home), Number: entry.Number(i + 1)}] = lr.lostWhile(f.From, 0, never)
			}
		}
	}
}

// Cancelled records that the life called a key cancelled.
func (l *Life) Cancelled(key string) { l.cancelled = append(l.cancelled, key) }

// checkCancellations requires that no cancelled key has paid, unless a later life paid it, which may have lost the cancellation.
func (lr *lossReview) checkCancellations(l *Life) {
	for _, key := range l.cancelled {
		if q := lr.byKey[key]; q != nil && !l.overruled {
			if paid := q.firstKept(); paid != nil && paid.by.index <= l.index {
				lr.checker.Fail(RuleCancel, "key %s was called cancelled, and is paid as %s", key, lr.format(paid.ID))
			}
		}
	}
}
