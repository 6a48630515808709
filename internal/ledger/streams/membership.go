package streams

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/roster"
)

// Membership is the outposts of the network, and which of them this one is. Each of the
// ledger's packages has a copy, which the ledger widens between steps when the roster grows.
type Membership struct {
	Home     entry.Outpost
	Outposts int
	Names    []string
	Genesis  entry.Time
	// Founders is how many outposts the network began with.
	Founders int
	Roster   *roster.Roster
}

// Uncut gives a limit for each stream that cuts nothing.
func (m *Membership) Uncut() []entry.Number {
	return slices.Repeat([]entry.Number{closing.Uncut}, m.Outposts)
}
