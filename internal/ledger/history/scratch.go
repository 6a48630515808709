package history

import (
	"sync/atomic"

	"meridian.example/meridian/internal/base/entry"
)

// scratch is one thread's space for going through a shard. It has a number for each of the shard's accounts, and they are all zero between uses.
type scratch struct {
	units [1 << 32 / Shards / shardUnit]*[shardUnit]entry.Amount
	made  int
	// These are by debit: its payer, the change to that account up to and with it, and the balance before the step.
	payers            []entry.Account
	changes, balances []entry.Amount
	// sums is for condense.
	sums []accountSums
}

// accountSums is by kind. first is one of the account's moves.
type accountSums struct {
	first Move
	of    [RemoteCredit + 1]entry.Total
}

func (s *scratch) at(m Move) *entry.Amount {
	unit := &s.units[m.of/(Shards*shardUnit)]
	if *unit == nil {
		*unit, s.made = new([shardUnit]entry.Amount), s.made+1
	}
	return &(*unit)[m.of%shardUnit]
}

func (s *scratch) forget(moves []Move) {
	for _, m := range moves {
		*s.at(m) = 0
	}
}

func (s *scratch) bytes() int64 {
	return capacity(s.units[:]) + int64(s.made)*shardUnit*8 + capacity(s.payers) + capacity(s.changes) + capacity(s.balances) + capacity(s.sums)
}

// accounts counts those that one shard's moves name.
func (s *scratch) accounts(moves []Move) (n int) {
	for _, m := range moves {
		seen := s.at(m)
		n, *seen = n+1-int(*seen), 1
	}
	s.forget(moves)
	return n
}

// condense sums one shard's moves by account.
func (s *scratch) condense(ms *Moves, shard int) {
	s.sums = s.sums[:0]
	for _, m := range ms.shards[shard] {
		place := s.at(m)
		if *place == 0 {
			s.sums = append(s.sums, accountSums{first: m})
			*place = entry.Amount(len(s.sums))
		}
		sum := &s.sums[*place-1].of[m.Kind()]
		*sum = sum.Plus(m.Amount())
	}
	ms.shards[shard], ms.condensed[shard] = ms.shards[shard][:0], int32(len(ms.shards[shard]))
	for i := range s.sums {
		a := &s.sums[i]
		*s.at(a.first) = 0
		ms.addFlow(&Flow{a.first.Account(shard), a.of[Credit].Plus(a.of[RemoteCredit]), a.of[Debit], a.of[RemoteCredit]})
	}
}

// condense shortens the shards that busy accounts have made long. Payments are the most likely to wait for just those.
func (l *Lister) condense() {
	const leastLong = 1 << 10
	moves := l.moves()
	moves.count()
	l.eachShard(max(leastLong, 2*moves.len/Shards), func(s *scratch, shard int) { s.condense(moves, shard) })
}

// A thread is worth waking for shareMoves. Each needs its own scratch, of up to half a megabyte for an outpost.
const shareMoves, mostShares = 1 << 15, 8

// scratchFor gives the scratch of so many threads.
func (l *Lister) scratchFor(threads int) []*scratch {
	for len(l.scratch) < threads {
		l.scratch = append(l.scratch, new(scratch))
	}
	return l.scratch[:threads]
}

// eachShard visits the shards that have had more than so many moves since the last Take, several at once.
func (l *Lister) eachShard(longerThan int, visit func(s *scratch, shard int)) {
	var long []int
	var work int
	for shard, moves := range &l.moves().shards {
		if len(moves) > longerThan {
			long, work = append(long, shard), work+len(moves)
		}
	}
	if work == 0 {
		return
	}
	var next atomic.Int32
	all := l.scratchFor(min(1+work/shareMoves, mostShares))
	share := func(thread int) {
		for i := int(next.Add(1)) - 1; i < len(long); i = int(next.Add(1)) - 1 {
			visit(all[thread], long[i])
		}
	}
	if l.parallel == nil {
		share(0)
	} else {
		l.parallel(len(all), share)
	}
}
