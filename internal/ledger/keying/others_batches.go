package keying

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/storage/keys"
)

// PaidOthersBatch reports whether b's key may have paid an atomic batch whose entries count, from none of b's payers.
// A single payment that gave a payee name looks the same. It needs the read lock.
func (ix *Index) PaidOthersBatch(b *request.Batch, counts func(*entry.Entry) bool) (paid bool, _ error) {
	for key, more := keys.Make(0, b.Key), true; more; key = key.Successor() {
		records, err := ix.InEveryScope(&key)
		if err != nil {
			return false, err
		}
		more = false
		for scope, record := range records {
			n, held := ix.Drops.Number(record.Number)
			switch {
			case record.Code == 0 && !held:
				more = true
			case slices.ContainsFunc(b.Requests, func(r request.Request) bool { return r.From == scope }):
				return false, nil // the usual rule answers b, and names the first answer
			case record.Code == 0 && !scope.None():
				e, _, err := ix.Streams.View.Get(ix.Home, n)
				if err != nil {
					return false, err
				}
				single := request.Request{From: e.From, To: e.To, Amount: e.Amount, Memo: e.Memo}
				if single.Details, err = ix.Details.OfOwn(record.Number, &e); err != nil {
					return false, err
				}
				paid = paid || e.Kind == entry.Payment && counts(&e) && single.Fingerprint() != record.Fields
			}
		}
	}
	return paid, nil
}
