package keying

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/storage/keys"
)

// Own entries that come back from peers after a restore have no keys, so a
// retry of one would look new. Each therefore gets a guard (R14): a record in
// the key store, under a hash of its fields that no client can use as a key.
//
// Entries with the same fields are ranked from the newest, and records never
// change. So guards are built from the newest entry backwards, once the recovery
// is over, and all again under a new generation if the entries change. Before
// Format3 only the rank 0 has a guard.

// GuardWindow is how long after its acceptance an entry was guarded before Format4.
const GuardWindow = 60 * 24 * time.Hour

// guards reports whether an entry that was accepted at some time is still guarded.
func (ix *Index) guards(accepted, now entry.Time) bool {
	return ix.Format.Get() >= formats.V4 || now.Sub(accepted) < GuardWindow
}

// ErrGuarding is the error of a batch that came before the guards were complete.
var ErrGuarding = errors.New("this outpost is indexing the entries whose keys were lost in a restore, which takes a few seconds for each million")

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

// Add notes that the entries after one number, up to another, have no keys.
func (k *keyless) Add(after, last entry.Number) {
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

// Rewind forgets the entries after count, which the own stream has dropped.
func (k *keyless) Rewind(count entry.Number) {
	if ranges := rangesUpTo(k.Ranges, count); !slices.Equal(ranges, k.Ranges) {
		k.replace(ranges)
	}
}

func (k *keyless) replace(ranges []entry.Range) {
	*k = keyless{Ranges: ranges, Generation: k.Generation + 1}
	k.restart()
}

// restart has the guards built from the newest entry again. Those that exist are kept.
func (k *keyless) restart() {
	if len(k.Ranges) > 0 {
		k.Next = k.Ranges[len(k.Ranges)-1].Last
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

// guardSeries is the guards of the entries that have the same fields. The newest entry has the rank 0.
type guardSeries struct {
	scope              entry.Account
	generation, fields uint64
}

func (k *keyless) seriesOf(r *request.Request) guardSeries {
	return guardSeries{r.Scope(), k.Generation, r.GuardedFields()}
}

// key is where the guard of a rank is kept. Its first byte is not printable.
func (s guardSeries) key(rank int) keys.Key {
	var space [16 + binary.MaxVarintLen64]byte
	text := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(space[:0], s.generation), s.fields)
	if rank > 0 {
		text = binary.AppendUvarint(text, uint64(rank))
	}
	return keys.Make(s.scope, string(text))
}

// appendSeries appends the series of the requests that could have made an entry.
func (k *keyless) appendSeries(dst []guardSeries, e *entry.Entry, format formats.Format) []guardSeries {
	r := request.Request{Kind: e.Kind, From: e.From, To: e.To, Amount: e.Amount, Memo: e.Memo}
	switch {
	case e.Kind == entry.Freeze && format < formats.V4, e.Kind == entry.Unfreeze && format < formats.V3, e.Kind == entry.Release:
		return dst
	case e.Kind == entry.Open:
		unnumbered := r
		unnumbered.To = r.Scope()
		dst = append(dst, k.seriesOf(&unnumbered))
		if format >= formats.V5 {
			dst = k.appendBlocks(dst, &r)
		}
	}
	request.Origins(e, func(r request.Request) { dst = append(dst, k.seriesOf(&r)) })
	return dst
}

// stillGuards reports whether a guard holds. It has its entry's time of acceptance where a key has a fingerprint.
func (ix *Index) stillGuards(guard keys.Record, now entry.Time) bool {
	return ix.guards(entry.Time(guard.Fields), now)
}

// CheckDuplicate answers a request whose key is new if it matches a guard. Otherwise it gives the zero Answer.
func (ix *Index) CheckDuplicate(r *request.Request) (request.Answer, error) {
	if r.Kind == entry.Freeze && ix.frozen(r.From) { // such a freeze changes nothing
		return request.Answer{}, nil
	}
	return ix.checkGuard(r)
}

// checkGuard answers a request that matches a guard and doesn't allow that. Its text may have been the memo of its first try.
func (ix *Index) checkGuard(r *request.Request) (request.Answer, error) {
	answer, err := ix.checkOwnGuard(r)
	if former, ok := r.WithTextAsMemo(); ok && err == nil {
		var other request.Answer
		if other, err = ix.checkOwnGuard(&former); other.Number > answer.Number {
			answer = other
		}
	}
	return answer, err
}

func (ix *Index) checkOwnGuard(r *request.Request) (request.Answer, error) {
	if r.AllowDuplicate {
		return request.Answer{}, nil
	}
	guard, found, err := ix.Get(new(ix.Keyless.seriesOf(r).key(0)))
	if err != nil || !found || !ix.stillGuards(guard, ix.Stamps.Reading) || endsALaterHold(r, guard) {
		return request.Answer{}, err
	}
	return request.Answer{Outcome: request.Invalid, Reason: request.PossibleDuplicate, Number: entry.Number(guard.Number)}, nil
}

// endsALaterHold reports whether r ends a hold that was placed after a guard's entry, which r therefore can't have made.
func endsALaterHold(r *request.Request, guard keys.Record) bool {
	return (r.Kind == entry.Void || r.Kind == request.Capture) && r.Of.Number > entry.Number(guard.Number)
}

func (ix *Index) frozen(id entry.Account) bool {
	a := ix.Accounts.Known(id)
	return a != nil && a.Frozen
}

// CheckDuplicateRows checks the unanswered rows of a new atomic batch.
func (ix *Index) CheckDuplicateRows(b *request.LoggedBatch, answers []request.Answer) (err error) {
	if !ix.Guarding() {
		return nil
	}
	for i := 0; i < len(answers) && err == nil; i++ {
		if answers[i].Outcome == 0 {
			answers[i], err = ix.CheckDuplicate(&b.Rows[i].Request)
		}
	}
	return err
}
