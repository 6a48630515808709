package query

import (
	"cmp"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/keying"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/storage/block"
	"meridian.example/meridian/internal/storage/keys"
)

// KeyReader looks up many keys in turn. Unlike PaymentByKey it leaves out
// positions, and decodes a block once for all its neighbouring entries.
type KeyReader struct {
	queries *Queries
	first   entry.Number
	run     []entry.Entry // from first on
	// rewinds is that of the view which run came from.
	rewinds uint64
}

// KeyReader makes a reader for one goroutine.
func (qs *Queries) KeyReader() *KeyReader { return &KeyReader{queries: qs} }

// Find gives the answer that settled a payer's key, or ErrNotFound.
func (r *KeyReader) Find(payer entry.Account, key string) (Found, error) {
	found, number, at, err := r.queries.lookUp(payer, key)
	if err != nil || found.Refusal != 0 {
		return found, err
	}
	e, err := r.entry(at, number)
	found.Row = at.row(at.home, number, e)
	return found, err
}

func (r *KeyReader) entry(at moment, n entry.Number) (e entry.Entry, err error) {
	if n < r.first || n-r.first >= entry.Number(len(r.run)) || r.rewinds != at.view.Rewinds() {
		r.rewinds = at.view.Rewinds()
		// Scattered entries are read one by one, or they would flush the cache of blocks that finality uses.
		if r.first == 0 || block.Of(n) != block.Of(r.first) {
			r.run = make([]entry.Entry, 1)
			r.run[0], _, err = at.view.Get(at.home, n)
		} else {
			r.run, err = at.view.Read(at.home, n)
		}
		if r.first = n; err != nil || len(r.run) == 0 {
			r.run = nil
			return e, cmp.Or(err, ErrNotFound)
		}
	}
	return r.run[n-r.first], nil
}

// lookUp gives a key's refusal, or else its entry's number and a moment that has the entry.
func (qs *Queries) lookUp(payer entry.Account, key string) (Found, entry.Number, moment, error) {
	if !request.ValidKey(key) {
		return Found{FinalPosition: qs.FinalPosition()}, 0, moment{}, ErrNotFound
	}
	qs.mu.RLock()
	at := qs.moment()
	place := keys.Make(payer, key)
	record, found, err := qs.keys.FindBy(&place, qs.keys.Lookup)
	var doubted keys.Record
	if record.Code != 0 {
		if found, err = qs.keys.RefusalStands(payer, &place, record); !found {
			doubted, record = record, keys.Record{}
		}
	}
	var former keys.Record
	if err == nil && !found {
		former, _, err = qs.keys.Drops.Find(new(keys.Make(entry.NewAccount(qs.Home, 0), key)), qs.keys.Lookup)
	}
	qs.mu.RUnlock()
	if former.Code == 0 && former.Number != 0 && err == nil {
		var row entry.Number
		row, err = at.rowInFormerBatch(payer, former)
		record, found = keys.Record{Fields: former.Fields, Number: uint64(row)}, row != 0
	}
	if err == nil && !found {
		return Found{InDoubt: doubted.Code != 0, Fingerprint: doubted.Fields, FinalPosition: at.tip.Position}, 0, at, ErrNotFound
	}
	return Found{Refusal: request.Reason(record.Code), Fingerprint: record.Fields, FinalPosition: at.tip.Position}, entry.Number(record.Number), at, err
}

// rowInFormerBatch gives a payer's first row in a batch that Format2 recorded in the outpost's scope, or 0 if it is
// not known to have one. The record names only the first row. The entries after it are the batch's if they have its fingerprint.
func (m moment) rowInFormerBatch(payer entry.Account, batch keys.Record) (row entry.Number, err error) {
	first, hash := entry.Number(batch.Number), xxh3.NewSeed(request.BatchSeed)
	var accepted entry.Time
	var fields []byte
	for n := first; n < first+request.MaxBatch; {
		entries, err := m.view.Read(m.home, n)
		if err != nil || len(entries) == 0 {
			return 0, err
		}
		for _, e := range entries {
			if accepted = cmp.Or(accepted, e.AcceptedAt); e.Kind != entry.Payment || e.AcceptedAt != accepted {
				return 0, nil
			}
			if e.From == payer && row == 0 {
				row = n
			}
			fields = (&request.Request{From: e.From, To: e.To, Amount: e.Amount, Memo: e.Memo}).AppendFields(fields[:0])
			if _, _ = hash.Write(fields); row == first || hash.Sum64() == batch.Fields {
				return row, nil
			}
			n++
		}
	}
	return 0, nil
}

// Matches gives the entries for which r would get PossibleDuplicate if its key were new.
func (qs *Queries) Matches(r *request.Request) (request.Matches, error) {
	now := qs.Summary().Reading
	qs.mu.RLock()
	defer qs.mu.RUnlock()
	switch {
	case qs.keys.Keyless.Next != 0:
		return request.Matches{}, keying.ErrGuarding
	case !qs.keys.GuardingAt(now):
		return request.Matches{}, nil
	}
	return qs.keys.Matches(r, now, request.MaxListedMatches)
}

// KeysLostUntil gives a time after which no request has lost its key, or 0 if every entry has its key. That is
// the end of the restore that lost the last one, since an entry's own date may be long before its request.
func (qs *Queries) KeysLostUntil() (entry.Time, error) {
	qs.mu.RLock()
	at, last := qs.moment(), entry.Number(0)
	if ranges := qs.keys.Keyless.Ranges; len(ranges) > 0 {
		last = ranges[len(ranges)-1].Last
	} else if qs.format.Get() < formats.V2 {
		for _, r := range qs.recovery.Restorations {
			if r.Recovered > r.Backup {
				last = r.Recovered
			}
		}
	}
	var ended entry.Time
	for _, r := range qs.recovery.Restorations {
		if r.Backup < last && last <= r.Recovered {
			ended = r.Ended
		}
	}
	qs.mu.RUnlock()
	if last == 0 {
		return 0, nil
	}
	e, _, err := at.view.Get(at.home, last)
	return max(e.AcceptedAt, ended), err
}
