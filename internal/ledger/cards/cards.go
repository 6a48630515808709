// Package cards is the part of the ledger that remembers which keys have ended. It holds no secret. It is
// in the ledger so that it reaches the vault and the backups, and so outlasts the replicas' folders.
package cards

import (
	"meridian.example/meridian/internal/base/keyring"
	"meridian.example/meridian/internal/ledger/part"
)

// Part is the ledger's part.
var Part = part.Define[State, State]("cards")

// State is also the part's command, which replaces it. The leader has merged the old state into what it proposes.
type State struct {
	Known keyring.Known `json:",omitempty"`
}

// Apply implements part.State.
func (s *State) Apply(_ part.Env, next *State) error {
	*s = *next
	return nil
}

// Restore implements part.State. What an old copy knows is still true.
func (*State) Restore(part.Env) {}
