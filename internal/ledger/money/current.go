package money

import (
	"iter"
	"sync"
	"sync/atomic"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/table"
	"meridian.example/meridian/internal/ledger/history"
)

// currentTable is the accounts' table.Table with every step's flows in effect. It installs those that are due before it gives out a row.
type currentTable struct {
	// stored may lack the flows of due.
	stored table.Table[Account]
	home   entry.Outpost
	due    atomic.Pointer[installation]

	// growing is held while an account is added. Background work goes without the caller's lock,
	// and holds this for reading instead. It must not wait for a shard while it does.
	growing  sync.RWMutex
	parallel func(n int, f func(i int))
}

// update brings one account's row up to date.
func (t *currentTable) update(id entry.Account) {
	if due := t.due.Load(); due != nil {
		due.install(history.ShardOf(id), id.Home() == t.home)
	}
}

// finish brings every row up to date.
func (t *currentTable) finish() { t.finishBy(shareFlows) }

func (t *currentTable) finishBy(flowsPerThread int) {
	due := t.due.Load()
	if due == nil {
		return
	}
	t.eachShard(due.flows/flowsPerThread, func(shard uint8) {
		due.install(shard, true)
		due.install(shard, false)
	})
	t.due.CompareAndSwap(due, nil)
}

// expectOwn says that so many own accounts are about to be used. Unless they are few, it brings all of those up to date on several threads.
func (t *currentTable) expectOwn(accounts int) {
	if due := t.due.Load(); due != nil && accounts >= history.Shards/8 && !due.ownFinished.Swap(true) {
		t.eachShard(due.flows/(4*shareFlows), func(shard uint8) { due.install(shard, true) })
	}
}

func (t *currentTable) eachShard(threads int, do func(shard uint8)) {
	var next atomic.Int32
	t.parallel(max(threads, 1), func(int) {
		for shard := next.Add(1) - 1; shard < history.Shards; shard = next.Add(1) - 1 {
			do(uint8(shard))
		}
	})
}

func (t *currentTable) Len() int { return t.stored.Len() }

func (t *currentTable) Accounts() []entry.Account { return t.stored.Accounts() }

func (t *currentTable) Find(id entry.Account) *Account {
	t.update(id)
	return t.stored.Find(id)
}

// All needs no lock, if the caller reads only what steps alone change.
func (t *currentTable) All() iter.Seq2[entry.Account, *Account] {
	t.finish()
	t.growing.RLock()
	defer t.growing.RUnlock()
	return t.stored.All()
}

// read visits those of some accounts that have rows, sooner than Find would. It has the terms of All.
func (t *currentTable) read(ids []entry.Account, visit func(i int, a *Account)) {
	for i := 0; i < len(ids) && t.due.Load() != nil; i++ {
		if i == 0 || history.ShardOf(ids[i]) != history.ShardOf(ids[i-1]) || ids[i].Home() != ids[i-1].Home() {
			t.update(ids[i])
		}
	}
	t.growing.RLock()
	defer t.growing.RUnlock()
	var rows [warmAtOnce]*Account
	for first := 0; first < len(ids); first += len(rows) {
		some := ids[first:min(first+len(rows), len(ids))]
		for i, id := range some {
			rows[i] = t.stored.Find(id)
			rows[i].warm()
		}
		for i, a := range rows[:len(some)] {
			if a != nil {
				visit(first+i, a)
			}
		}
	}
}
