package money

import (
	"math/bits"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/watch"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/history"
)

// change names a changed account both ways, since finding its id again would miss the cache.
type change struct {
	id    entry.Account
	index int32
}

// change gives an account that is about to change, and adds it if need be. It is
// the only way to change one, but for a step's moves.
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
		high := as.high.at(id, a)
		accounts, credits := as.hashRow(id, a, high)
		as.shown.accounts += uint64(a.check^a.parity(id, high)) - accounts
		as.shown.credits -= credits
		as.unsaved.Set(i)
		a.flags, as.changed = a.flags|changing, append(as.changed, change{id, int32(i)})
	}
	return a
}

func (as *Accounts) add(id entry.Account) int {
	as.table.growing.Lock()
	defer as.table.growing.Unlock()
	next := as.Len()
	as.unsaved.Extend(next + 1)
	i := as.table.stored.Index(id)
	if a := as.table.stored.Values().At(i); i == next {
		a.check = a.parity(id, words{})
	}
	return i
}

// Hash is the sum of the accounts' hashes. A sum costs only the accounts that
// have changed, and ignores their order, which differs between replicas.
func (as *Accounts) Hash() uint64 {
	all := as.table.stored.Values()
	for _, c := range as.changed {
		a := all.At(int(c.index)) // change has kept it for any frozen copy
		high := as.high.at(c.id, a)
		accounts, credits := as.hashRow(c.id, a, high)
		a.flags, a.check = a.flags&^changing, a.parity(c.id, high)
		as.shown.accounts, as.shown.credits = as.shown.accounts+accounts, as.shown.credits+credits
	}
	as.changed = as.changed[:0]
	return as.shown.accounts
}

// hashes is what something adds to the sums of hashes: of the rows, and of their final, advised and arrived credits.
type hashes struct{ accounts, credits, advised, arrived uint64 }

func (h hashes) plus(o hashes) hashes {
	return hashes{h.accounts + o.accounts, h.credits + o.credits, h.advised + o.advised, h.arrived + o.arrived}
}

func (h hashes) minus(o hashes) hashes {
	return hashes{h.accounts - o.accounts, h.credits - o.credits, h.advised - o.advised, h.arrived - o.arrived}
}

// hashRow gives what a row adds to the first two of the hashes.
func (as *Accounts) hashRow(id entry.Account, a *Account, high words) (accounts, credits uint64) {
	if as.linear {
		return keyOf(id) * a.weigh(high), 0
	}
	return a.hashBefore7(id, high), hashTotal(id, entry.Total{Hi: high.credits, Lo: a.low.credits})
}

// A row's hash is its account's key, times a weighted sum of its words. So what a move adds to it follows from the move alone, and
// a digest has a step's effect before the rows do. Keys and weights are odd, so any change to one word changes the hash.
// They come from SHA-512's constants: any that look random would do.
const (
	weightAvailable uint64 = 0x6a09e667f3bcc909
	weightFinal     uint64 = 0xbb67ae8584caa73b
	weightIn        uint64 = 0x3c6ef372fe94f82b
	weightOut       uint64 = 0xa54ff53a5f1d36f1
	weightCredits   uint64 = 0x510e527fade682d1
	weightOpened    uint64 = 0x9b05688c2b3e6c1f
	weightHigh      uint64 = 0x1f83d9abfb41bd6b
)

func keyOf(id entry.Account) uint64 {
	return mix(uint64(id)^0x5be0cd19137e2179, 0x428a2f98d728ae22) | 1
}

func (w words) weigh() uint64 { return w.in*weightIn + w.out*weightOut + w.credits*weightCredits }

func (a *Account) weigh(high words) uint64 {
	return uint64(a.Available)*weightAvailable + uint64(a.Final)*weightFinal + a.openedAndFrozen()*weightOpened + a.low.weigh() + high.weigh()*weightHigh
}

func (a *Account) openedAndFrozen() uint64 {
	if a.Frozen {
		return uint64(a.Opened)<<1 | 1
	}
	return uint64(a.Opened) << 1
}

// moveWeights gives, by kind, what a move of 1 adds to the weighted sum of the low words. It leaves out what a final credit lets an account spend.
func moveWeights(final bool) [4]uint64 {
	in, out := weightIn, weightOut
	if final {
		return [4]uint64{history.Debit: -out - weightFinal, history.Credit: weightFinal - in, history.RemoteCredit: weightFinal - in + weightCredits}
	}
	return [4]uint64{history.Debit: out, history.Credit: in, history.RemoteCredit: in}
}

func mix(x, y uint64) uint64 {
	hi, lo := bits.Mul64(x, y)
	return hi ^ lo
}

// FollowFormat must be called whenever the format has changed. No background work may be running.
func (as *Accounts) FollowFormat() {
	linear := as.Format.Get() >= formats.V7
	if linear == as.linear {
		return
	}
	as.Complete()
	as.Hash()
	ids, rows := as.table.Accounts(), as.table.stored.Values()
	as.linear, as.shown.accounts, as.shown.credits = linear, 0, 0
	shares := make([]hashes, len(ids)/shareRows+1)
	as.Parallel(len(shares), func(share int) {
		var sum hashes
		for i := share * shareRows; i < min((share+1)*shareRows, len(ids)); i++ {
			a := rows.At(i)
			accounts, credits := as.hashRow(ids[i], a, as.high.at(ids[i], a))
			sum.accounts, sum.credits = sum.accounts+accounts, sum.credits+credits
		}
		shares[share] = sum
	})
	for _, sum := range shares {
		as.shown = as.shown.plus(sum)
	}
	// Earlier checkpoints have saved these apart from the rows.
	as.eachAdvised(func(id entry.Account, _ advised) { as.change(id) })
	as.eachArrived(func(id entry.Account, _ arrived) { as.change(id) })
	as.Hash()
}

// parity is the row's check. It covers the place of the name, which differs between replicas and so is in no hash.
// A move can bring it up to date from the words that it changes, so damage to any other stays visible.
func (a *Account) parity(id entry.Account, high words) uint16 {
	return fold(uint64(a.Available^a.Final) ^ a.low.in ^ a.low.out ^ a.low.credits ^ high.in ^ high.out ^ high.credits ^ a.openedAndFrozen() ^ uint64(a.name) ^ uint64(id))
}

func fold(word uint64) uint16 {
	word ^= word >> 32
	return uint16(word ^ word>>16)
}

// Verify finds a change that no command made, such as a flipped bit. The digest
// would show that only once a command used the account.
func (as *Accounts) Verify(id entry.Account, a *Account) error { return as.high.verify(id, a) }

func (h *highWords) verify(id entry.Account, a *Account) error {
	if a.flags&changing == 0 && a.check != a.parity(id, h.at(id, a)) {
		return disk.Corruptf("account %d of outpost %d has changed in memory", id.Number(), id.Home())
	}
	return nil
}
