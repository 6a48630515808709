package request

import (
	"bytes"

	"meridian.example/meridian/internal/storage/keys"
)

// OrderKind begins the key of each payment of a pacs.008.
const OrderKind = "pacs.008"

// IsOrder reports whether a row is a payment of a pacs.008 that has a UETR. Its key and its UETR then name one order, whoever pays it.
func (b *LoggedBatch) IsOrder(row int) bool {
	if d := b.Rows[row].Details; d == nil || d.UETR.None() {
		return false
	}
	key := b.KeyText(row)
	return key[0] <= keys.MaxText && bytes.HasPrefix(key[1:], []byte(OrderKind))
}
