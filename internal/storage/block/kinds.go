package block

import (
	"bytes"
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// MayHave reports false if a run has no entry of those kinds. It needs no model, and reads only the column of kinds.
func MayHave(data []byte, kinds []entry.Kind) bool {
	if len(data) == 0 || FormatOf(data).check("block") != nil {
		return true
	}
	d := decoders.Get().(*decoder)
	defer d.release()
	d.open(data)
	d.takeKinds()
	return d.Failed || slices.ContainsFunc(kinds, func(k entry.Kind) bool { return bytes.IndexByte(d.columns[kindColumn][:d.count], byte(k)) >= 0 })
}
