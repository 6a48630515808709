package ledger

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/closing"
)

// A cut can drop an account's opening after another outpost has paid that account.
// The payment was acknowledged, so it stands. The account's home opens the
// account again before it serves, so that its number can go to nobody else and
// its money shows in balances and statements.

// reopenUnclaimed opens each of this outpost's accounts that has been paid and
// has no opening. The outpost must hold all that its closing needs. It needs the lock.
func (rc *recoverer) reopenUnclaimed() {
	for _, id := range rc.accounts.PaidButNotOpen() {
		rc.own.append(&Request{Kind: entry.Open, To: id, Memo: entry.UnclaimedName})
		rc.log.Warn("an account that was paid has lost its opening, and is opened again", "account", id.Number())
	}
	rc.own.flush()
}

// noteReopened follows an opening of the outpost's own stream, be it new or back from its peers.
func (s *recoveryState) noteReopened(opening *entry.Entry) {
	if s.format.get() >= Format2 && opening.Memo == entry.UnclaimedName && !slices.Contains(s.Reopened, opening.To) {
		s.Reopened = append(slices.Clone(s.Reopened), opening.To)
	}
}

// unclaimed lists the reopened accounts that still have money.
func (rc *recoverer) unclaimed() (ids []entry.Account) {
	for _, id := range rc.state.Reopened {
		if a := rc.accounts.Known(id); a != nil && a.HasMoney() && rc.accounts.Name(a) == entry.UnclaimedName && rc.state.madeSinceARestore(a.Opened) {
			ids = append(ids, id)
		}
	}
	return ids
}

// madeSinceARestore reports whether an own entry follows a cut. An account that doesn't had its name from an operator, as earlier releases allowed.
func (s *recoveryState) madeSinceARestore(stamp entry.Stamp) bool {
	return slices.ContainsFunc(s.Lineage, func(c closing.Closing) bool {
		cut, ok := c.Cut(s.home)
		return ok && stamp > cut.Floor
	})
}
