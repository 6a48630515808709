package ledger

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/keys"
)

// Own entries that come back from peers after a restore have no keys, so a
// retry of one would look new. Each therefore gets a guard (R14): a record in
// the key store, under a hash of its fields that no client can use as a key.
//
// Records never change, and a guard must name the newest entry with its
// fields. So guards are built from the newest entry backwards, once the
// recovery is over, and all again under a new generation if the entries change.

// DuplicateWindow is how long after its acceptance an entry without its key is guarded.
const DuplicateWindow = 60 * 24 * time.Hour

// ErrGuarding is the error of a batch that came before the guards were complete.
var ErrGuarding = errors.New("this outpost is indexing the entries whose keys were lost in a restore, which takes about a second for each million")

// keyless is the replicated state of the entries that have no keys. It is zero before Format2.
type keyless struct {
	// Ranges are their numbers in the own stream, in order.
	Ranges []entry.Range
	// Generation is part of every guard's key, so that raising it voids all guards.
	Generation uint64
	// Next is the highest number that may still lack its guard, or 0 if the guards are complete.
	Next entry.Number
	// Newest is when the last of them was accepted. It is set as guards are built.
	Newest entry.Time
}

// add notes that the entries after one number, up to another, have no keys.
func (k *keyless) add(after, last entry.Number) {
	if last <= after {
		return
	}
	ranges := rangesUpTo(k.Ranges, after)
	if n := len(ranges) - 1; n >= 0 && ranges[n].Last == after {
		ranges[n].Last = last
	} else {
		ranges = append(ranges, entry.Range{First: after + 1, Last: last})
	}
	k.replace(ranges)
}

// rewind forgets the entries after count, which the own stream has dropped.
func (k *keyless) rewind(count entry.Number) {
	if ranges := rangesUpTo(k.Ranges, count); !slices.Equal(ranges, k.Ranges) {
		k.replace(ranges)
	}
}

func (k *keyless) replace(ranges []entry.Range) {
	*k = keyless{Ranges: ranges, Generation: k.Generation + 1}
	if len(ranges) > 0 {
		k.Next = ranges[len(ranges)-1].Last
	}
}

// rangesUpTo gives a copy of ranges without the numbers after last.
func rangesUpTo(ranges []entry.Range, last entry.Number) (kept []entry.Range) {
	for _, r := range ranges {
		if r.First <= last {
			kept = append(kept, entry.Range{First: r.First, Last: min(r.Last, last)})
		}
	}
	return kept
}

// guarding reports whether any entry is young enough to be guarded.
func (k *keyless) guarding(now entry.Time) bool {
	return k.Newest != 0 && now.Sub(k.Newest) < DuplicateWindow
}

// guardedFields is the fingerprint of the fields that a request shares with its entry.
func (r *Request) guardedFields() uint64 {
	fields := Request{Kind: r.Kind, From: r.From, To: r.To, Amount: r.Amount, Memo: r.Memo}
	var buf [entry.MaxMemoBytes + 32]byte
	return xxh3.Hash(fields.appendFields(buf[:0]))
}

// guardKey is where the guard for a request's fields is kept.
func (k *keyless) guardKey(r *Request) keys.Key { return k.guardKeyOf(r.scope(), r.guardedFields()) }

// guardKeyOf is guardKey by a fingerprint. The key's first byte is not printable.
func (k *keyless) guardKeyOf(scope entry.Account, fields uint64) keys.Key {
	var text [16]byte
	binary.BigEndian.PutUint64(text[:], k.Generation)
	binary.BigEndian.PutUint64(text[8:], fields)
	return keys.Make(scope, string(text[:]))
}

// appendGuardKeys appends the keys of the requests that could have made an entry.
func (k *keyless) appendGuardKeys(dst []keys.Key, e *entry.Entry) []keys.Key {
	r := Request{Kind: e.Kind, From: e.From, To: e.To, Amount: e.Amount, Memo: e.Memo}
	switch e.Kind {
	case entry.Freeze, entry.Unfreeze: // they move no money, and a freeze must never be held up as a possible duplicate
		return dst
	case entry.Open:
		unnumbered := r
		unnumbered.To = r.scope()
		dst = append(dst, k.guardKey(&unnumbered))
	}
	return append(dst, k.guardKey(&r))
}

// duplicateOf gives the number of the guarded entry that has r's fields, or 0.
func (k *keyless) duplicateOf(r *Request, now entry.Time, get func(keys.Key) (keys.Record, bool, error)) (entry.Number, error) {
	guard, found, err := get(k.guardKey(r))
	if err != nil || !found || now.Sub(entry.Time(guard.Fields)) >= DuplicateWindow {
		return 0, err
	}
	return entry.Number(guard.Number), nil
}

// checkDuplicate answers a request whose key is new if it matches a guard. Otherwise it gives the zero Answer.
func (ix *keyIndex) checkDuplicate(r *Request) (Answer, error) {
	if r.AllowDuplicate {
		return Answer{}, nil
	}
	number, err := ix.Keyless.duplicateOf(r, ix.stamps.Reading, ix.Get)
	if number == 0 {
		return Answer{}, err
	}
	return Answer{Outcome: Invalid, Reason: PossibleDuplicate, Number: number}, nil
}

// checkDuplicateRows checks the unanswered rows of a new atomic batch.
func (ix *keyIndex) checkDuplicateRows(b *loggedBatch, answers []Answer) (err error) {
	if !ix.guarding() {
		return nil
	}
	for i := 0; i < len(answers) && err == nil; i++ {
		if answers[i].Outcome == 0 {
			answers[i], err = ix.checkDuplicate(&b.rows[i].Request)
		}
	}
	return err
}
