package paying

import (
	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/storage/keys"
)

// orderMark begins the key under which an order's payer is recorded. No client's key has it, since it is not printable.
const orderMark = "\x02"

func (ba *Applier) isOrder(b *request.LoggedBatch, row int) bool {
	return b.IsOrder(row) && ba.Format.Get() >= formats.V8
}

// claimOrder comes just before a row with a new key is decided. Keys belong to their payers, so a copy of an order
// with another payer would look new. The first payer therefore claims the order, and any other gets PayerChanged.
// A claim is for one payee, since an onward payment keeps its UETR. A refusal claims too, since the bank then uses a new id.
func (ba *Applier) claimOrder(b *request.LoggedBatch, row int, a *request.Answer) error {
	if !ba.isOrder(b, row) {
		return nil
	}
	r := &b.Rows[row]
	sum := xxh3.Hash128(b.KeyText(row)).Bytes()
	key, claim := keys.Make(r.To, orderMark+string(r.Details.UETR[:])+string(sum[:8])), keys.Record{Fields: uint64(r.From), Code: uint8(request.PayerChanged)}
	switch first, found, err := ba.Keys.Get(&key); {
	case err != nil:
		return err
	case !found:
		ba.Keys.Put(&key, claim)
	case first != claim:
		*a = request.Answer{Outcome: request.Invalid, Reason: request.PayerChanged}
	}
	return nil
}
