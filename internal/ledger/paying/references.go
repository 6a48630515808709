package paying

import (
	"meridian.example/meridian/internal/ledger/keying"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/storage/keys"
)

// checkReference comes before a row with a new key is decided. If the row is one of a sheet's
// run, and its reference has been paid under another key, it gets the answer PayerChanged.
func (ba *Applier) checkReference(b *request.LoggedBatch, row int, a *request.Answer) error {
	if b.Stems == nil || a.Outcome != 0 {
		return nil
	}
	t := &ba.scratch
	if len(t.references) < len(b.Rows) {
		t.references = make([]keys.Key, len(b.Rows))
	}
	t.references[row] = keying.ReferenceOf(b.Stems[row], b.Rows[row].To, b.Bank)
	paid, err := ba.Keys.PaidAs(&t.references[row], ba.Keys.Get)
	if paid != 0 {
		*a = request.Answer{Outcome: request.Invalid, Reason: request.PayerChanged}
	}
	return err
}

// useReference follows checkReference, once the row is decided. A refusal leaves its reference unused.
func (ba *Applier) useReference(b *request.LoggedBatch, row int, a *request.Answer) {
	if b.Stems != nil && a.Outcome == request.Accepted {
		ba.Keys.UseUp(&ba.scratch.references[row], a.Number)
	}
}
