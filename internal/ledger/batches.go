package ledger

import (
	"fmt"
	"log/slog"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/money"
	"meridian.example/meridian/internal/ledger/order"
	"meridian.example/meridian/internal/ledger/tokens"
	"meridian.example/meridian/internal/storage/keys"
)

// batchApplier answers batches: it replays a key's first answer (R7), or else has
// the request authorized (R6), stamped and recorded. Its methods need the lock.
type batchApplier struct {
	log      *slog.Logger
	format   *currentFormat
	stamps   *order.Stamps
	accounts *money.Accounts
	tokens   *tokens.Table
	keys     *keyIndex
	own      *ownStream
	streams  *streams
	recovery *recoveryState
	debts    *debts
	work     *int

	scratch batchScratch
}

// batchScratch is space that every command of batches uses again.
type batchScratch struct {
	batch   *loggedBatch // the one being answered
	answers []Answer
	verdict Answer // the batch's own, if it is atomic
	keys    batchKeys
}

// apply answers every request of a command.
func (ba *batchApplier) apply(batches []loggedBatch, proposals Proposals) error {
	if err := ba.keys.buildGuards(); err != nil {
		return err
	}
	t := &ba.scratch
	for i := range batches {
		t.batch = &batches[i]
		if err := ba.turnAway(t.batch); err != nil {
			if proposals != nil {
				proposals[i].Err = err
			}
			continue
		}
		if err := ba.answerBatch(t.batch); err != nil {
			return err
		}
		ba.keys.answered(t.answers)
		if by, found := ba.tokens.Get(t.batch.token); found && ba.format.get() >= Format4 {
			ba.debts.charge(&by, t.answers, ba.stamps.Reading)
		}
		*ba.work += requestWork * len(t.batch.rows)
		if proposals != nil {
			if err := ba.deliver(proposals[i]); err != nil {
				return err
			}
		}
	}
	ba.own.flush()
	return nil
}

// turnAway gives the reason, if there is one, why a batch gets no answer at all.
func (ba *batchApplier) turnAway(b *loggedBatch) error {
	switch {
	case ba.tokens.Revoked(b.token):
		return ErrRevoked
	case ba.recovery.recovering(), ba.recovery.unfit() && ba.format.get() >= Format2:
		return ErrHalted
	case ba.keys.Keyless.Next != 0:
		return ErrGuarding
	case b.hasStaleVerdict(ba.accounts):
		return ErrStaleVerdict
	}
	return nil
}

// deliver fills in the rows that Prepare left unanswered.
func (ba *batchApplier) deliver(p *Proposal) error {
	t, row := &ba.scratch, 0
	for i := range p.Receipt.Answers {
		answer := &p.Receipt.Answers[i]
		if answer.Outcome != 0 {
			continue
		}
		*answer = t.answers[row]
		answer.Incarnation = ba.recovery.Lineage.Incarnation(ba.streams.home, answer.Number)
		if t.batch.rows[row].Kind == entry.Open && answer.Outcome == Accepted {
			ba.own.flush()
			opening, _, err := ba.streams.view.Get(ba.streams.home, answer.Number)
			if err != nil {
				return err
			}
			answer.Account = opening.To
		}
		if answer.Reason == PossibleDuplicate {
			most := MaxListedMatches
			if len(p.Receipt.Matches) >= FullyListedRows {
				most = 1
			}
			matches, err := ba.keys.matches(&t.batch.rows[row].Request, ba.stamps.Reading, most)
			if err != nil {
				return err
			}
			p.Receipt.Matches = append(p.Receipt.Matches, matches)
		}
		row++
	}
	if t.batch.atomic {
		p.Receipt.Batch = BatchAnswer{Outcome: t.verdict.Outcome, Reason: t.verdict.Reason, Replayed: t.verdict.Replayed}
	}
	if relied := ba.accounts.Relied; relied != nil {
		p.Receipt.Cleared = relied.Through
	}
	p.Receipt.FinalPosition, p.Receipt.Lineage = ba.streams.tip.Position, ba.recovery.Lineage
	return nil
}

func (ba *batchApplier) answerBatch(b *loggedBatch) (err error) {
	t := &ba.scratch
	t.answers = slices.Grow(t.answers[:0], len(b.rows))[:len(b.rows)]
	clear(t.answers)
	guarding := ba.keys.guarding()
	if b.rowKeys && len(b.rows) > 1 {
		ba.keys.prefetch(b)
	}
	if b.atomic {
		t.verdict, err = ba.answerAtomic(b, t.answers)
		return err
	}
	for i := range b.rows {
		soon, later := money.Upcoming(b.rows, i)
		ba.accounts.Warm(soon.From, later.From)
		ba.accounts.Warm(soon.To, later.To)
		if err := ba.answerRow(&t.answers[i], &b.keys[i], b.rows[i:i+1], guarding); err != nil {
			return err
		}
	}
	return nil
}

// answerRow fills in a zero Answer to the one request in row. A new request's is written field by field,
// since Go copies an Answer through the stack, which stalls until all earlier stores are done.
func (ba *batchApplier) answerRow(a *Answer, key *keys.Key, row []loggedRequest, guarding bool) error {
	o := &row[0]
	record, found, err := ba.keys.find(key)
	switch {
	case err != nil:
	case found:
		*a, err = ba.keys.replay(key, record, o.fields, row)
	case guarding:
		*a, err = ba.keys.checkDuplicate(&o.Request)
	}
	if err != nil || a.Outcome != 0 {
		return err
	}
	if a.Reason = ba.authorize(o); a.Reason != 0 {
		a.Outcome = Refused
	} else {
		a.Outcome, a.Number = Accepted, ba.accept(&o.Request)
	}
	ba.keys.record(key, o.fields, row, a)
	return nil
}

// authorize gives the reason, if any, why r may not be the stream's next entry.
func (ba *batchApplier) authorize(r *loggedRequest) Reason {
	terms := money.Terms{Stamp: ba.stamps.NextStamp(), Numbering: ba.recovery.numbering(), CheckPayee: func(payee *money.Account) money.Refusal {
		switch {
		case ba.recovery.mayCut(r.To.Home(), payee.Opened, ba.streams.tip.Stamp):
			return money.UnknownPayee
		case r.PayeeName != "":
			return r.checkName(ba.accounts.Name(payee))
		}
		return 0
	}}
	return Reason(ba.accounts.Authorize(r.Kind, r.From, r.To, r.Amount, &terms))
}

// accept makes the entry of an authorized request, and gives its number.
func (ba *batchApplier) accept(r *Request) entry.Number {
	e, number := ba.own.append(r)
	if e.Kind != entry.Payment {
		ba.log.Info("operator entry", "kind", e.Kind.String(), "number", number, "token", fmt.Sprintf("%016x", ba.scratch.batch.token),
			"account", max(e.From, e.To).Number(), "amount_minor", e.Amount)
	}
	return number
}
