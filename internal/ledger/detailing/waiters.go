package detailing

import (
	"maps"
	"slices"
	"sync"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/watch"
)

// Waiters has the accounts whose feeds wait for details. A parcel doesn't name its payees, and waking every feed for each would cost too much.
type Waiters struct {
	Watches *watch.Index

	mu       sync.Mutex
	accounts map[entry.Account]struct{}
}

// Add has the account's watches woken when any details next stop being pending. A read adds its account first, and looks afterwards.
func (w *Waiters) Add(id entry.Account) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.accounts == nil {
		w.accounts = map[entry.Account]struct{}{}
	}
	w.accounts[id] = struct{}{}
}

// Wake wakes them all, and forgets them.
func (w *Waiters) Wake() {
	w.mu.Lock()
	accounts := w.accounts
	w.accounts = nil
	w.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(accounts)) { // a simulation must wake them in one order
		w.Watches.Changed(watch.Account(id))
	}
}
