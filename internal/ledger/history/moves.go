package history

import (
	"iter"
	"math"
	"unsafe"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/table"
)

// Moves lists what some entries do to accounts, shard by shard, and in the entries' order within a shard.
// As a rule nothing is summed until the moves reach the accounts' own rows, so they take 16 bytes an entry, whatever its accounts.
// A nil Moves is empty.
type Moves struct {
	shards [Shards][]Move
	// condensed has the former length of each shard that has been summed by account.
	condensed [Shards]int32
	// len is set once the list is whole.
	len int
}

// Shards is how many parts the moves are listed in. A payment may have to search one, and more would make the listing miss the cache.
const Shards = 1024

// shardUnit neighbouring accounts share a shard, since their rows and their pages of credits are neighbours too.
const (
	shardUnit = table.PageNumbers
	shardMask = (Shards - 1) * shardUnit
)

// ShardOf gives an account's shard.
func ShardOf(a entry.Account) int { return int((uint32(a)/shardUnit ^ homeShift(uint32(a))) % Shards) }

// homeShift keeps the low numbers of different outposts in different shards. It is the home's lowest three bits, as the shard's highest.
func homeShift(account uint32) uint32 { return account >> 19 & 0x380 }

// Move is a part of an amount that leaves or reaches one account.
type Move struct {
	// of is the account. The bits that would name its shard have the kind, and above that the rank.
	of     uint32
	digits uint32
}

// MoveKind says which of an account's sums a move belongs to.
type MoveKind uint32

// The kinds of moves. A RemoteCredit is one that another outpost paid or covered, unless it is dated.
const (
	Debit MoveKind = iota
	Credit
	RemoteCredit
	moveKinds = 4
)

// Account is the account, given the move's shard.
func (m Move) Account(shard int) entry.Account {
	return entry.Account(m.of&^shardMask | (uint32(shard)^homeShift(m.of))*shardUnit)
}

// Kind is the move's kind.
func (m Move) Kind() MoveKind { return MoveKind(m.of / shardUnit % moveKinds) }

// rank says which 32 bits of an amount the move has. An amount's moves end with its lowest.
func (m Move) rank() uint32 { return m.of / shardUnit / moveKinds % 4 }

// Small gives the amount, if the move is all of it or its last part.
func (m Move) Small() (amount uint64, ok bool) { return uint64(m.digits), m.rank() == 0 }

// Low is the low word of Amount.
func (m Move) Low() uint64 { return uint64(m.digits) << (32 * m.rank()) }

// Amount is how much the move moves.
func (m Move) Amount() entry.Total {
	if m.rank() < 2 {
		return entry.Total{Lo: m.Low()}
	}
	return entry.Total{Hi: uint64(m.digits) << (32 * (m.rank() - 2))}
}

// DebitMask is all ones for a debit, and otherwise zero. Masks take the place of branches on the kind, which no processor could predict.
func (m Move) DebitMask() uint64 { return uint64((int64(m.Kind()) - 1) >> 63) }

// Net is what the move adds to a balance.
func (m Move) Net() entry.Amount { return entry.Amount(m.Low() ^ m.DebitMask() - m.DebitMask()) }

// MovesOf lists some flows.
func MovesOf(flows ...Flow) *Moves {
	ms := new(Moves)
	for i := range flows {
		ms.addFlow(&flows[i])
	}
	ms.count()
	return ms
}

func (ms *Moves) count() {
	ms.len = 0
	for i := range ms.shards {
		ms.len += len(ms.shards[i])
	}
}

// Len is the number of moves.
func (ms *Moves) Len() int {
	if ms == nil {
		return 0
	}
	return ms.len
}

// Of gives one shard's moves.
func (ms *Moves) Of(shard int) []Move {
	if ms == nil {
		return nil
	}
	return ms.shards[shard]
}

// AppendNaming appends one account's moves, in order.
func (ms *Moves) AppendNaming(dst []Move, a entry.Account) []Move {
	wanted := uint32(a) &^ shardMask
	for _, m := range ms.Of(ShardOf(a)) {
		if m.of&^shardMask == wanted {
			dst = append(dst, m)
		}
	}
	return dst
}

// All goes through the moves, shard by shard.
func (ms *Moves) All(yield func(entry.Account, Move) bool) {
	for shard := 0; shard < Shards && ms.Len() > 0; shard++ {
		for _, m := range ms.shards[shard] {
			if !yield(m.Account(shard), m) {
				return
			}
		}
	}
}

// RemoteCredits goes through the moves of that kind which pay one outpost's accounts anything.
func (ms *Moves) RemoteCredits(home entry.Outpost) iter.Seq2[entry.Account, entry.Total] {
	const mask = ^uint32(entry.MaxAccountNumber) | (moveKinds-1)*shardUnit
	wanted := uint32(entry.NewAccount(home, 0)) | uint32(RemoteCredit)*shardUnit
	return func(yield func(entry.Account, entry.Total) bool) {
		for shard := 0; shard < Shards && ms.Len() > 0; shard++ {
			for _, m := range ms.shards[shard] {
				if m.of&mask == wanted && m.digits != 0 && !yield(m.Account(shard), m.Amount()) {
					return
				}
			}
		}
	}
}

func (ms *Moves) put(a entry.Account, kind MoveKind, rank, digits uint32) {
	shard := &ms.shards[ShardOf(a)]
	*shard = append(*shard, Move{uint32(a)&^shardMask | (rank*moveKinds+uint32(kind))*shardUnit, digits})
}

// add lists at least one move, so that an account is named even if nothing moves.
func (ms *Moves) add(a entry.Account, kind MoveKind, amount entry.Total) {
	if amount.Hi|amount.Lo>>32 != 0 {
		for i, digits := range [...]uint32{uint32(amount.Hi >> 32), uint32(amount.Hi), uint32(amount.Lo >> 32)} {
			if digits != 0 {
				ms.put(a, kind, uint32(3-i), digits)
			}
		}
	}
	ms.put(a, kind, 0, uint32(amount.Lo))
}

// addFlow lists the debit last, so that the balance is sound after it.
func (ms *Moves) addFlow(f *Flow) {
	if f.In != f.RemoteIn {
		ms.add(f.Account, Credit, f.In.Minus(f.RemoteIn))
	}
	if f.RemoteIn != (entry.Total{}) {
		ms.add(f.Account, RemoteCredit, f.RemoteIn)
	}
	if f.Out != (entry.Total{}) || f.In == (entry.Total{}) {
		ms.add(f.Account, Debit, f.Out)
	}
}

// addPayments lists the ordinary payments that come first, and gives their size. Given
// streams and their gross sums, it adds to those, and stops at a payment that its stream may not make.
func (ms *Moves) addPayments(entries entry.Packed, gross []entry.Total, streams int) (size int) {
	for size < len(entries) {
		h := entries[size:].First()
		from, to, amount := h.From(), h.To(), uint64(h.Amount())
		if h.Kind() != entry.Payment || from.None() || to.None() || amount > math.MaxUint32 || h.Extended() && entries[size:].FirstHasRelease() {
			break
		}
		if gross != nil {
			if int(to.Home()) >= streams || from.Home() != h.Stream() {
				break
			}
			gross[int(h.Stream())*streams+int(to.Home())].Add(h.Amount())
		}
		ms.put(from, Debit, 0, uint32(amount))
		ms.put(to, Credit+MoveKind(uint32(-int32(from.Home()^to.Home()))>>31), 0, uint32(amount)) // a RemoteCredit if the homes differ
		size += h.Size()
	}
	return size
}

// clear keeps each shard's space, unless that is far more than it needed. What a catch-up has taken would otherwise be kept from the callers for ever.
func (ms *Moves) clear() {
	const alwaysKept = 32
	for i := range ms.shards {
		if shard := &ms.shards[i]; cap(*shard) > 4*max(len(*shard), int(ms.condensed[i]))+alwaysKept {
			*shard = nil
		} else {
			*shard = (*shard)[:0]
		}
	}
	ms.len, ms.condensed = 0, [Shards]int32{}
}

func (ms *Moves) bytes() (bytes int64) {
	for i := range ms.shards {
		bytes += int64(cap(ms.shards[i]))
	}
	return bytes * int64(unsafe.Sizeof(Move{}))
}
