package money

import (
	"iter"
	"sync"
	"sync/atomic"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/table"
	"meridian.example/meridian/internal/ledger/history"
)

// currentTable is the accounts' table.Table with every step in effect. It installs what is due to a row before it gives that out.
type currentTable struct {
	// stored may lack some of due.
	stored table.Table[Account]
	due    atomic.Pointer[installation]

	// growing is held while an account is added or a checkpoint is cut. Background work goes without the caller's lock,
	// and holds this for reading instead. It must not wait for a shard while it does.
	growing sync.RWMutex
}

// update brings one account's row up to date.
func (t *currentTable) update(id entry.Account) { t.hold(id).release() }

// hold is update for a caller that goes on to read the account's advised or arrived credits, and then releases the result.
func (t *currentTable) hold(id entry.Account) *shardState {
	if due := t.due.Load(); due != nil {
		return due.hold(id)
	}
	return nil
}

// updateShard is update for a caller that will change those credits, or use many rows of the account's shard.
func (t *currentTable) updateShard(id entry.Account) {
	if due := t.due.Load(); due != nil {
		due.install(history.ShardOf(id))
	}
}

// finish brings every row up to date, on a thread for each so many moves.
func (t *currentTable) finish(movesPerThread int) {
	if due := t.due.Load(); due != nil {
		due.finish(movesPerThread)
		t.due.CompareAndSwap(due, nil)
	}
}

func (t *currentTable) Len() int { return t.stored.Len() }

func (t *currentTable) Accounts() []entry.Account { return t.stored.Accounts() }

func (t *currentTable) Find(id entry.Account) *Account {
	t.update(id)
	return t.stored.Find(id)
}

// All needs no lock, if the caller reads only what steps alone change.
func (t *currentTable) All() iter.Seq2[entry.Account, *Account] {
	t.finish(shareMoves)
	t.growing.RLock()
	defer t.growing.RUnlock()
	return t.stored.All()
}

// read visits those of some accounts that have rows, sooner than Find would. It has the terms of All.
func (t *currentTable) read(ids []entry.Account, visit func(i int, a *Account)) {
	for i := 0; i < len(ids) && t.due.Load() != nil; i++ {
		if i == 0 || history.ShardOf(ids[i]) != history.ShardOf(ids[i-1]) {
			t.updateShard(ids[i])
		}
	}
	t.growing.RLock()
	defer t.growing.RUnlock()
	var rows [warmAtOnce]*Account
	for first := 0; first < len(ids); first += len(rows) {
		some := ids[first:min(first+len(rows), len(ids))]
		for i, id := range some {
			if row := t.stored.Dense(id); row >= 0 {
				rows[i] = t.stored.Values().At(row)
			} else {
				rows[i] = t.stored.Find(id)
			}
			rows[i].warm()
		}
		for i, a := range rows[:len(some)] {
			if a != nil {
				visit(first+i, a)
			}
		}
	}
}
