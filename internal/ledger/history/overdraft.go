package history

import (
	"fmt"
	"slices"
	"sync/atomic"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/table"
)

// A step must not take effect if it overdraws an account, so its moves are tried before they reach the rows.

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

// overdraws reports whether an entry since the last Take would overdraw a payer that has no row here.
func (l *Lister) overdraws(before Balances) bool {
	var found atomic.Bool
	l.eachShard(0, func(s *scratch, shard int) {
		if s.overdraws(shard, l.lists[l.turn].shards[shard], before) {
			found.Store(true)
		}
	})
	return found.Load()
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
