package recovery

import (
	"encoding/json"
	"slices"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/formats"
)

// ReopenedAccounts lists accounts in the order in which they were opened again. A restore can reopen tens of thousands,
// so nothing that a step does may read them all. The list only grows, so a copy can be stored while later commands run.
type ReopenedAccounts struct {
	list []entry.Account
	has  map[entry.Account]bool
	hash uint64
}

// All gives the list, which must not be changed.
func (r ReopenedAccounts) All() []entry.Account { return r.list }

// Hash stands for the list.
func (r ReopenedAccounts) Hash() uint64 { return r.hash }

// MarshalJSON gives the list alone.
func (r ReopenedAccounts) MarshalJSON() ([]byte, error) { return json.Marshal(r.list) }

// UnmarshalJSON reads that.
func (r *ReopenedAccounts) UnmarshalJSON(text []byte) error {
	var list []entry.Account
	err := json.Unmarshal(text, &list)
	for _, id := range list {
		r.add(id)
	}
	return err
}

func (r *ReopenedAccounts) add(id entry.Account) {
	if r.has == nil {
		r.has = map[entry.Account]bool{}
	}
	if !r.has[id] {
		r.list, r.has[id], r.hash = append(r.list, id), true, xxh3.Hash(wire.Words(nil, r.hash, uint64(id)))
	}
}

// NoteReopened follows an opening of the outpost's own stream, be it new or back from its peers.
func (s *State) NoteReopened(opening *entry.Entry) {
	if s.format.Get() >= formats.V2 && opening.Memo == entry.UnclaimedName {
		s.Reopened.add(opening.To)
	}
}

// MadeSinceARestore reports whether an own entry follows a cut. An account that doesn't had its name from an operator, as earlier releases allowed.
func (s *State) MadeSinceARestore(stamp entry.Stamp) bool {
	return slices.ContainsFunc(s.Closings, func(c closing.Closing) bool {
		cut, ok := c.Cut(s.Home)
		return ok && stamp > cut.Floor
	})
}
