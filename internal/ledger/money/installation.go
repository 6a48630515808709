package money

import (
	"slices"
	"sync"
	"sync/atomic"

	"meridian.example/meridian/internal/ledger/history"
)

// installation is one step's flows on their way to the rows. Any goroutine may install any shard, and each is installed once.
// The outpost's own accounts are installed apart from the others, since one advice names some in every shard.
type installation struct {
	post  func(r *run, own bool) hashes
	flows int
	// runs has a linked list for each shard, which begins at first. Places in it count from 1.
	runs                []run
	first               [history.Shards]int32
	ownOnce, othersOnce [history.Shards]sync.Once
	ownFinished         atomic.Bool
	// added sums what the installed shards have added to the hashes.
	mu    sync.Mutex
	added hashes
}

// run is consecutive flows of one shard.
type run struct {
	flows []history.Flow
	final bool
	next  int32
}

func newInstallation(pending, final Prepared, post func(*run, bool) hashes) *installation {
	in := &installation{post: post, flows: pending.count + final.count, runs: slices.Concat(final.runs, pending.runs)}
	for i := range in.runs { // each goes to the front of its list, so pending flows come first
		first := &in.first[history.ShardOf(in.runs[i].flows[0].Account)]
		in.runs[i].next, *first = *first, int32(i+1)
	}
	return in
}

// install returns once the own or the other accounts of a shard have been installed, by this goroutine or another.
func (in *installation) install(shard uint8, own bool) {
	if in.first[shard] == 0 {
		return
	}
	once := &in.othersOnce[shard]
	if own {
		once = &in.ownOnce[shard]
	}
	once.Do(func() {
		var change hashes
		for next := in.first[shard]; next != 0; next = in.runs[next-1].next {
			change = change.plus(in.post(&in.runs[next-1], own))
		}
		in.mu.Lock()
		defer in.mu.Unlock()
		in.added = in.added.plus(change)
	})
}

// change must follow the installing of every shard.
func (in *installation) change() hashes { return in.added }
