package money

import (
	"maps"
	"sync"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/names"
)

// Account holds running totals, so that a balance costs the same however many
// entries are pending. It is all that memory has of an account, in 56 bytes.
type Account struct {
	// Available is what can be spent. It is kept for this outpost's own accounts only.
	Available entry.Amount
	Final     entry.Amount
	// low has the low 64 bits of the account's sums.
	low words
	// Opened is the stamp of the account's opening, or 0 if that isn't held.
	Opened entry.Stamp
	name   names.Ref
	// check is the row's parity, unless it is changing.
	check  uint16
	Frozen bool
	flags  uint8
}

const (
	// changing means that the account's hash is left out of the sum until the next call of Hash.
	changing = 1 << iota
	// The others say which sums have passed 64 bits. Few ever do, so their high words are kept apart.
	wideIn
	wideOut
	wideCredits
	wide = wideIn | wideOut | wideCredits
)

// sums is an account's totals that no balance bounds. in and out sum the pending entries,
// and credits is all that other outposts have paid it in the final history.
type sums struct{ in, out, credits entry.Total }

// words is one half of each of the sums.
type words struct{ in, out, credits uint64 }

// highWords has the other halves, where they aren't zero. Several goroutines may use it at once, each for its own accounts.
type highWords struct {
	mu sync.Mutex
	of map[entry.Account]words
}

func (h *highWords) clone() *highWords {
	h.mu.Lock()
	defer h.mu.Unlock()
	return &highWords{of: maps.Clone(h.of)}
}

func (h *highWords) get(id entry.Account) words {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.of[id]
}

// at gives the high words of an account's row.
func (h *highWords) at(id entry.Account, a *Account) words {
	if a.flags&wide == 0 {
		return words{}
	}
	return h.get(id)
}

func (h *highWords) sums(id entry.Account, a *Account) sums { return a.sums(h.at(id, a)) }

func (a *Account) sums(high words) sums {
	return sums{entry.Total{Hi: high.in, Lo: a.low.in}, entry.Total{Hi: high.out, Lo: a.low.out}, entry.Total{Hi: high.credits, Lo: a.low.credits}}
}

func (s *sums) high() words { return words{s.in.Hi, s.out.Hi, s.credits.Hi} }

// store leaves the credits unwritten unless they change, since a step's background work may be reading them.
func (h *highWords) store(id entry.Account, a *Account, s *sums) {
	if a.low.in, a.low.out = s.in.Lo, s.out.Lo; a.low.credits != s.credits.Lo {
		a.low.credits = s.credits.Lo
	}
	if uint64(a.flags&wide)|s.in.Hi|s.out.Hi|s.credits.Hi != 0 {
		h.set(id, a, s.high())
	}
}

func (h *highWords) set(id entry.Account, a *Account, high words) {
	if a.flags&wide == 0 && high == (words{}) {
		return
	}
	h.put(id, high)
	a.flags = a.flags&^wide | uint8(min(high.in, 1)*wideIn|min(high.out, 1)*wideOut|min(high.credits, 1)*wideCredits)
}

func (h *highWords) put(id entry.Account, high words) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if high == (words{}) {
		delete(h.of, id)
		return
	}
	if h.of == nil {
		h.of = map[entry.Account]words{}
	}
	h.of[id] = high
}

// setSums changes an account that change has given.
func (as *Accounts) setSums(id entry.Account, a *Account, s sums) { as.high.store(id, a, &s) }

// addPending and takePending change the pending sums of an account, and give it.
func (as *Accounts) addPending(id entry.Account, in, out entry.Total) *Account {
	a := as.change(id)
	s := as.high.sums(id, a)
	as.setSums(id, a, sums{s.in.Plus(in), s.out.Plus(out), s.credits})
	return a
}

func (as *Accounts) takePending(id entry.Account, in, out entry.Total) *Account {
	return as.addPending(id, entry.Total{}.Minus(in), entry.Total{}.Minus(out))
}

// Pending sums the pending entries that pay into and out of an account.
func (as *Accounts) Pending(id entry.Account) (in, out entry.Total) {
	s := as.sumsOf(id)
	return s.in, s.out
}

func (as *Accounts) sumsOf(id entry.Account) sums {
	if a := as.table.Find(id); a != nil {
		return as.high.sums(id, a)
	}
	return sums{}
}

// HasMoney reports whether one of the outpost's own accounts has money to spend, on its way, or final and waiting for its date.
func (a *Account) HasMoney() bool {
	return a.Available != 0 || a.low.in != 0 || a.flags&wideIn != 0 || a.flags&wideOut == 0 && a.low.out < uint64(a.Final)
}
