package money

import (
	"math/bits"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/watch"
)

// change names a changed account both ways, since finding its id again would miss the cache.
type change struct {
	id    entry.Account
	index int32
}

// change gives an account that is about to change, and adds it if need be. It is
// the only way to change one.
func (as *Accounts) change(id entry.Account) *Account {
	i := as.table.Index(id)
	a := as.table.Values().Edit(i)
	if !a.changing {
		as.Watches.Changed(watch.Account(id))
		as.sum -= a.hash(id)
		a.changing, as.changed = true, append(as.changed, change{id, int32(i)})
	}
	return a
}

// Hash is the sum of the accounts' hashes. A sum costs only the accounts that
// have changed, and ignores their order, which differs between replicas.
func (as *Accounts) Hash() uint64 {
	all := as.table.Values()
	for _, c := range as.changed {
		a := all.At(int(c.index)) // a frozen copy is sound with or without this change
		h := a.hash(c.id)
		a.changing, a.check = false, uint16(h)
		as.sum += h
	}
	as.changed = as.changed[:0]
	return as.sum
}

// hash is 0 for an account that is as good as absent. It runs four times for
// each payment, so it is the multiply-and-fold step of XXH3 with nothing around it.
func (a *Account) hash(id entry.Account) uint64 {
	opened := uint64(a.Opened) << 1
	if a.Frozen {
		opened |= 1
	}
	if opened|uint64(a.Available|a.Final)|a.In.Hi|a.In.Lo|a.Out.Hi|a.Out.Lo == 0 {
		return 0
	}
	// The constants are the first words of SHA-512's initial state: any that look random would do.
	first := mix(uint64(a.Available)^0x6a09e667f3bcc908, uint64(a.Final)^0xbb67ae8584caa73b) + mix(a.In.Lo^0x3c6ef372fe94f82b, a.In.Hi^0xa54ff53a5f1d36f1)
	second := mix(a.Out.Lo^0x510e527fade682d1, a.Out.Hi^0x9b05688c2b3e6c1f) + mix(opened^0x1f83d9abfb41bd6b, uint64(id)^0x5be0cd19137e2179)
	return mix(first, second)
}

func mix(x, y uint64) uint64 {
	hi, lo := bits.Mul64(x, y)
	return hi ^ lo
}

// Verify finds a change that no command made, such as a flipped bit. The digest
// would show that only once a command used the account.
func (a *Account) Verify(id entry.Account) error {
	if !a.changing && a.check != uint16(a.hash(id)) {
		return disk.Corruptf("account %d of outpost %d has changed in memory", id.Number(), id.Home())
	}
	return nil
}
