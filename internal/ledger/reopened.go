package ledger

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/closing"
)

// noteReopened follows an opening of the outpost's own stream, be it new or back from its peers.
func (s *recoveryState) noteReopened(opening *entry.Entry) {
	if s.format.get() >= Format2 && opening.Memo == entry.UnclaimedName && !slices.Contains(s.Reopened, opening.To) {
		s.Reopened = append(slices.Clone(s.Reopened), opening.To)
	}
}

// madeSinceARestore reports whether an own entry follows a cut. An account that doesn't had its name from an operator, as earlier releases allowed.
func (s *recoveryState) madeSinceARestore(stamp entry.Stamp) bool {
	return slices.ContainsFunc(s.Lineage, func(c closing.Closing) bool {
		cut, ok := c.Cut(s.home)
		return ok && stamp > cut.Floor
	})
}
