package paying

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/arriving"
	"meridian.example/meridian/internal/ledger/banking"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/keying"
	"meridian.example/meridian/internal/ledger/money"
	"meridian.example/meridian/internal/ledger/order"
	"meridian.example/meridian/internal/ledger/oversight"
	"meridian.example/meridian/internal/ledger/recovery"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/ledger/streams"
	"meridian.example/meridian/internal/ledger/tokens"
	"meridian.example/meridian/internal/storage/keys"
)

// Applier answers batches: it replays a key's first answer (R7), or else has
// the request authorized (R6), stamped and recorded. Its methods need the lock.
type Applier struct {
	Log      *slog.Logger
	Format   *formats.Current
	Stamps   *order.Stamps
	Accounts *money.Accounts
	Tokens   *tokens.Table
	Keys     *keying.Index
	Own      *OwnStream
	Streams  *streams.Held
	Recovery *recovery.State
	Debts    *Debts
	KeyLog   *banking.KeyLog
	Credit   *arriving.State
	Overseer oversight.Overseer
	Work     *int
	// Find gives the entry that a request names, or the zero Entry, and whether its payee here can spend it.
	Find func(entry.ID) (_ entry.Entry, spendable bool, _ error)

	scratch  batchScratch
	numberer banking.Numberer
}

// batchScratch is space that every command of batches uses again.
type batchScratch struct {
	batch   *request.LoggedBatch // the one being answered
	answers []request.Answer
	verdict request.Answer // the batch's own, if it is atomic
	keys    batchKeys
	// operated says that the batch has made an entry other than a payment.
	operated bool
	// references has those of the rows that are being decided, if the batch is of a sheet's run.
	references []keys.Key
}

// Apply answers every request of a command.
func (ba *Applier) Apply(batches []request.LoggedBatch, proposals request.Proposals) error {
	if err := ba.Keys.BuildGuards(); err != nil {
		return err
	}
	t := &ba.scratch
	for i := range batches {
		t.batch, t.operated = &batches[i], false
		var under *oversight.Request
		refusal := ba.turnAway(t.batch)
		if refusal == nil && t.batch.Act != nil {
			var err error
			if under, refusal, err = ba.permit(t.batch); err != nil {
				return err
			}
		}
		if refusal != nil {
			if proposals != nil {
				proposals[i].Err = refusal
			}
			continue
		}
		if err := ba.withoutColdFiles(func() error { return ba.answerBatch(t.batch) }); err != nil {
			return err
		}
		ba.Keys.Answered(t.answers)
		if err := ba.logKeys(t.batch, t.answers); err != nil {
			return err
		}
		if t.batch.Act != nil {
			ba.record(t.batch, under, t.answers)
		}
		if t.operated {
			ba.audit(t.batch, t.answers)
		}
		if by, found := ba.Tokens.Get(t.batch.Token); found && ba.Format.Get() >= formats.V4 {
			ba.Debts.charge(&by, t.answers, ba.Stamps.Reading)
		}
		*ba.Work += request.Work * len(t.batch.Rows)
		if proposals != nil {
			if err := ba.deliver(proposals[i]); errors.Is(err, disk.ErrCold) { // the state is sound, and a retry gets the answers
				proposals[i].Err = err
			} else if err != nil {
				return err
			}
		}
	}
	ba.Own.Flush()
	return nil
}

// turnAway gives the reason, if there is one, why a batch gets no answer at all.
func (ba *Applier) turnAway(b *request.LoggedBatch) error {
	switch {
	case ba.Tokens.Revoked(b.Token):
		return request.ErrRevoked
	case ba.Recovery.Recovering(), ba.Recovery.Unfit() && ba.Format.Get() >= formats.V2:
		return recovery.ErrHalted
	case ba.Keys.Keyless.Next != 0:
		return keying.ErrGuarding
	case b.NeedsV5 && ba.Streams.CommonFormat < formats.V5:
		return request.ErrNotUpgraded
	case b.Detailed && ba.Streams.CommonFormat < formats.V7:
		return request.ErrDetailsNotUpgraded
	case b.HasStaleVerdict(ba.Accounts):
		return request.ErrStaleVerdict
	}
	return nil
}

// deliver fills in the rows that Prepare left unanswered.
func (ba *Applier) deliver(p *request.Proposal) error {
	t, row := &ba.scratch, 0
	for i := range p.Receipt.Answers {
		answer := &p.Receipt.Answers[i]
		if answer.Outcome != 0 {
			continue
		}
		*answer = t.answers[row]
		if t.batch.Rows[row].Kind == entry.Open && answer.Outcome == request.Accepted {
			var err error
			if answer.Account, err = ba.opened(&t.batch.Rows[row], answer.Number); err != nil {
				return err
			}
			// If a restore's copy lacks a handover, the successor has the former bank's keys for openings.
			if bank := t.batch.Bank; answer.Replayed && bank.Accounts.Has(answer.Account.Number()) {
				*answer = ba.unlessInherited(*answer, bank, answer.Account)
			}
		}
		answer.Incarnation = ba.Recovery.Closings.Incarnation(ba.Streams.Home, answer.Number)
		if answer.Reason == request.PayeeClosed {
			var err error
			if answer.Account, err = ba.Own.Manager.Heir(t.batch.Rows[row].To, ba.Accounts, ba.Streams.View, ba.Recovery.Closings); err != nil {
				return err
			}
		}
		if answer.Reason == request.PossibleDuplicate {
			most := request.MaxListedMatches
			if len(p.Receipt.Matches) >= request.FullyListedRows {
				most = 1
			}
			matches, err := ba.Keys.MatchesFor(t.batch.Bank, &t.batch.Rows[row].Request, most)
			if err != nil {
				return err
			}
			p.Receipt.Matches = append(p.Receipt.Matches, matches)
		}
		row++
	}
	if t.batch.Atomic {
		p.Receipt.Batch = request.BatchAnswer{Outcome: t.verdict.Outcome, Reason: t.verdict.Reason, Replayed: t.verdict.Replayed}
	}
	if relied := ba.Accounts.Relied; relied != nil {
		p.Receipt.Cleared = max(relied.Through, ba.Recovery.CoveredBy) // a cover may lie after the advice that it makes up for
	}
	p.Receipt.Arrived = ba.Credit.Reached
	p.Receipt.FinalPosition, p.Receipt.Closings = ba.Streams.Tip.Position, ba.Recovery.Closings
	return nil
}

// opened gives the account of an opening that was accepted as entry n.
func (ba *Applier) opened(r *request.Logged, n entry.Number) (entry.Account, error) {
	if !r.To.None() && len(ba.Recovery.Closings) == 0 { // a restore may have made the entry again
		return r.To, nil
	}
	ba.Own.Flush()
	opening, _, err := ba.Streams.View.Get(ba.Streams.Home, n)
	return opening.To, err
}

// audit logs the entries of a batch that are not payments, with the token that made them. A batch of them gets one line.
func (ba *Applier) audit(b *request.LoggedBatch, answers []request.Answer) {
	first, count, sum := 0, 0, entry.Amount(0)
	for i := len(b.Rows) - 1; i >= 0; i-- {
		if answers[i].Outcome == request.Accepted && !answers[i].Replayed && b.Rows[i].Kind != entry.Payment {
			first, count, sum = i, count+1, sum+b.Rows[i].Amount
		}
	}
	if r := &b.Rows[first]; count > 0 {
		account := max(r.From, r.To)
		if r.Kind == entry.Open {
			account, _ = ba.opened(r, answers[first].Number) // the line names the entry anyway
		}
		ba.Log.Info("operator entry", "kind", r.Kind.String(), "number", answers[first].Number, "entries", count, "token", fmt.Sprintf("%016x", b.Token),
			"account", account.Number(), "amount_minor", sum)
	}
}

func (ba *Applier) answerBatch(b *request.LoggedBatch) (err error) {
	t := &ba.scratch
	t.answers = slices.Grow(t.answers[:0], len(b.Rows))[:len(b.Rows)]
	clear(t.answers)
	guarding := ba.Keys.Guarding()
	if b.RowKeys && len(b.Rows) > 1 {
		ba.Keys.PrefetchBatch(b)
	}
	if b.Atomic {
		t.verdict, err = ba.answerAtomic(b, t.answers)
		return err
	}
	for i := 0; i < len(b.Rows); i++ {
		// Retries come in runs too, and looking for new keys among them would be wasted.
		if !guarding && len(b.Rows) > 1 && (i == 0 || !t.answers[i-1].Replayed) {
			if i += ba.answerNew(b, i); i == len(b.Rows) {
				break
			}
		}
		ba.warm(b, i)
		if err := ba.answerRow(&t.answers[i], b, i, guarding); err != nil {
			return err
		}
	}
	return nil
}

// answerRow fills in a zero Answer to row i. A new request's is written field by field,
// since Go copies an Answer through the stack, which stalls until all earlier stores are done.
func (ba *Applier) answerRow(a *request.Answer, b *request.LoggedBatch, i int, guarding bool) error {
	key, row, o := &b.Keys[i], b.Rows[i:i+1], &b.Rows[i]
	if o.Kind == request.Cancel {
		answer, err := ba.Keys.Cancel(key)
		*a = answer
		return err
	}
	record, found, err := ba.Keys.Find(key)
	switch {
	case err != nil:
	case found:
		*a, err = ba.Keys.Replay(b.Bank, key, record, o.Fields, row)
		if *a = ba.unlessInherited(*a, b.Bank, o.Scope()); ba.passesCancellation(o, a) {
			*key, *a = key.Annex(freezeAnnex), request.Answer{}
			return ba.answerRow(a, b, i, guarding)
		}
	case guarding:
		*a, err = ba.checkDuplicate(b.Bank, &o.Request)
	}
	if err == nil {
		err = ba.checkReference(b, i, a)
	}
	if ba.putOff(o, a); err != nil || a.Outcome != 0 {
		return err
	}
	if err = ba.claimOrder(b, i, a); err != nil || a.Outcome != 0 {
		return err
	}
	switch {
	case b.Bank.ID != 0 && (o.Kind == entry.Open || o.Kind == entry.Deposit):
		ba.decideForBank(a, b.Bank, *o)
	case b.Bank.ID != 0 && (o.Kind == entry.Freeze || o.Kind == entry.Unfreeze):
		ba.freezeForBank(a, o)
	case o.Plain():
		ba.decidePlain(a, o)
	default:
		if *a, err = ba.decideTerms(o, b.Bank.ID != 0); err != nil || a.Outcome == request.Invalid {
			return err
		}
	}
	ba.Keys.Record(key, o.Fields, row, a)
	ba.useReference(b, i, a)
	return nil
}

// decidePlain answers a new request that is Plain.
func (ba *Applier) decidePlain(a *request.Answer, o *request.Logged) {
	if a.Reason = ba.admit(o, 0); a.Reason != 0 {
		a.Outcome = request.Refused
	} else {
		a.Outcome, a.Number = request.Accepted, ba.accept(&o.Request, entry.Extras{})
	}
}

// Authorize gives the reason, if any, why r may not be the stream's next entry.
func (ba *Applier) Authorize(r *request.Logged) request.Reason {
	if r.Release != 0 {
		if _, refusal := r.Release.From(ba.Stamps.Reading); refusal != 0 {
			return refusal
		}
	}
	terms := money.Terms{Stamp: ba.Stamps.NextStamp(), Numbering: ba.Recovery.Numbering(), CheckPayee: func(payee *money.Account) money.Refusal {
		switch {
		case ba.Recovery.MayCut(r.To.Home(), payee.Opened, ba.Streams.Tip.Stamp):
			return money.UnknownPayee
		case r.PayeeName != "":
			return r.CheckName(ba.Accounts.Name(payee))
		}
		return 0
	}}
	refusal := request.Reason(ba.Accounts.Authorize(r.Kind, r.From, r.To, r.Amount, &terms))
	if refusal == request.Frozen && r.Why != 0 { // AdmitForBank has judged whose freeze it is
		return ba.despiteFreeze(r)
	}
	return refusal
}

// accept makes the entry of an authorized request, and gives its number.
func (ba *Applier) accept(r *request.Request, extras entry.Extras) entry.Number {
	if r.Release != 0 {
		fields := extras.Fields()
		fields.Release, _ = r.Release.From(ba.Stamps.Reading)
		extras = fields.Pack()
	}
	e, number := ba.Own.Append(r, extras)
	if e.Kind != entry.Payment {
		ba.scratch.operated = true
	}
	return number
}
