package keying

import (
	"encoding/binary"
	"strings"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/keys"
)

// referenceMark begins a reference's key. No client's key has it, since it is not printable, and annexes begin with 0.
const referenceMark = "\x01"

// ReferenceOf is where the keys' tables record that a row of a sheet's run has been paid, whoever paid it.
// Unrelated businesses choose the same names for their runs and rows, so a reference is used up only for its payee.
// A bank's references are its own, or one bank could stop another's payroll, or learn of it.
func ReferenceOf(stem keys.Stem, payee entry.Account, bank entry.Bank) keys.Key {
	if bank.ID != 0 {
		return keys.Make(payee, referenceMark+string(binary.BigEndian.AppendUint32(stem[:], bank.ID)))
	}
	return keys.Make(payee, referenceMark+string(stem[:]))
}

// IsReference reports whether ReferenceOf made a key, and whether that was for a bank.
func IsReference(key *keys.Key) (is, ofBank bool) {
	rest, is := strings.CutPrefix(key.Text(), referenceMark)
	return is, is && len(rest) > len(keys.Stem{})
}

// PaidAs gives the entry that has paid a reference, or 0. It then leaves the reference ready for UseUp.
// A reference whose entry a restore has dropped is unused again.
func (ix *Index) PaidAs(reference *keys.Key, get func(*keys.Key) (keys.Record, bool, error)) (entry.Number, error) {
	record, found, err := ix.Drops.Find(reference, get)
	if !found {
		return 0, err
	}
	return entry.Number(record.Number), err
}

// UseUp records that entry n has paid a reference.
func (ix *Index) UseUp(reference *keys.Key, n entry.Number) {
	ix.Put(reference, keys.Record{Number: ix.Drops.Serial(n)})
}
