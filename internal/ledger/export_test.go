package ledger

import (
	"meridian.example/meridian/internal/ledger/part"
)

// AddPart lists one more part in every ledger of this package's tests.
func AddPart(k part.Kind) { parts = append(parts, k) }
