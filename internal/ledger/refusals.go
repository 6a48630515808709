package ledger

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/keys"
)

// A request that a backup records as refused may have been paid elsewhere: after
// an earlier restore, on another branch, or by the majority that a salvaged disk
// was cut off from. Such a payment can only arrive as an entry without its key.
// So once those entries have changed, a refusal gives way to any guard that matches.

// refusal is what the Number of a refusal's record holds. Under Format1 only row is set.
type refusal struct {
	// row is the one of an atomic batch that was refused.
	row entry.Number
	// generation is that of the guards when it was recorded.
	generation uint64
	// plain means that the record's fingerprint is of the guarded fields alone, and so leads to their guard.
	plain bool
}

func (r refusal) pack() uint64 {
	high := r.generation << 1
	if r.plain {
		high |= 1
	}
	return high*MaxBatch + uint64(r.row)
}

func unpackRefusal(number uint64) refusal {
	high := number / MaxBatch
	return refusal{row: entry.Number(number % MaxBatch), generation: high >> 1, plain: high&1 != 0}
}

// newRefusal describes the refusal of a row, under a key that has those fields and rows.
func (ix *keyIndex) newRefusal(row entry.Number, fields uint64, rows []loggedRequest) refusal {
	return refusal{row: row, generation: ix.Keyless.Generation, plain: ix.format.get() >= Format2 && fields == rows[0].guardedFields()}
}

// changedSince reports whether an entry without its key may have arrived after a refusal.
func (k *keyless) changedSince(r refusal) bool {
	return len(k.Ranges) > 0 && k.Generation != r.generation
}

// replayRefusal gives the recorded refusal of some rows, unless one seems to have been paid.
func (ix *keyIndex) replayRefusal(record keys.Record, rows []loggedRequest) (Answer, error) {
	r := unpackRefusal(record.Number)
	for i := 0; i < len(rows) && ix.Keyless.changedSince(r); i++ {
		if paid, err := ix.checkDuplicate(&rows[i].Request); err != nil || paid.Outcome != 0 {
			return paid, err
		}
	}
	return Answer{Outcome: Refused, Reason: Reason(record.Code), Replayed: true, Number: r.row}, nil
}

// refusalStands reports whether a refusal is known not to have been paid, for a
// caller that has no request to compare. It needs the read lock.
func (ix *keyIndex) refusalStands(scope entry.Account, record keys.Record) (bool, error) {
	k, r := &ix.Keyless, unpackRefusal(record.Number)
	if !k.changedSince(r) {
		return true, nil
	}
	if !r.plain || k.Next != 0 {
		return false, nil
	}
	_, guarded, err := ix.Lookup(new(guardSeries{scope, k.Generation, record.Fields}.key(0)))
	return !guarded, err
}
