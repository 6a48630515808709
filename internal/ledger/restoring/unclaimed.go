package restoring

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/request"
)

// A cut can drop an account's opening after another outpost has paid that account.
// The payment was acknowledged, so it stands. The account's home opens the
// account again before it serves, so that its number can go to nobody else and
// its money shows in balances and statements.

// ReopenUnclaimed opens each of this outpost's accounts that has been paid and
// has no opening. The outpost must hold all that its closing needs. It needs the lock.
//
// It waits for a tail, whose entries come first, and for a join, before which nobody waits for this outpost's entries.
func (rc *Restorer) ReopenUnclaimed() {
	if rc.State.Tail != nil || rc.Roster.Joining() {
		return
	}
	for _, id := range rc.Accounts.PaidButNotOpen() {
		rc.Own.Append(&request.Request{Kind: entry.Open, To: id, Memo: entry.UnclaimedName}, entry.Extras{})
		rc.Log.Warn("an account that was paid has lost its opening, and is opened again", "account", id.Number())
	}
	rc.Own.Flush()
}

// Unclaimed lists the reopened accounts that still have money.
func (rc *Restorer) Unclaimed() (ids []entry.Account) {
	for _, id := range rc.State.Reopened {
		if a := rc.Accounts.Known(id); a != nil && a.HasMoney() && rc.Accounts.Name(a) == entry.UnclaimedName && rc.State.MadeSinceARestore(a.Opened) {
			ids = append(ids, id)
		}
	}
	return ids
}
