package ledger

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/money"
	"meridian.example/meridian/internal/ledger/order"
	"meridian.example/meridian/internal/storage/keys"
)

// keyIndex remembers the first answer to every key (R7), and guards the entries whose keys a restore has lost.
type keyIndex struct {
	keyStore
	keyState

	home     entry.Outpost
	format   *currentFormat
	stamps   *order.Stamps
	accounts *money.Accounts
	streams  *streams
	recovery *recoveryState
	work     *int
	// scratch is space for the keys that are fetched together.
	scratch []keys.Key
	// nextRanks has the ranks that the build of guards has reached, from Format3 on. It only
	// shortens searches, so it is not replicated, and may be forgotten at any time.
	nextRanks map[guardSeries]int
}

// keyState is what restores have done to the match between keys and entries, and what calls need beside their keys.
type keyState struct {
	// Drops tells which keys have lost their entries.
	Drops drops `json:",omitempty"`
	// Keyless tells which entries have lost their keys.
	Keyless  keyless  `json:",omitzero"`
	LastLoad lastLoad `json:",omitzero"`
}

// guarding reports whether new requests must be checked against the guards.
func (ix *keyIndex) guarding() bool { return ix.guardingAt(ix.stamps.Reading) }

func (ix *keyIndex) guardingAt(now entry.Time) bool {
	return ix.Keyless.Newest != 0 && ix.guards(ix.Keyless.Newest, now)
}

// prefetch fetches a batch's keys together, which is faster than one by one.
func (ix *keyIndex) prefetch(b *loggedBatch) {
	if !ix.guarding() || b.atomic {
		ix.Prefetch(b.keys)
		return
	}
	ix.scratch = ix.scratch[:0]
	for i := range b.rows {
		ix.scratch = append(ix.scratch, b.keys[i], ix.Keyless.seriesOf(&b.rows[i].Request).key(0))
	}
	ix.Prefetch(ix.scratch)
}

// rewind follows a rewind of the own stream from count entries to kept.
func (k *keyState) rewind(kept, count entry.Number) {
	k.Drops = k.Drops.with(kept, count)
	k.Keyless.rewind(kept)
}

// recall gives the answer that settled the key of some rows, or the zero Answer if it is new.
// It moves the key past answers whose entries were dropped, ready for record.
func (ix *keyIndex) recall(key *keys.Key, fields uint64, rows []loggedRequest) (Answer, error) {
	record, found, err := ix.find(key)
	if err != nil || !found {
		return Answer{}, err
	}
	return ix.replay(key, record, fields, rows)
}

func (ix *keyIndex) find(key *keys.Key) (keys.Record, bool, error) { return ix.findBy(key, ix.Get) }

// replay answers rows whose key has a record.
func (ix *keyIndex) replay(key *keys.Key, record keys.Record, fields uint64, rows []loggedRequest) (Answer, error) {
	switch {
	case record.Fields != fields:
		return ix.reused(rows[0].scope(), key, record)
	case record.Code != 0:
		return ix.replayRefusal(record, rows)
	}
	return Answer{Outcome: Accepted, Replayed: true, Number: entry.Number(record.Number)}, nil
}

// reused answers a request whose key has the record of other fields.
func (ix *keyIndex) reused(scope entry.Account, key *keys.Key, record keys.Record) (Answer, error) {
	answer := Answer{Outcome: Invalid, Reason: KeyReused}
	if ix.format.get() < Format3 {
		return answer, nil
	}
	if record.Code == 0 {
		answer.Number = entry.Number(record.Number)
		return answer, nil
	}
	stands, err := ix.refusalStands(scope, key, record)
	if stands {
		answer.FirstRefusal = Reason(record.Code)
	}
	return answer, err
}

func (ix *keyIndex) record(key *keys.Key, fields uint64, rows []loggedRequest, a *Answer) {
	record := keys.Record{Fields: fields, Code: uint8(a.Reason)}
	if a.Outcome == Accepted {
		record.Number = ix.Drops.serial(a.Number)
	} else {
		r := ix.newRefusal(a.Number, fields, rows)
		if record.Number = r.pack(); !r.plain && len(rows) == 1 && ix.format.get() >= Format4 {
			ix.Put(new(key.Annex(guardedAnnex)), keys.Record{Fields: rows[0].guardedFields(), Code: record.Code})
		}
	}
	ix.Put(key, record)
}
