package ledger

import (
	"cmp"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
	"meridian.example/meridian/internal/storage/keys"
)

// KeyReader looks up many keys in turn. Unlike PaymentByKey it leaves out
// positions, and decodes a block once for all its neighbouring entries.
type KeyReader struct {
	ledger *Ledger
	first  entry.Number
	run    []entry.Entry // from first on
	// rewinds is that of the view which run came from.
	rewinds uint64
}

// KeyReader makes a reader for one goroutine.
func (l *Ledger) KeyReader() *KeyReader { return &KeyReader{ledger: l} }

// Find gives the answer that settled a payer's key, or ErrNotFound.
func (r *KeyReader) Find(payer entry.Account, key string) (Found, error) {
	found, number, at, err := r.ledger.lookUp(payer, key)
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
func (l *Ledger) lookUp(payer entry.Account, key string) (Found, entry.Number, moment, error) {
	if !ValidKey(key) {
		return Found{FinalPosition: l.FinalPosition()}, 0, moment{}, ErrNotFound
	}
	l.mu.RLock()
	at := l.moment()
	record, found, err := l.state.Drops.find(new(keys.Make(payer, key)), l.keys.Lookup)
	if record.Code != 0 {
		if found, err = l.refusalStands(payer, record); !found {
			record = keys.Record{}
		}
	}
	l.mu.RUnlock()
	if err == nil && !found {
		err = ErrNotFound
	}
	return Found{Refusal: Reason(record.Code), Fingerprint: record.Fields, FinalPosition: at.tip.Position}, entry.Number(record.Number), at, err
}
