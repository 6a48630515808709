package ledger

import (
	"meridian.example/meridian/internal/base/entry"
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

// unclaimed lists the reopened accounts that still have money.
func (rc *recoverer) unclaimed() (ids []entry.Account) {
	for _, id := range rc.state.Reopened {
		if a := rc.accounts.Known(id); a != nil && a.HasMoney() && rc.accounts.Name(a) == entry.UnclaimedName && rc.state.madeSinceARestore(a.Opened) {
			ids = append(ids, id)
		}
	}
	return ids
}
