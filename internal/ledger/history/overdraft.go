package history

import (
	"fmt"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/table"
)

// A step must not take effect if it overdraws an account, so its moves are tried before they reach the rows.

// scratch has a number for each account of one shard, by account number. They are all zero between uses.
type scratch struct {
	units [1 << 32 / Shards / shardUnit]*[shardUnit]entry.Amount
	made  int
	// These are by debit: its payer, the change to that account up to and with it, and the balance before the step.
	payers            []entry.Account
	changes, balances []entry.Amount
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
	return capacity(s.units[:]) + int64(s.made)*shardUnit*8 + capacity(s.payers) + capacity(s.changes) + capacity(s.balances)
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

// overdraws reports whether any debit in a shard's moves would take its account below zero.
func (s *scratch) overdraws(shard int, moves []Move, before Balances) (found bool) {
	const atOnce = 1 << 10 // a busy shard can have most of a step's moves
	if s.payers == nil {
		s.payers, s.changes, s.balances = make([]entry.Account, atOnce), make([]entry.Amount, atOnce), make([]entry.Amount, atOnce)
	}
	for some := range slices.Chunk(moves, atOnce) {
		debits := 0
		for _, m := range some {
			change := s.at(m)
			*change += m.Net()
			s.payers[debits], s.changes[debits] = m.Account(shard), *change
			debits += int(m.DebitMask() & 1)
		}
		before.ReadFinal(s.payers[:debits], s.balances)
		for i, change := range s.changes[:debits] {
			found = found || s.balances[i]+change < 0
		}
	}
	s.forget(moves)
	return found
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

// overdraws reports whether an entry since the last Take would overdraw a payer that has no row here.
func (l *Lister) overdraws(before Balances) bool {
	moves := l.moves()
	if moves.len == 0 {
		return false
	}
	var found [mostShares]bool
	all := l.scratchFor(min(1+moves.len/shareMoves, mostShares))
	try := func(share int) {
		for shard := share; shard < Shards; shard += len(all) {
			found[share] = found[share] || all[share].overdraws(shard, moves.shards[shard], before)
		}
	}
	if l.parallel != nil {
		l.parallel(len(all), try)
	} else {
		for share := range all {
			try(share)
		}
	}
	return slices.Contains(found[:], true)
}

const overdraws = " would overdraw its account"

// nameOverdraft merges again, after the given counts, until an entry overdraws its payer. It gives that fault.
func nameOverdraft(streams Streams, after []entry.Number, before Balances) (fault string, _ error) {
	var changes table.Table[entry.Amount]
	merge, err := NewMerge(streams, after, nil)
	for items, balance := []Item(nil), make([]entry.Amount, 1); err == nil; {
		if items, err = merge.Items(Endless, finalAtOnce); len(items) == 0 && err == nil {
			panic("history: the moves of a step overdraw an account, and its entries do not")
		}
		for _, it := range items {
			before.ReadFinal([]entry.Account{it.From}, balance)
			if *changes.At(it.From) -= it.Amount; !it.From.None() && balance[0]+*changes.At(it.From) < 0 {
				return fmt.Sprintf("entry %d of stream %d", it.Number, it.Outpost) + overdraws, nil
			}
			*changes.At(it.To) += it.Amount
		}
	}
	return "", err
}
