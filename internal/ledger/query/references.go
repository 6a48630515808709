package query

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/ledger/tokens"
)

// FindReference gives the payment for which a row of a sheet's run, sent with that token, would get PayerChanged. It may be the row's own.
func (r *KeyReader) FindReference(key string, payee entry.Account, by tokens.ID) (Row, error) {
	stem, ok := request.StemOf(key)
	if !ok {
		return Row{}, ErrNotFound
	}
	qs := r.queries
	qs.mu.RLock()
	at, reference := qs.moment(), qs.keys.ReferenceOf(stem, payee, by)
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
