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

const (
	// unclaimedPerStep trades a step's time, about 0.1 ms, against how soon the alarm follows a long list.
	unclaimedPerStep = 256
	// unclaimedListed is how many accounts the alarm names at a time.
	unclaimedListed = 20
)

// UnclaimedSweep follows which of the reopened accounts still have money. It only feeds an alarm, so it is no replicated state.
type UnclaimedSweep struct {
	// found has what the last look at each reopened account showed.
	found       []bool
	count, next int
}

// Advance looks at the next few accounts. It gives how many are known to be unclaimed, and the first of those.
func (w *UnclaimedSweep) Advance(rc *Restorer) (count int, first []entry.Account) {
	all := rc.State.Reopened.All()
	w.found = append(w.found, make([]bool, len(all)-len(w.found))...)
	for range min(len(all), unclaimedPerStep) {
		is := rc.isUnclaimed(all[w.next])
		switch was := w.found[w.next]; {
		case is && !was:
			w.count++
		case was && !is:
			w.count--
		}
		w.found[w.next], w.next = is, (w.next+1)%len(all)
	}
	for i := 0; len(first) < min(w.count, unclaimedListed); i++ {
		if w.found[i] {
			first = append(first, all[i])
		}
	}
	return w.count, first
}

func (rc *Restorer) isUnclaimed(reopened entry.Account) bool {
	a := rc.Accounts.Known(reopened)
	return a != nil && a.HasMoney() && rc.Accounts.Name(a) == entry.UnclaimedName && rc.State.MadeSinceARestore(a.Opened)
}
