package keying

import (
	"encoding/binary"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/tokens"
	"meridian.example/meridian/internal/storage/keys"
)

// Reference is where the keys' tables record that a row of a sheet's run has been paid, whoever paid it.
//
// Unrelated businesses choose the same names for their runs and rows. So a reference is used up only for
// its payee, which catches a payer that changes with its token, and for its token, which catches any other edit.
type Reference [2]keys.Key

// referenceMark begins a reference's keys. No client's key has it, since it is not printable, and annexes begin with 0.
const referenceMark = 1

// ReferenceOf gives the places of the reference that a key's stem stands for.
func (ix *Index) ReferenceOf(stem keys.Stem, payee entry.Account, by tokens.ID) Reference {
	text := append(append(make([]byte, 0, keys.MaxText), referenceMark), stem[:]...)
	return Reference{keys.Make(payee, string(text)), keys.Make(entry.NewAccount(ix.Home, 0), string(binary.BigEndian.AppendUint64(text, uint64(by))))}
}

// PaidAs gives the entry that has paid a reference, or 0. It then leaves the reference ready for UseUp.
// A reference whose entry a restore has dropped is unused again.
func (ix *Index) PaidAs(r *Reference, get func(*keys.Key) (keys.Record, bool, error)) (entry.Number, error) {
	for i := range r {
		if record, found, err := ix.Drops.Find(&r[i], get); found || err != nil {
			return entry.Number(record.Number), err
		}
	}
	return 0, nil
}

// UseUp records that entry n has paid a reference.
func (ix *Index) UseUp(r *Reference, n entry.Number) {
	for i := range r {
		ix.Put(&r[i], keys.Record{Number: ix.Drops.Serial(n)})
	}
}
