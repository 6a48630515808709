package keying

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/storage/keys"
)

// A request that a backup records as refused may have been paid elsewhere: after
// an earlier restore, on another branch, or by the majority that a salvaged disk
// was cut off from. Such a payment can only arrive as an entry without its key.
// So once those entries have changed, a refusal gives way to any guard that matches.
//
// A refusal in a last disk's tail may never have been given, and the other replicas may have answered
// otherwise. So it is never replayed. Its retry needs AllowDuplicate, and is then decided under the key's successor.

// refusal is what the Number of a refusal's record holds. Under Format1 only row is set.
type refusal struct {
	// row is the one of an atomic batch that was refused.
	row entry.Number
	// generation is that of the guards when it was recorded.
	generation uint64
	// plain means that the record's fingerprint is of the guarded fields alone, and so leads to their guard.
	plain bool
	// mark is the number of the tail mark that it followed, or 0.
	mark uint64
}

// guardedAnnex has the fingerprint of the guarded fields, for a single request's refusal that is not plain.
const guardedAnnex = 253

// markShift leaves room for more generations than a stream can have runs.
const markShift = 52

func (r refusal) pack() uint64 {
	high := r.generation << 1
	if r.plain {
		high |= 1
	}
	return r.mark<<markShift | (high*request.MaxBatch + uint64(r.row))
}

func unpackRefusal(number uint64) refusal {
	mark, number := number>>markShift, number&(1<<markShift-1)
	high := number / request.MaxBatch
	return refusal{row: entry.Number(number % request.MaxBatch), generation: high >> 1, plain: high&1 != 0, mark: mark}
}

// newRefusal describes the refusal of a row, under a key that has those fields and rows.
func (ix *Index) newRefusal(row entry.Number, fields uint64, rows []request.Logged) refusal {
	r := refusal{row: row, generation: ix.Keyless.Generation, plain: ix.Format.Get() >= formats.V2 && fields == rows[0].GuardedFields()}
	if ix.Recovery.Noting {
		r.mark = ix.Recovery.TailMarks
	}
	return r
}

// InDoubt reports whether a record is of a refusal in a tail that has since been restored.
func (ix *Index) InDoubt(record keys.Record) bool {
	if record.Code == 0 {
		return false
	}
	mark := unpackRefusal(record.Number).mark
	return mark != 0 && (mark < ix.Recovery.TailMarks || !ix.Recovery.Noting)
}

// FindBy is drops.find, but a refusal in doubt gives way to any later record. If there
// is none, it is the result, and key is where the next record belongs.
func (ix *Index) FindBy(key *keys.Key, get func(*keys.Key) (keys.Record, bool, error)) (keys.Record, bool, error) {
	record, found, err := ix.Drops.Find(key, get)
	if err != nil || !ix.InDoubt(record) {
		return record, found, err
	}
	*key = key.Successor()
	if later, found, err := ix.FindBy(key, get); err != nil || found {
		return later, found, err
	}
	return record, true, nil
}

// changedSince reports whether an entry without its key may have arrived after a refusal.
func (k *keyless) changedSince(r refusal) bool {
	return len(k.Ranges) > 0 && k.Generation != r.generation
}

// replayRefusal gives the recorded refusal of some rows, unless one seems to have been paid.
// It gives the zero Answer if they are to be decided again.
func (ix *Index) replayRefusal(bank entry.Bank, record keys.Record, rows []request.Logged) (request.Answer, error) {
	r := unpackRefusal(record.Number)
	for i := 0; i < len(rows) && (ix.Keyless.changedSince(r) || ix.InDoubt(record)); i++ {
		if paid, err := ix.checkRefused(bank, &rows[i].Request); err != nil || paid.Outcome != 0 {
			return paid, err
		}
	}
	switch {
	case !ix.InDoubt(record):
		return replayed(record), nil
	case slices.ContainsFunc(rows, func(row request.Logged) bool { return row.AllowDuplicate }):
		return request.Answer{}, nil
	}
	return request.Answer{Outcome: request.Invalid, Reason: request.PossibleDuplicate}, nil
}

// checkRefused is CheckDuplicateFor for a request that is otherwise refused. A refusal would deny a freeze that holds, so that matches too.
func (ix *Index) checkRefused(bank entry.Bank, r *request.Request) (request.Answer, error) {
	if r.Kind == entry.Freeze && ix.Format.Get() >= formats.V6 {
		return ix.checkGuard(r)
	}
	return ix.CheckDuplicateFor(bank, r)
}

func replayed(refusal keys.Record) request.Answer {
	return request.Answer{Outcome: request.Refused, Reason: request.Reason(refusal.Code), Replayed: true, Number: unpackRefusal(refusal.Number).row}
}

// UnlessUnpaid follows a verdict of PossibleDuplicate on an atomic batch whose key has a refusal. It gives that refusal instead if
// some row has no payment that could be its own, since a restore keeps a batch whole. Answers has those under the rows' own keys.
func (ix *Index) UnlessUnpaid(verdict request.Answer, b *request.LoggedBatch, answers []request.Answer) (request.Answer, error) {
	record, found, err := ix.Get(&b.Key) // a refusal in doubt has moved the key on, so it is not found
	if err != nil || !found || ix.Format.Get() < formats.V6 {
		return verdict, err
	}
	for i := range b.Rows {
		if row := b.Rows[i].Request; answers[i].Outcome != request.Accepted {
			row.AllowDuplicate = false
			if paid, err := ix.CheckDuplicate(&row); err != nil || paid.Outcome == 0 {
				return replayed(record), err
			}
		}
	}
	return verdict, nil
}

// RefusalStands reports whether a refusal is known not to have been paid, for a
// caller that has no request to compare. The record is the one under key. It needs the read lock.
func (ix *Index) RefusalStands(scope entry.Account, key *keys.Key, record keys.Record) (bool, error) {
	k, r := &ix.Keyless, unpackRefusal(record.Number)
	if doubt := ix.InDoubt(record); doubt || !k.changedSince(r) {
		return !doubt, nil
	}
	if ix.cancelled(record) {
		lost, err := ix.mayHaveLostKey(scope)
		return !lost, err
	}
	if k.Next != 0 {
		return false, nil
	}
	if !r.plain {
		annex, found, err := ix.Lookup(new(key.Annex(guardedAnnex)))
		if err != nil || !found {
			return false, err
		}
		record = annex
	}
	_, guarded, err := ix.Lookup(new(guardSeries{scope, k.Generation, record.Fields}.key(0)))
	return !guarded, err
}
