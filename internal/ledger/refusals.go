package ledger

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/keys"
)

// A refusal in a backup may have been paid where that backup never looked: after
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
func (s *state) newRefusal(row entry.Number, fields uint64, rows []order) refusal {
	return refusal{row: row, generation: s.Keyless.Generation, plain: s.Format >= Format2 && fields == rows[0].guardedFields()}
}

// changedSince reports whether an entry without its key may have arrived after a refusal.
func (k *keyless) changedSince(r refusal) bool {
	return len(k.Ranges) > 0 && k.Generation != r.generation
}

// replayRefusal gives the recorded refusal of some rows, unless one seems to have been paid.
func (l *Ledger) replayRefusal(record keys.Record, rows []order) (Answer, error) {
	r := unpackRefusal(record.Number)
	for i := 0; i < len(rows) && l.state.Keyless.changedSince(r); i++ {
		if paid, err := l.checkDuplicate(&rows[i].Request); err != nil || paid.Outcome != 0 {
			return paid, err
		}
	}
	return Answer{Outcome: Refused, Reason: Reason(record.Code), Replayed: true, Number: r.row}, nil
}

// refusalStands reports whether a refusal is known not to have been paid, for a
// look-up, which has no request to compare. It needs the read lock.
func (l *Ledger) refusalStands(scope entry.Account, record keys.Record) (bool, error) {
	k, r := &l.state.Keyless, unpackRefusal(record.Number)
	if !k.changedSince(r) {
		return true, nil
	}
	if !r.plain || k.Next != 0 {
		return false, nil
	}
	_, guarded, err := l.keys.Lookup(k.guardKeyOf(scope, record.Fields))
	return !guarded, err
}
