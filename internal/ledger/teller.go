package ledger

import (
	"fmt"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/keys"
)

// teller is scratch space for applying batches.
type teller struct {
	batches []orders
	rows    []order // of all the batches
	batch   *orders // the one being answered
	keys    []keys.Key
	answers []Answer
	// entries are those of the command being applied, not yet in the store.
	entries []entry.Entry
}

// applyBatches answers every request of a command (R6, R7).
func (l *Ledger) applyBatches(batches []orders, proposals Proposals) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.buildGuards(); err != nil {
		return err
	}
	t := &l.teller
	for i := range batches {
		t.batch = &batches[i]
		if err := l.turnAway(t.batch); err != nil {
			if proposals != nil {
				proposals[i].Err = err
			}
			continue
		}
		if err := l.answerBatch(t.batch); err != nil {
			return err
		}
		l.keys.answered(t.answers)
		l.work += requestWork * len(t.batch.rows)
		if proposals != nil {
			if err := l.deliver(proposals[i]); err != nil {
				return err
			}
		}
	}
	l.flush()
	return nil
}

// turnAway gives the reason, if there is one, why a batch gets no answer at all.
func (l *Ledger) turnAway(b *orders) error {
	switch {
	case l.state.revoked(b.token):
		return ErrRevoked
	case l.recovering(), l.unfit() && l.state.Format >= Format2:
		return ErrHalted
	case l.state.Keyless.Next != 0:
		return ErrGuarding
	case l.hasStaleVerdict(b):
		return ErrStaleVerdict
	}
	return nil
}

// flush hands the new entries to the store.
func (l *Ledger) flush() {
	if t := &l.teller; len(t.entries) > 0 {
		l.store.Append(l.home, t.entries)
		l.view = l.view.Extend(l.home)
		l.unpublished.Store(true)
		t.entries = t.entries[:0]
	}
}

// deliver fills in the rows that Prepare left unanswered.
func (l *Ledger) deliver(p *Proposal) error {
	t, row := &l.teller, 0
	for i := range p.Receipt.Answers {
		answer := &p.Receipt.Answers[i]
		if answer.Outcome != 0 {
			continue
		}
		*answer = t.answers[row]
		if t.batch.rows[row].Kind == entry.Open && answer.Outcome == Accepted {
			l.flush()
			opening, _, err := l.view.Get(l.home, answer.Number)
			if err != nil {
				return err
			}
			answer.Account = opening.To
		}
		row++
	}
	p.Receipt.FinalPosition, p.Receipt.Lineage = l.tip.Position, l.state.Lineage
	return nil
}

func (l *Ledger) answerBatch(b *orders) (err error) {
	t := &l.teller
	t.answers = slices.Grow(t.answers[:0], len(b.rows))[:len(b.rows)]
	clear(t.answers)
	guarding := l.state.Keyless.guarding(l.state.Reading)
	if b.rowKeys && len(b.rows) > 1 {
		t.keys = t.keys[:0]
		for i := range b.rows {
			if t.keys = append(t.keys, b.rows[i].key); guarding && !b.atomic {
				t.keys = append(t.keys, l.state.Keyless.guardKey(&b.rows[i].Request))
			}
		}
		l.keys.Prefetch(t.keys)
	}
	if b.atomic {
		return l.answerAtomic(b, t.answers)
	}
	for i := range b.rows {
		if i%warmRows == 0 && len(b.rows) > 1 {
			l.accounts.warm(b.rows[i:min(i+warmRows, len(b.rows))])
		}
		o := &b.rows[i]
		if t.answers[i], err = l.recall(&o.key, o.fields, b.rows[i:i+1]); guarding && err == nil && t.answers[i].Outcome == 0 {
			t.answers[i], err = l.checkDuplicate(&o.Request)
		}
		if err != nil {
			return err
		}
		if t.answers[i].Outcome != 0 {
			continue
		}
		if reason := l.authorize(o); reason != 0 {
			t.answers[i] = Answer{Outcome: Refused, Reason: reason}
		} else {
			t.answers[i] = l.accept(&o.Request)
		}
		l.record(o.key, o.fields, b.rows[i:i+1], t.answers[i])
	}
	return nil
}

// recall gives the answer that settled the key of some rows, or the zero Answer if it is new.
// It moves the key past answers whose entries were dropped, ready for record.
func (l *Ledger) recall(key *keys.Key, fields uint64, rows []order) (Answer, error) {
	record, found, err := l.state.Drops.find(key, l.keys.Get)
	switch {
	case err != nil || !found:
		return Answer{}, err
	case record.Fields != fields:
		return Answer{Outcome: Invalid, Reason: KeyReused}, nil
	case record.Code != 0:
		return l.replayRefusal(record, rows)
	}
	return Answer{Outcome: Accepted, Replayed: true, Number: entry.Number(record.Number)}, nil
}

func (l *Ledger) record(key keys.Key, fields uint64, rows []order, a Answer) {
	record := keys.Record{Fields: fields, Code: uint8(a.Reason)}
	if a.Outcome == Accepted {
		record.Number = l.state.Drops.serial(a.Number)
	} else {
		record.Number = l.state.newRefusal(a.Number, fields, rows).pack()
	}
	l.keys.Put(key, record)
}

// authorize decides whether r may be the stream's next entry. What it lets
// through can never fail in the final history.
func (l *Ledger) authorize(r *order) Reason {
	if r.Kind == entry.Open {
		switch {
		case r.To.None() && l.nextAccount().None():
			return NoAccountNumbers
		case l.accounts.known(r.To) != nil:
			return AccountExists
		}
		return l.authorizeDeposit(r.Amount)
	}
	subject := l.accounts.known(r.scope())
	if subject == nil {
		return UnknownAccount
	}
	switch r.Kind {
	case entry.Deposit:
		return l.authorizeDeposit(r.Amount)
	case entry.Freeze, entry.Unfreeze:
		return 0
	case entry.Payment:
		payee := l.accounts.known(r.To)
		if payee == nil || payee.opened >= l.state.nextStamp() || l.mayBeCut(r.To, payee) {
			return UnknownPayee
		}
		if r.PayeeName != "" {
			if reason := r.checkName(l.accounts.names[payee.name]); reason != 0 {
				return reason
			}
		}
	}
	switch {
	case subject.frozen:
		return Frozen
	case subject.available < r.Amount:
		return InsufficientFunds
	}
	return 0
}

func (l *Ledger) authorizeDeposit(amount entry.Amount) Reason {
	if amount > entry.MaxAmount-l.state.Deposited {
		return DepositLimit
	}
	return 0
}

// accept answers an authorized request.
func (l *Ledger) accept(r *Request) Answer {
	t, e := &l.teller, l.appendEntry(r)
	number := l.view.Count(l.home) + entry.Number(len(t.entries))
	if e.Kind != entry.Payment {
		l.log.Info("operator entry", "kind", e.Kind.String(), "number", number, "token", fmt.Sprintf("%016x", t.batch.token),
			"account", max(e.From, e.To).Number(), "amount_minor", e.Amount)
	}
	return Answer{Outcome: Accepted, Number: number}
}

// appendEntry stamps a request and makes it the stream's next entry.
func (l *Ledger) appendEntry(r *Request) *entry.Entry {
	t := &l.teller
	t.entries = append(t.entries, entry.Entry{
		Stamp: l.state.nextStamp(), AcceptedAt: l.state.Reading,
		Kind: r.Kind, From: r.From, To: r.To, Amount: r.Amount, Memo: r.Memo,
	})
	e := &t.entries[len(t.entries)-1]
	if e.Kind == entry.Open && e.To.None() {
		e.To = l.nextAccount()
	}
	l.accounts.pend(e)
	l.book(e)
	return e
}

// book gives an entry of the outpost's own stream its effect at home.
func (l *Ledger) book(e *entry.Entry) {
	l.state.Watermark = max(l.state.Watermark, e.Stamp)
	l.accounts.spend(e.From, e.To, e.Amount)
	switch e.Kind {
	case entry.Open:
		l.accounts.open(e)
		l.state.noteReopened(e)
		l.state.HighestAccount = max(l.state.HighestAccount, e.To.Number())
		l.state.Deposited += e.Amount
	case entry.Deposit:
		l.state.Deposited += e.Amount
	case entry.Freeze, entry.Unfreeze:
		l.accounts.At(e.From).frozen = e.Kind == entry.Freeze
	}
}
