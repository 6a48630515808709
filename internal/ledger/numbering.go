package ledger

import "meridian.example/meridian/internal/entry"

// nextAccount gives the account to open for a request that names none, or none if
// no number is left. It is the one after the highest. Once the last number of all
// is taken, it is the lowest that no entry has ever named, not even a lost one.
func (l *Ledger) nextAccount() entry.Account {
	if l.state.HighestAccount < entry.MaxAccountNumber {
		return entry.NewAccount(l.home, l.state.HighestAccount+1)
	}
	for as := &l.accounts; l.state.Format >= Format2 && as.namedUpTo < entry.MaxAccountNumber; as.namedUpTo++ {
		if id := entry.NewAccount(l.home, as.namedUpTo+1); as.Find(id) == nil {
			return id
		}
	}
	return entry.NewAccount(l.home, 0)
}
