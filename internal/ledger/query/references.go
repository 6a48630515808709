package query

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/keying"
	"meridian.example/meridian/internal/ledger/request"
)

// FindReference gives the payment for which a row of a sheet's run would get PayerChanged. It may be the row's own.
func (r *KeyReader) FindReference(key string, payee entry.Account, bank entry.Bank) (Row, error) {
	stem, ok := request.StemOf(key)
	if !ok {
		return Row{}, ErrNotFound
	}
	qs := r.queries
	qs.mu.RLock()
	at, reference := qs.moment(), keying.ReferenceOf(stem, payee, bank)
	number, err := qs.keys.PaidAs(&reference, qs.keys.Lookup)
	qs.mu.RUnlock()
	if err != nil {
		return Row{}, err
	} else if number == 0 {
		return Row{}, ErrNotFound
	}
	e, err := r.entry(at, number)
	return at.row(at.home, number, e), err
}
