package ledger

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/closing"
)

// membership is the outposts of the network, and which of them this one is. It is
// fixed by the network file, and every part of the ledger has a copy.
type membership struct {
	home     entry.Outpost
	outposts int
	names    []string
	genesis  entry.Time
}

// uncut gives a limit for each stream that cuts nothing.
func (m *membership) uncut() []entry.Number {
	return slices.Repeat([]entry.Number{closing.Uncut}, m.outposts)
}
