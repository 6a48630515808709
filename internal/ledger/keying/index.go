package keying

import (
	"sync/atomic"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/detailing"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/money"
	"meridian.example/meridian/internal/ledger/order"
	"meridian.example/meridian/internal/ledger/recovery"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/ledger/streams"
	"meridian.example/meridian/internal/storage/keys"
)

// Index remembers the first answer to every key (R7), and guards the entries whose keys a restore has lost.
type Index struct {
	keyStore
	Saved

	Home     entry.Outpost
	Format   *formats.Current
	Stamps   *order.Stamps
	Accounts *money.Accounts
	Streams  *streams.Held
	Recovery *recovery.State
	Details  *detailing.State
	Work     *int
	// NoneBeforeFormat4 remembers that the outpost accepted no request before that format. It only saves searches.
	NoneBeforeFormat4 atomic.Bool
	// scratch is space for the keys that are fetched together.
	scratch []keys.Key
	// ranker is nil but while guards are built.
	ranker *ranker
}

// Saved is what restores have done to the match between keys and entries, and what calls need beside their keys.
type Saved struct {
	// Drops tells which keys have lost their entries.
	Drops recovery.Drops `json:",omitempty"`
	// Keyless tells which entries have lost their keys.
	Keyless  keyless  `json:",omitzero"`
	LastLoad LastLoad `json:",omitzero"`
}

// Guarding reports whether new requests must be checked against the guards.
func (ix *Index) Guarding() bool { return ix.GuardingAt(ix.Stamps.Reading) }

// GuardingAt is Guarding at some reading of the clock.
func (ix *Index) GuardingAt(now entry.Time) bool {
	return ix.Keyless.Newest != 0 && ix.guards(ix.Keyless.Newest, now)
}

// PrefetchBatch fetches a batch's keys together, which is faster than one by one.
// It takes them in the order in which they will be asked for, with the rows' guards and references.
func (ix *Index) PrefetchBatch(b *request.LoggedBatch) {
	guarding := ix.Guarding()
	if !guarding && b.Stems == nil || b.Atomic {
		ix.Prefetch(b.Keys)
		return
	}
	ix.scratch = ix.scratch[:0]
	for i := range b.Rows {
		if ix.scratch = append(ix.scratch, b.Keys[i]); guarding {
			ix.scratch = append(ix.scratch, ix.Keyless.seriesOf(&b.Rows[i].Request).key(0))
		}
		if b.Stems != nil {
			ix.scratch = append(ix.scratch, ReferenceOf(b.Stems[i], b.Rows[i].To, b.Bank))
		}
	}
	ix.Prefetch(ix.scratch)
}

// NewRows counts the rows of the prefetched batch, from first on and up to most, whose keys and references are sure to be unused.
// It takes the place of Find and PaidAs for them. No guards may be in force.
func (ix *Index) NewRows(b *request.LoggedBatch, first, most int) int {
	if b.Stems == nil {
		return ix.TakeNew(b.Keys[first:first+most], 1)
	}
	return ix.TakeNew(ix.scratch[2*first:2*(first+most)], 2)
}

// PrefetchedReference gives the reference of a row that NewRows has counted.
func (ix *Index) PrefetchedReference(row int) *keys.Key { return &ix.scratch[2*row+1] }

// Rewind follows a rewind of the own stream from count entries to kept.
func (k *Saved) Rewind(kept, count entry.Number) {
	k.Drops = k.Drops.With(kept, count)
	k.Keyless.Rewind(kept)
}

// Recall gives the answer that settled the key of some rows, or the zero Answer if it is new.
// It moves the key past answers whose entries were dropped, ready for record.
func (ix *Index) Recall(key *keys.Key, fields uint64, rows []request.Logged) (request.Answer, error) {
	record, found, err := ix.Find(key)
	if err != nil || !found {
		return request.Answer{}, err
	}
	return ix.Replay(entry.Bank{}, key, record, fields, rows)
}

// Find gives a key's record, and moves the key on to where that is, or where a new one belongs.
func (ix *Index) Find(key *keys.Key) (keys.Record, bool, error) { return ix.FindBy(key, ix.Get) }

// Replay answers rows whose key has a record.
func (ix *Index) Replay(bank entry.Bank, key *keys.Key, record keys.Record, fields uint64, rows []request.Logged) (request.Answer, error) {
	if record.Fields != fields && !ix.cancelled(record) {
		if ofBatch := fields != rows[0].Fields; ofBatch {
			return ix.Reused(rows[0].Scope(), key, record)
		}
		if claimed, err := ix.isClaimed(key, record, &rows[0]); err != nil {
			return request.Answer{}, err
		} else if !claimed {
			return ix.Reused(rows[0].Scope(), key, record)
		}
	}
	if record.Code != 0 {
		return ix.replayRefusal(bank, record, rows)
	}
	return request.Answer{Outcome: request.Accepted, Replayed: true, Number: entry.Number(record.Number)}, nil
}

// Reused answers a request whose key has the record of other fields.
func (ix *Index) Reused(scope entry.Account, key *keys.Key, record keys.Record) (request.Answer, error) {
	answer := request.Answer{Outcome: request.Invalid, Reason: request.KeyReused}
	if ix.Format.Get() < formats.V3 {
		return answer, nil
	}
	if record.Code == 0 {
		answer.Number = entry.Number(record.Number)
		return answer, nil
	}
	stands, err := ix.RefusalStands(scope, key, record)
	if stands {
		answer.FirstRefusal = request.Reason(record.Code)
	}
	return answer, err
}

// Record keeps the first answer to some rows, under the key that Find or Recall has moved.
func (ix *Index) Record(key *keys.Key, fields uint64, rows []request.Logged, a *request.Answer) {
	record := keys.Record{Fields: fields, Code: uint8(a.Reason)}
	if a.Outcome == request.Accepted {
		record.Number = ix.Drops.Serial(a.Number)
	} else {
		r := ix.newRefusal(a.Number, fields, rows)
		if record.Number = r.pack(); !r.plain && len(rows) == 1 && ix.Format.Get() >= formats.V4 {
			ix.Put(new(key.Annex(guardedAnnex)), keys.Record{Fields: rows[0].GuardedFields(), Code: record.Code})
		}
	}
	ix.Put(key, record)
}
