package ledger

import (
	"cmp"
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// answerAtomic accepts a batch whole or not at all, and gives the batch's own answer. Its
// key records the first row's number, or the reason and the index of the row that was refused.
func (ba *batchApplier) answerAtomic(b *loggedBatch, answers []Answer) (Answer, error) {
	verdict, err := ba.recallBatch(b, answers)
	if err != nil {
		return verdict, err
	}
	if verdict.Reason == KeyReused {
		if verdict, err = ba.preferPaid(b, verdict); err != nil {
			return verdict, err
		}
		for i := range answers {
			answers[i] = verdict
		}
		return verdict, nil
	}
	if verdict.Outcome == 0 || verdict.Reason == PossibleDuplicate {
		if err := ba.keys.checkDuplicateRows(b, answers); err != nil {
			return verdict, err
		}
	}
	if verdict.Reason == PossibleDuplicate {
		if verdict.Number == 0 { // its refusal is in doubt, which is no one row's fault
			for i := range answers {
				answers[i] = cmp.Or(answers[i], verdict)
			}
		}
		verdict = Answer{Outcome: Invalid, Reason: InvalidBatch}
	} else if verdict.Outcome == 0 {
		if verdict = ba.decide(b, answers); verdict.Outcome != Invalid {
			ba.recordKey(b, verdict, answers)
		}
	}
	for i := range answers {
		switch {
		case answers[i].Outcome != 0 && (answers[i].Outcome != Invalid || verdict.Outcome == Invalid):
			// The row has an answer of its own, which outranks the batch's.
		case verdict.Outcome == Invalid:
			answers[i] = verdict
		case verdict.Number == entry.Number(i):
			answers[i] = Answer{Outcome: Refused, Reason: verdict.Reason, Replayed: verdict.Replayed}
		default:
			answers[i] = Answer{Outcome: Refused, Reason: BatchRefused, Replayed: verdict.Replayed}
		}
	}
	return verdict, nil
}

// recallBatch gives the answer that settled a batch's key, or the zero Answer if
// there are rows left to decide. It fills in the rows that have been answered before.
func (ba *batchApplier) recallBatch(b *loggedBatch, answers []Answer) (verdict Answer, err error) {
	if err := ba.placeKey(b); err != nil {
		return verdict, err
	}
	if verdict, err = ba.keys.recall(&b.key, b.fields, b.rows); err != nil || verdict.Reason == KeyReused {
		return verdict, err
	}
	if b.rowKeys {
		for i := range b.rows {
			if answers[i], err = ba.keys.recall(&b.keys[i], b.rows[i].fields, b.rows[i:i+1]); err != nil {
				return verdict, err
			}
		}
	}
	// If a rewind has dropped some rows, they are decided again, together, under the key's successor.
	for verdict.Outcome == Accepted && !ba.replayRows(b, verdict.Number, answers) {
		b.key = b.key.Successor()
		if verdict, err = ba.keys.recall(&b.key, b.fields, b.rows); err != nil {
			return verdict, err
		}
	}
	switch {
	case verdict.Outcome == 0:
		return ba.claimKey(b)
	case verdict.Outcome == Refused && b.rowKeys:
		return verdict, ba.keys.dropLaterAnswers(b, answers)
	}
	return verdict, nil
}

// replayRows answers the rows that were paid from entry first on and are still
// held, unless they have keys of their own. It reports whether every row is paid.
func (ba *batchApplier) replayRows(b *loggedBatch, first entry.Number, answers []Answer) bool {
	_, last := ba.keys.Drops.origin(first)
	for i := range answers {
		if !b.rowKeys && answers[i].Outcome == 0 && first <= last {
			answers[i] = Answer{Outcome: Accepted, Replayed: true, Number: first}
			first++
		}
	}
	return !slices.ContainsFunc(answers, func(a Answer) bool { return a.Outcome != Accepted })
}

// decide settles a new batch, given the earlier answers to its rows. If it
// accepts the batch, it fills in the other answers.
func (ba *batchApplier) decide(b *loggedBatch, answers []Answer) Answer {
	for _, earlier := range answers {
		if earlier.Outcome == Invalid {
			return Answer{Outcome: Invalid, Reason: InvalidBatch}
		}
	}
	if row, reason := ba.tryRows(b, answers); reason != 0 {
		return Answer{Outcome: Refused, Reason: reason, Number: entry.Number(row)}
	}
	first := 0
	if !b.rowKeys {
		first = slices.IndexFunc(answers, func(a Answer) bool { return a.Outcome == 0 })
	}
	for i := range b.rows {
		if o := &b.rows[i]; answers[i].Outcome == 0 {
			answers[i] = Answer{Outcome: Accepted, Number: ba.accept(&o.Request)}
			if b.rowKeys {
				ba.keys.record(&b.keys[i], o.fields, b.rows[i:i+1], &answers[i])
			}
		}
	}
	return Answer{Outcome: Accepted, Number: answers[first].Number}
}

// tryRows tries the unanswered rows in order, finds the first that would be
// refused, and puts the money back.
func (ba *batchApplier) tryRows(b *loggedBatch, answers []Answer) (row int, reason Reason) {
	for ; row < len(b.rows); row++ {
		r := &b.rows[row]
		if answers[row].Outcome != 0 {
			reason = answers[row].Reason
		} else if reason = ba.authorize(r); reason == 0 {
			ba.accounts.Spend(r.From, r.To, r.Amount)
		}
		if reason != 0 {
			break
		}
	}
	for i := range row {
		if r := &b.rows[i].Request; answers[i].Outcome == 0 {
			ba.accounts.Spend(r.From, r.To, -r.Amount)
		}
	}
	return row, reason
}
