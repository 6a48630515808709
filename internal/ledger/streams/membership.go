package streams

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/closing"
)

// Membership is the outposts of the network, and which of them this one is. It is
// fixed by the network file, and each of the ledger's packages has a copy.
type Membership struct {
	Home     entry.Outpost
	Outposts int
	Names    []string
	Genesis  entry.Time
}

// Uncut gives a limit for each stream that cuts nothing.
func (m *Membership) Uncut() []entry.Number {
	return slices.Repeat([]entry.Number{closing.Uncut}, m.Outposts)
}
