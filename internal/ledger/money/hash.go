package money

import (
	"math/bits"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/watch"
	"meridian.example/meridian/internal/ledger/history"
)

// change names a changed account both ways, since finding its id again would miss the cache.
type change struct {
	id    entry.Account
	index int32
}

// change gives an account that is about to change, and adds it if need be. It is
// the only way to change one.
func (as *Accounts) change(id entry.Account) *Account {
	as.table.update(id)
	i, found := as.table.stored.Lookup(id)
	if !found {
		i = as.add(id)
	}
	a := as.table.stored.Values().Edit(i)
	if a.flags&changing == 0 {
		as.Watches.Changed(watch.Account(id))
		// The check is made afresh, so any damage that it shows goes into the sum, for the other replicas to find.
		h := as.high.hashes(id, a)
		as.shown.accounts, a.check = as.shown.accounts-h.accounts+uint64(a.check-a.checkOf(h)), a.checkOf(hashes{credits: h.credits})
		as.unsaved.Set(i)
		a.flags, as.changed = a.flags|changing, append(as.changed, change{id, int32(i)})
	}
	return a
}

func (as *Accounts) add(id entry.Account) int {
	as.table.growing.Lock()
	defer as.table.growing.Unlock()
	as.unsaved.Extend(as.Len() + 1)
	return as.table.stored.Index(id)
}

// Hash is the sum of the accounts' hashes. A sum costs only the accounts that
// have changed, and ignores their order, which differs between replicas.
func (as *Accounts) Hash() uint64 {
	all := as.table.stored.Values()
	for _, c := range as.changed {
		a := all.At(int(c.index)) // change has kept it for any frozen copy
		h := as.high.hash(c.id, a)
		a.flags, a.check = a.flags&^changing, a.check+uint16(h)
		as.shown.accounts += h
	}
	as.changed = as.changed[:0]
	return as.shown.accounts
}

func (h *highWords) hash(id entry.Account, a *Account) uint64 {
	if a.flags&wide == 0 {
		return a.hash(id, 0, 0)
	}
	high := h.get(id)
	return a.hash(id, high.in, high.out)
}

// hashes is what something adds to the sums of hashes: of the rows, and of their final, advised and arrived credits.
type hashes struct{ accounts, credits, advised, arrived uint64 }

func (h hashes) plus(o hashes) hashes {
	return hashes{h.accounts + o.accounts, h.credits + o.credits, h.advised + o.advised, h.arrived + o.arrived}
}

func (h hashes) minus(o hashes) hashes {
	return hashes{h.accounts - o.accounts, h.credits - o.credits, h.advised - o.advised, h.arrived - o.arrived}
}

func (h *highWords) hashes(id entry.Account, a *Account) hashes {
	if a.flags&wide == 0 {
		return hashes{accounts: a.hash(id, 0, 0), credits: hashTotal(id, entry.Total{Lo: a.low.credits})}
	}
	s := h.sums(id, a)
	return a.hashes(id, &s)
}

func (a *Account) hashes(id entry.Account, s *sums) hashes {
	return hashes{accounts: a.hash(id, s.in.Hi, s.out.Hi), credits: hashTotal(id, s.credits)}
}

// checkOf is the account's check, given its hashes.
func (a *Account) checkOf(h hashes) uint16 { return uint16(h.accounts+h.credits) + a.nameCheck() }

func hashFlow(f *history.Flow) uint64 {
	rest := uint64(f.Account) + (f.In.Hi+3*f.Out.Hi+5*f.RemoteIn.Hi)<<32
	return mix(mix(f.In.Lo^0x6a09e667f3bcc908, f.Out.Lo^0xbb67ae8584caa73b), mix(f.RemoteIn.Lo^0x3c6ef372fe94f82b, rest^0xa54ff53a5f1d36f1))
}

// hash is 0 for an account that is as good as absent. It runs four times for
// each payment, so it is the multiply-and-fold step of XXH3 with nothing around it.
func (a *Account) hash(id entry.Account, inHi, outHi uint64) uint64 {
	opened := uint64(a.Opened) << 1
	if a.Frozen {
		opened |= 1
	}
	if opened|uint64(a.Available|a.Final)|inHi|a.low.in|outHi|a.low.out == 0 {
		return 0
	}
	// The constants are the first words of SHA-512's initial state: any that look random would do.
	first := mix(uint64(a.Available)^0x6a09e667f3bcc908, uint64(a.Final)^0xbb67ae8584caa73b) + mix(a.low.in^0x3c6ef372fe94f82b, inHi^0xa54ff53a5f1d36f1)
	second := mix(a.low.out^0x510e527fade682d1, outHi^0x9b05688c2b3e6c1f) + mix(opened^0x1f83d9abfb41bd6b, uint64(id)^0x5be0cd19137e2179)
	return mix(first, second)
}

func mix(x, y uint64) uint64 {
	hi, lo := bits.Mul64(x, y)
	return hi ^ lo
}

// Verify finds a change that no command made, such as a flipped bit. The digest
// would show that only once a command used the account.
func (as *Accounts) Verify(id entry.Account, a *Account) error { return as.high.verify(id, a) }

func (h *highWords) verify(id entry.Account, a *Account) error {
	sum := h.hashes(id, a)
	if a.flags&changing != 0 {
		sum.accounts = 0
	}
	if a.check != a.checkOf(sum) {
		return disk.Corruptf("account %d of outpost %d has changed in memory", id.Number(), id.Home())
	}
	return nil
}
