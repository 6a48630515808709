package history

import (
	"cmp"
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// moves sums the accounts that have no rows. It lists what each entry does to them, and sorts that list.
// Its memory follows the entries of a step and not the accounts, and it is as quick for any numbers.
type moves struct {
	list, spare []move
	// sorted is how much of list was sorted last, and shards describes that part.
	sorted int
	shards [shardCount]shard
	// squeezed is the length of list after the last squeeze.
	squeezed int
	parallel func(n int, f func(i int))
}

type move struct {
	account entry.Account
	// what is the kind, and above it the entry's place in its step.
	what   uint32
	amount uint64
}

// The kinds of moves.
const (
	debit = iota
	credit
	remoteCredit
	kindBits = 2
)

func (m *move) kind() uint32 { return m.what % (1 << kindBits) }

// shard is a part of the list that one thread sorts within its cache. It has all the moves of its accounts.
type shard struct {
	from, to int
	// accounts counts those, and nones how many of them stand for "no account".
	accounts, nones int
}

const (
	shardBits  = 5
	shardCount = 1 << shardBits
	// worthSharing is the least moves that repay waking other threads.
	worthSharing = 1 << 14
)

// shardOf keeps neighbouring accounts together, since their rows are neighbours in the ledger's memory.
func shardOf(a entry.Account) uint32 { return uint32(a>>12) * 0x9e3779b1 >> (32 - shardBits) }

func (ms *moves) eachShard(f func(i int)) {
	if ms.parallel != nil && len(ms.list) >= worthSharing {
		ms.parallel(shardCount, f)
		return
	}
	for i := range shardCount {
		f(i)
	}
}

// sort brings each account's moves together, and keeps their order.
func (ms *moves) sort() {
	if ms.sorted == len(ms.list) {
		return
	}
	var next [shardCount]int
	for i := range ms.list {
		next[shardOf(ms.list[i].account)]++
	}
	end := 0
	for i, n := range next {
		ms.shards[i], next[i], end = shard{from: end, to: end + n}, end, end+n
	}
	spare := slices.Grow(ms.spare[:0], end)[:end]
	for _, m := range ms.list {
		at := &next[shardOf(m.account)]
		spare[*at] = m
		*at++
	}
	ms.spare, ms.sorted = spare, end
	ms.eachShard(func(i int) {
		s := ms.shards[i]
		sorted := ms.list[s.from:s.to]
		sortInto(sorted, spare[s.from:s.to])
		for k := range sorted {
			if a := sorted[k].account; k == 0 || a != sorted[k-1].account {
				if s.accounts++; a.None() {
					s.nones++
				}
			}
		}
		ms.shards[i] = s
	})
}

// sortInto is a radix sort, which takes a tenth of the time of one that compares. It overwrites from.
func sortInto(to, from []move) {
	const digitBits, digits = 11, 1 << 11
	if len(from) < 64 {
		slices.SortStableFunc(to[:copy(to, from)], func(a, b move) int { return cmp.Compare(a.account, b.account) })
		return
	}
	var counts [3][digits]uint32
	for i := range from {
		a := from[i].account
		counts[0][a%digits]++
		counts[1][a>>digitBits%digits]++
		counts[2][a>>(2*digitBits)]++
	}
	for pass := range counts {
		next, shift, end := &counts[pass], uint(pass*digitBits)%32, uint32(0)
		for digit, n := range next {
			next[digit], end = end, end+n
		}
		for _, m := range from {
			at := &next[m.account>>shift%digits]
			to[*at] = m
			*at++
		}
		to, from = from, to
	}
}

// cut splits the first account's moves off a sorted list.
func cut(sorted []move) (first, rest []move) {
	n := 1
	for n < len(sorted) && sorted[n].account == sorted[0].account {
		n++
	}
	return sorted[:n], sorted[n:]
}

// accounts counts the accounts that have moves, with "no account".
func (ms *moves) accounts() (n int) {
	if ms.sort(); len(ms.list) > 0 {
		for _, s := range ms.shards {
			n += s.accounts
		}
	}
	return n
}

// appendFlows appends a flow for each account.
func (ms *moves) appendFlows(flows []Flow) []Flow {
	if ms.sort(); len(ms.list) == 0 {
		return flows
	}
	var starts [shardCount]int
	end := len(flows)
	for i, s := range ms.shards {
		starts[i], end = end, end+s.accounts-s.nones
	}
	flows = slices.Grow(flows, end-len(flows))[:end]
	ms.eachShard(func(i int) {
		next, f := starts[i], new(Flow)
		for _, m := range ms.list[ms.shards[i].from:ms.shards[i].to] {
			if m.account.None() {
				continue
			}
			if m.account != f.Account {
				f, next = &flows[next], next+1
				*f = Flow{Account: m.account}
			}
			kind := uint64(m.kind()) // products take the place of branches, which no processor could predict
			in := m.amount * ((kind + 1) / 2)
			f.In, f.Out, f.RemoteIn = f.In.Plus(entry.Total{Lo: in}), f.Out.Plus(entry.Total{Lo: m.amount - in}), f.RemoteIn.Plus(entry.Total{Lo: in * (kind / 2)})
		}
	})
	return flows
}

// overdraft gives the place of the first entry that would overdraw its payer, from the balances before the moves.
func (ms *moves) overdraft(before Balances) (place int, found bool) {
	if ms.sort(); len(ms.list) == 0 {
		return 0, false
	}
	const none = 1 << (32 - kindBits)
	var firsts [shardCount]int
	ms.eachShard(func(i int) {
		const atOnce = 128
		first, rest := none, ms.list[ms.shards[i].from:ms.shards[i].to]
		room := min(len(rest), atOnce)
		payers, balances, runs := make([]entry.Account, room), make([]entry.Amount, room), make([][]move, room)
		for len(rest) > 0 {
			n := 0
			for n < room && len(rest) > 0 {
				if runs[n], rest = cut(rest); !runs[n][0].account.None() && slices.ContainsFunc(runs[n], func(m move) bool { return m.kind() == debit }) {
					payers[n] = runs[n][0].account
					n++
				}
			}
			before.ReadFinal(payers[:n], balances)
			for k, run := range runs[:n] {
				for _, m := range run {
					if m.kind() != debit {
						balances[k] += entry.Amount(m.amount)
					} else if balances[k] -= entry.Amount(m.amount); balances[k] < 0 {
						first = min(first, int(m.what>>kindBits))
					}
				}
			}
		}
		firsts[i] = first
	})
	place = slices.Min(firsts[:])
	return place, place != none
}

// squeeze adds up each account's moves once the list is long, so that a sum of many steps' entries
// takes memory by its accounts. The order of the moves is lost.
func (ms *moves) squeeze() {
	const long = 1 << 21
	if len(ms.list) < max(long, 2*ms.squeezed) {
		return
	}
	ms.sort()
	kept := ms.list[:0]
	var last [1 << kindBits]int // by kind: the latest in kept, from 1
	for _, m := range ms.list {
		if k := last[m.kind()] - 1; k >= 0 && kept[k].account == m.account && kept[k].amount+m.amount >= m.amount {
			kept[k].amount += m.amount
		} else {
			kept = append(kept, m)
			last[m.kind()] = len(kept)
		}
	}
	ms.list, ms.sorted, ms.squeezed = kept, 0, len(kept)
}

func (ms *moves) clear() { ms.list, ms.sorted, ms.squeezed = ms.list[:0], 0, 0 }
