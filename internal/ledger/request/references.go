package request

import (
	"fmt"

	"meridian.example/meridian/internal/storage/keys"
)

// StemOf gives what stands for the run and the reference in the key of a sheet's row. Any UUID has one.
func StemOf(key string) (stem keys.Stem, ok bool) {
	if !ValidKey(key) {
		return stem, false
	}
	return keys.Make(0, key).Stem()
}

// RowCancellation gives the key that is cancelled along with any key of a sheet's row. A key that has a refusal records no
// cancellation, so a run looks this one up before it tries the row under another key. Any UUID may be a row's key.
func RowCancellation(key string) (_ string, ok bool) {
	stem, ok := StemOf(key)
	return fmt.Sprintf("cancelled row %x", stem[:]), ok
}

// checkRunKeys finds what is wrong with a batch that has RunKeys. An atomic batch's
// rows are all checked before any is recorded, so two of them must not share a reference.
func (b *Batch) checkRunKeys() error {
	seen := map[keys.Stem]bool{}
	for i := range b.Requests {
		key := b.Requests[i].Key
		switch stem, ok := StemOf(key); {
		case !ok:
			return fmt.Errorf("%w: with run_keys, every row's key is a UUID, and %.70q is not", ErrBadBatch, key)
		case seen[stem]:
			return fmt.Errorf("%w: the key %q has the reference of an earlier row", ErrBadBatch, key)
		case b.Atomic:
			seen[stem] = true
		}
	}
	return nil
}
