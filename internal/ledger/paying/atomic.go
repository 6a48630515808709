package paying

import (
	"cmp"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/request"
)

// answerAtomic accepts a batch whole or not at all, and gives the batch's own answer. Its
// key records the first row's number, or the reason and the index of the row that was refused.
func (ba *Applier) answerAtomic(b *request.LoggedBatch, answers []request.Answer) (request.Answer, error) {
	verdict, err := ba.recallBatch(b, answers)
	if err != nil {
		return verdict, err
	}
	if verdict.Reason == request.KeyReused {
		if verdict, err = ba.preferPaid(b, verdict); err != nil {
			return verdict, err
		}
		for i := range answers {
			answers[i] = verdict
		}
		return verdict, nil
	}
	if verdict.Outcome == 0 || verdict.Reason == request.PossibleDuplicate {
		if err := ba.Keys.CheckDuplicateRows(b, answers); err != nil {
			return verdict, err
		}
	}
	if verdict.Reason == request.PossibleDuplicate {
		if verdict.Number == 0 { // its refusal is in doubt, which is no one row's fault
			for i := range answers {
				answers[i] = cmp.Or(answers[i], verdict)
			}
		}
		verdict = request.Answer{Outcome: request.Invalid, Reason: request.InvalidBatch}
	} else if verdict.Outcome == 0 {
		for i := range answers {
			if err := ba.checkReference(b, i, &answers[i]); err != nil {
				return verdict, err
			}
			ba.putOff(&b.Rows[i], &answers[i])
		}
		if verdict = ba.decide(b, answers); verdict.Outcome != request.Invalid {
			ba.recordKey(b, verdict, answers)
		}
	}
	// A row whose own key is cancelled has its answer already, and no other row may be called so.
	blames := verdict.Reason != request.Cancelled || !b.RowKeys || ba.Format.Get() < formats.V6
	for i := range answers {
		switch {
		case answers[i].Outcome != 0 && (answers[i].Outcome != request.Invalid || verdict.Outcome == request.Invalid):
			// The row has an answer of its own, which outranks the batch's.
		case verdict.Outcome == request.Invalid:
			answers[i] = verdict
		case blames && verdict.Number == entry.Number(i):
			answers[i] = request.Answer{Outcome: request.Refused, Reason: verdict.Reason, Replayed: verdict.Replayed}
		default:
			answers[i] = request.Answer{Outcome: request.Refused, Reason: request.BatchRefused, Replayed: verdict.Replayed}
		}
	}
	return verdict, nil
}

// recallBatch gives the answer that settled a batch's key, or the zero Answer if
// there are rows left to decide. It fills in the rows that have been answered before.
func (ba *Applier) recallBatch(b *request.LoggedBatch, answers []request.Answer) (verdict request.Answer, err error) {
	if err := ba.placeKey(b); err != nil {
		return verdict, err
	}
	verdict, err = ba.Keys.Recall(&b.Key, b.Fields, b.Rows)
	for i := range b.Rows {
		verdict = ba.unlessInherited(verdict, b.Bank, b.Rows[i].From)
	}
	if err != nil || verdict.Reason == request.KeyReused {
		return verdict, err
	}
	if b.RowKeys {
		for i := range b.Rows {
			if answers[i], err = ba.Keys.Recall(&b.Keys[i], b.Rows[i].Fields, b.Rows[i:i+1]); err != nil {
				return verdict, err
			}
			answers[i] = ba.unlessInherited(answers[i], b.Bank, b.Rows[i].From)
		}
	}
	if verdict.Reason == request.PossibleDuplicate {
		if verdict, err = ba.Keys.UnlessUnpaid(verdict, b, answers); err != nil {
			return verdict, err
		}
	}
	// If a rewind has dropped some rows, they are decided again, together, under the key's successor.
	for verdict.Outcome == request.Accepted && !ba.replayRows(b, verdict.Number, answers) {
		b.Key = b.Key.Successor()
		if verdict, err = ba.Keys.Recall(&b.Key, b.Fields, b.Rows); err != nil {
			return verdict, err
		}
	}
	switch {
	case verdict.Outcome == 0:
		return ba.claimKey(b)
	case verdict.Outcome == request.Refused && b.RowKeys:
		return verdict, ba.Keys.DropLaterAnswers(b, answers)
	}
	return verdict, nil
}

// replayRows answers the rows that were paid from entry first on and are still
// held, unless they have keys of their own. It reports whether every row is paid.
func (ba *Applier) replayRows(b *request.LoggedBatch, first entry.Number, answers []request.Answer) bool {
	_, last := ba.Keys.Drops.Origin(first)
	for i := range answers {
		if !b.RowKeys && answers[i].Outcome == 0 && first <= last {
			answers[i] = request.Answer{Outcome: request.Accepted, Replayed: true, Number: first}
			first++
		}
	}
	return !slices.ContainsFunc(answers, func(a request.Answer) bool { return a.Outcome != request.Accepted })
}

// decide settles a new batch, given the earlier answers to its rows. If it
// accepts the batch, it fills in the other answers.
func (ba *Applier) decide(b *request.LoggedBatch, answers []request.Answer) request.Answer {
	for _, earlier := range answers {
		if earlier.Outcome == request.Invalid {
			return request.Answer{Outcome: request.Invalid, Reason: request.InvalidBatch}
		}
	}
	if row, reason := ba.tryRows(b, answers); reason != 0 {
		return request.Answer{Outcome: request.Refused, Reason: reason, Number: entry.Number(row)}
	}
	first := 0
	if !b.RowKeys {
		first = slices.IndexFunc(answers, func(a request.Answer) bool { return a.Outcome == 0 })
	}
	last := len(answers) - 1
	for last > 0 && answers[last].Outcome != 0 {
		last--
	}
	for i := range b.Rows {
		if o := &b.Rows[i]; answers[i].Outcome == 0 {
			answers[i] = request.Answer{Outcome: request.Accepted, Number: ba.accept(&o.Request, entry.Extra{More: i < last}.Pack())}
			if b.RowKeys {
				ba.Keys.Record(&b.Keys[i], o.Fields, b.Rows[i:i+1], &answers[i])
				ba.Keys.RecordClaim(&b.Keys[i], o)
				ba.useReference(b, i, &answers[i])
			}
		}
	}
	return request.Answer{Outcome: request.Accepted, Number: answers[first].Number}
}

// tryRows tries the unanswered rows in order, finds the first that would be
// refused, and puts the money back.
func (ba *Applier) tryRows(b *request.LoggedBatch, answers []request.Answer) (row int, reason request.Reason) {
	tried := map[entry.Account]entry.Amount{} // by the payers that have limits
	for ; row < len(b.Rows); row++ {
		r := &b.Rows[row]
		if answers[row].Outcome != 0 {
			reason = answers[row].Reason
		} else if reason = ba.admit(r, tried[r.From]); reason == 0 {
			ba.Accounts.Spend(r.From, r.SpendableBy(), r.Amount)
			if m := ba.Own.Manager; m.Used() && m.AllowanceOf(r.From, ba.Stamps.Reading).Limited {
				tried[r.From] += r.Amount
			}
		}
		if reason != 0 {
			break
		}
	}
	for i := range row {
		if r := &b.Rows[i].Request; answers[i].Outcome == 0 {
			ba.Accounts.Spend(r.From, r.SpendableBy(), -r.Amount)
		}
	}
	return row, reason
}
