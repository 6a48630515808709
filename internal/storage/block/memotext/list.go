package memotext

import (
	"math"

	"meridian.example/meridian/internal/base/entry"
)

// MaxTotal bounds the memos of a block, and so what decoding allocates.
// It leaves room over a whole block's memos of entry.MaxMemoBytes.
const MaxTotal = 4 << 20

// List is the memos of a run, joined. It leaves out the entries that have none.
type List struct {
	Text []byte
	Ends []End
}

// End says where in a List's text an entry's memo ends.
type End struct{ Entry, End int32 }

// FitHeaders reports whether the canonical encoding can give every memo's length, along with any extra fields.
func (l *List) FitHeaders() bool {
	start := int32(0)
	for _, m := range l.Ends {
		if m.End-start > math.MaxUint16-entry.MaxExtraBytes {
			return false
		}
		start = m.End
	}
	return true
}
