package money

import (
	"meridian.example/meridian/internal/base/entry"
)

// Reserve takes money out of what an own account can spend, and a negative amount puts it back. To an advice that counts as spending it.
func (as *Accounts) Reserve(id entry.Account, amount entry.Amount) {
	if amount > 0 && as.cleared.oldest != 0 {
		as.noteReliance(id, amount)
	}
	as.Spend(id, 0, amount)
}

// Rename changes the name of an account, if that is known.
func (as *Accounts) Rename(id entry.Account, name string) {
	if as.Known(id) != nil {
		a := as.change(id)
		a.name = as.names.Add(uint64(a.Opened), name)
	}
}
