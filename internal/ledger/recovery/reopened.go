package recovery

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/formats"
)

// NoteReopened follows an opening of the outpost's own stream, be it new or back from its peers.
func (s *State) NoteReopened(opening *entry.Entry) {
	if s.format.Get() >= formats.V2 && opening.Memo == entry.UnclaimedName && !slices.Contains(s.Reopened, opening.To) {
		s.Reopened = append(slices.Clone(s.Reopened), opening.To)
	}
}

// MadeSinceARestore reports whether an own entry follows a cut. An account that doesn't had its name from an operator, as earlier releases allowed.
func (s *State) MadeSinceARestore(stamp entry.Stamp) bool {
	return slices.ContainsFunc(s.Closings, func(c closing.Closing) bool {
		cut, ok := c.Cut(s.Home)
		return ok && stamp > cut.Floor
	})
}
