package history

import (
	"math/bits"
	"slices"
	"sync"

	"meridian.example/meridian/internal/base/entry"
)

// moves sums the accounts that have no rows. It lists what each entry does to them, and then sums each shard of that list by itself.
// Its memory follows the entries of a step and not the accounts, and it is as quick for any numbers.
//
// Only the listing is serial. All else is shared among threads, each on a segment or a shard that fits in its cache.
type moves struct {
	// open is the moves that are in no segment yet.
	open     []move
	segments []segment
	// numbered is how many segments the shards know.
	numbered int
	// shards has each shard's accounts, in the order in which they were first named.
	shards [Shards][]entry.Account
	// nones has a bit for each outpost whose "no account" has been named.
	nones uint64
	// squeezed is the number of segments after the last squeeze.
	squeezed int
	parallel func(n int, f func(i int))
}

type move struct {
	// of is the account. Once the segment is numbered, it is the account's place in its shard.
	of uint32
	// what is the kind, and above it the entry's place in its step.
	what   uint32
	amount uint64
}

// The kinds of moves.
const (
	debit = iota
	credit
	remoteCredit
	// highWord is added to the kind if the amount counts in units of 1<<64.
	highWord = 4
	kindBits = 3
)

// debitMask is all ones for a debit, and otherwise zero.
func (m move) debitMask() entry.Amount { return (entry.Amount(m.what%highWord) - 1) >> 63 }

// segment is some consecutive moves. Once it is numbered they lie shard by shard, and keep their order within each.
type segment struct {
	moves  []move
	starts [Shards + 1]uint16
}

func (s *segment) of(shard int) []move { return s.moves[s.starts[shard]:s.starts[shard+1]] }

const (
	shardBits = 8
	// Shards is how many parts the accounts are summed and installed in.
	Shards = 1 << shardBits
	// segmentMoves take 256 KiB. More than one segment repays waking other threads.
	segmentMoves = 1 << 14
)

// ShardOf keeps neighbouring accounts together, since their rows are neighbours in the ledger's memory.
func ShardOf(a entry.Account) uint8 { return uint8(uint32(a>>12) * 0x9e3779b1 >> (32 - shardBits)) }

func (ms *moves) add(a entry.Account, what uint32, amount uint64) {
	ms.open = append(ms.open, move{uint32(a), what, amount})
}

func isPlainPayment(h *entry.Header) bool {
	return h.Kind() == entry.Payment && !h.Extended() && !h.From().None()
}

// addPayments is Flows.add for the plain payments that come first, of which the first has that place. It gives their size.
func (ms *moves) addPayments(entries entry.Packed, place uint32) (size int) {
	for size < len(entries) {
		ms.makeRoom()
		open := ms.open
		for ; size < len(entries) && len(open) <= segmentMoves-2; place++ {
			h := entries[size:].First()
			if !isPlainPayment(h) {
				ms.open = open
				return size
			}
			kind := credit + uint32(-int32(h.From().Home()^h.To().Home()))>>31 // remoteCredit if they differ, without a branch
			open = append(open, move{uint32(h.From()), place<<kindBits + debit, uint64(h.Amount())}, move{uint32(h.To()), kind, uint64(h.Amount())})
			size += h.Size()
		}
		ms.open = open
	}
	return size
}

// makeRoom must come before every second add, at least.
func (ms *moves) makeRoom() {
	if len(ms.open) > segmentMoves-2 {
		ms.endSegment()
	}
}

// endSegment takes over the space of the segment that was last in that place.
func (ms *moves) endSegment() {
	n := len(ms.segments)
	ms.segments = slices.Grow(ms.segments, 1)[:n+1]
	last := &ms.segments[n]
	last.moves, ms.open = ms.open, slices.Grow(last.moves[:0], len(ms.open))
}

func (ms *moves) each(n int, f func(i int)) {
	if ms.parallel != nil && len(ms.segments) > 1 {
		ms.parallel(n, f)
		return
	}
	for i := range n {
		f(i)
	}
}

// workspace is what one thread needs for a segment or a shard.
type workspace struct {
	moves    []move
	places   []uint32
	payers   []entry.Account
	balances []entry.Amount
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// number gives each move its account's place in its shard. It reports whether there are any moves.
func (ms *moves) number() bool {
	if len(ms.open) > 0 {
		ms.endSegment()
	}
	if fresh := ms.segments[ms.numbered:]; len(fresh) > 0 {
		nones := make([]uint64, len(fresh))
		ms.each(len(fresh), func(i int) { nones[i] = fresh[i].sort() })
		for _, some := range nones {
			ms.nones |= some
		}
		ms.each(Shards, func(shard int) { ms.shards[shard] = numberShard(fresh, shard, ms.shards[shard]) })
		ms.numbered = len(ms.segments)
	}
	return ms.numbered > 0
}

// sort puts the moves in order of shard. It drops those of "no account", and gives a bit for each of their outposts.
func (s *segment) sort() (nones uint64) {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	var next [Shards]uint16
	kept := slices.Grow(w.moves[:0], len(s.moves))
	for _, m := range s.moves {
		if a := entry.Account(m.of); a.None() {
			nones |= 1 << a.Home()
		} else {
			kept = append(kept, m)
			next[ShardOf(a)]++
		}
	}
	for shard, n := range next {
		next[shard], s.starts[shard+1] = s.starts[shard], s.starts[shard]+n
	}
	for _, m := range kept {
		at := &next[ShardOf(entry.Account(m.of))]
		s.moves[*at] = m
		*at++
	}
	w.moves = kept
	return nones
}

// numberShard numbers one shard of some sorted segments, and adds to its accounts.
func numberShard(segments []segment, shard int, accounts []entry.Account) []entry.Account {
	most := len(accounts)
	for i := range segments {
		most += len(segments[i].of(shard))
	}
	if most == len(accounts) {
		return accounts
	}
	// places is a hash table of places in accounts, from 1. Go's map takes several times as long.
	w, tableBits := workspaces.Get().(*workspace), bits.Len(uint(most+most/2))
	defer workspaces.Put(w)
	w.places = append(w.places[:0], make([]uint32, 1<<tableBits)...)
	places, shift := w.places, (64-tableBits)&63
	find := func(a entry.Account) *uint32 {
		at := uint64(a) * 0x9e3779b97f4a7c15 >> shift
		for places[at] != 0 && accounts[places[at]-1] != a {
			at = (at + 1) & uint64(len(places)-1)
		}
		return &places[at]
	}
	for i, a := range accounts {
		*find(a) = uint32(i + 1)
	}
	for i := range segments {
		some := segments[i].of(shard)
		for k := range some {
			a := entry.Account(some[k].of)
			place := find(a)
			if *place == 0 {
				accounts = append(accounts, a)
				*place = uint32(len(accounts))
			}
			some[k].of = *place - 1
		}
	}
	return accounts
}

// accounts counts the accounts that have moves, with "no account".
func (ms *moves) accounts() int {
	ms.number()
	n := bits.OnesCount64(ms.nones)
	for _, accounts := range &ms.shards {
		n += len(accounts)
	}
	return n
}

// appendFlows appends a flow for each account, shard by shard.
func (ms *moves) appendFlows(all []Flow) []Flow {
	if !ms.number() {
		return all
	}
	var starts [Shards]int
	end := len(all)
	for shard, accounts := range &ms.shards {
		starts[shard], end = end, end+len(accounts)
	}
	all = slices.Grow(all, end-len(all))[:end]
	ms.each(Shards, func(shard int) {
		flows := all[starts[shard]:]
		for i, a := range ms.shards[shard] {
			flows[i] = Flow{Account: a}
		}
		for i := range ms.segments {
			for _, m := range ms.segments[i].of(shard) {
				f, kind := &flows[m.of], uint64(m.what%highWord)
				// Products take the place of branches on the kind, which no processor could predict.
				in := m.amount * ((kind + 1) / 2)
				out, remoteIn := m.amount-in, in*(kind/2)
				if m.what&highWord != 0 {
					f.In.Hi, f.Out.Hi, f.RemoteIn.Hi = f.In.Hi+in, f.Out.Hi+out, f.RemoteIn.Hi+remoteIn
					continue
				}
				f.In, f.Out, f.RemoteIn = f.In.Plus(entry.Total{Lo: in}), f.Out.Plus(entry.Total{Lo: out}), f.RemoteIn.Plus(entry.Total{Lo: remoteIn})
			}
		}
	})
	return all
}

// overdraft gives the place of the first entry that would overdraw its payer, from the balances before the moves. They must not have been squeezed.
func (ms *moves) overdraft(before Balances) (place int, found bool) {
	if !ms.number() {
		return 0, false
	}
	const none = 1 << (32 - kindBits)
	var firsts [Shards]uint32
	ms.each(Shards, func(shard int) {
		if firsts[shard] = none; len(ms.shards[shard]) == 0 {
			return
		}
		w := workspaces.Get().(*workspace)
		defer workspaces.Put(w)
		ms.readPayers(shard, before, w)
		for i := range ms.segments {
			for _, m := range ms.segments[i].of(shard) {
				balance, isDebit := &w.balances[w.places[m.of]], m.debitMask()
				if *balance += entry.Amount(m.amount) ^ isDebit - isDebit; *balance&isDebit < 0 {
					firsts[shard] = min(firsts[shard], m.what>>kindBits)
				}
			}
		}
	})
	place = int(slices.Min(firsts[:]))
	return place, place != none
}

// readPayers fills w.balances, and has w.places give each account's place there. Each read misses the cache, so
// the accounts that pay nothing are not read, and share the first place.
func (ms *moves) readPayers(shard int, before Balances, w *workspace) {
	accounts := ms.shards[shard]
	w.places, w.payers = append(w.places[:0], make([]uint32, len(accounts))...), append(w.payers[:0], accounts...)
	places, payers := w.places, w.payers
	for i := range ms.segments {
		for _, m := range ms.segments[i].of(shard) {
			places[m.of] |= uint32(m.debitMask())
		}
	}
	var n uint32
	for i, a := range accounts {
		payers[n] = a
		n += places[i] & 1
		places[i] &= n
	}
	w.balances = slices.Grow(w.balances[:0], int(n)+1)[:n+1]
	before.ReadFinal(payers[:n], w.balances[1:])
}

// squeeze adds up each account's moves once they are many, so that a sum of many steps' entries
// takes memory by its accounts. The order of the moves is lost.
func (ms *moves) squeeze() {
	const many = 1<<21/segmentMoves - 2
	if len(ms.segments) < max(many, 2*ms.squeezed) {
		return
	}
	flows := ms.appendFlows(nil)
	ms.clear()
	for i := range flows {
		f := &flows[i]
		for kind, total := range [...]entry.Total{debit: f.Out, credit: f.In.Minus(f.RemoteIn), remoteCredit: f.RemoteIn} {
			if ms.makeRoom(); total.Lo != 0 || kind == debit && f.In == (entry.Total{}) { // an account keeps its flow even if that is zero
				ms.add(f.Account, uint32(kind), total.Lo)
			}
			if total.Hi != 0 {
				ms.add(f.Account, uint32(kind)+highWord, total.Hi)
			}
		}
	}
	ms.squeezed = len(ms.segments)
}

func (ms *moves) clear() {
	for shard := 0; ms.numbered > 0 && shard < Shards; shard++ {
		ms.shards[shard] = ms.shards[shard][:0]
	}
	ms.open, ms.segments, ms.numbered, ms.nones, ms.squeezed = ms.open[:0], ms.segments[:0], 0, 0, 0
}
