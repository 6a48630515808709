package tokens

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
)

// This file only replays logs of earlier formats, or raises their state.

// EndAllAsFormat2 is what a restore did in place of DropAll. It is only for replaying the logs of
// format 2, since it spares any token that has the admin folder's label.
func (ts *Table) EndAllAsFormat2() {
	// Holders' tokens are dropped, because they are many and a revoked record stays for ever.
	ts.dropHolders(func(entry.Account) bool { return true })
	for t := range ts.After(0) {
		if !t.Revoked && t.Label != token.AdminLabel {
			ts.Revoke(t.ID)
		}
	}
}
