package query

import (
	"context"
	"errors"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/keying"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/storage/keys"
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

// DecidingKeys takes each request's key for that of a sheet's row. It gives the payer's key for the same row that was accepted, or else one that was cancelled, or else "".
func (qs *Queries) DecidingKeys(ctx context.Context, requests []request.Request) ([]string, error) {
	asked, deciding := make([]keys.Key, len(requests)), make([]string, len(requests))
	for i := range requests {
		asked[i] = keys.Make(requests[i].From, requests[i].Key)
	}
	return deciding, qs.keys.Siblings(asked, qs.mu.RLocker(), ctx.Err, func(i int, k *keys.Key) (bool, error) {
		found, _, _, err := qs.lookUp(k.Scope(), k.Text())
		if err != nil && !errors.Is(err, ErrNotFound) {
			return false, err
		}
		accepted := err == nil && found.Refusal == 0
		if accepted || found.Refusal == request.Cancelled || found.InDoubt && found.Fingerprint == 0 {
			deciding[i] = k.Text()
		}
		return accepted, nil
	})
}

// TracesOfRuns finds the own payments after a number that sheets' runs made: those that used up a reference, and those for which reserved has
// the fingerprint of some refusal. It says of each whether its reference is one that staff share. Like KeysAfter, it is for a stopped copy.
func (qs *Queries) TracesOfRuns(ctx context.Context, after entry.Number, reserved map[uint64]entry.Number) (shared map[entry.Number]bool, _ error) {
	shared = map[entry.Number]bool{}
	qs.mu.RLock()
	defer qs.mu.RUnlock()
	return shared, qs.keys.Scan(func(k *keys.Key, r keys.Record) error {
		if n := reserved[r.Fields]; r.Code != 0 && n != 0 && !shared[n] {
			shared[n] = false
		} else if n, held := qs.keys.Drops.Number(r.Number); r.Code == 0 && held && n > after {
			if is, ofBank := keying.IsReference(k); is {
				shared[n] = !ofBank
			}
		}
		return ctx.Err()
	})
}
