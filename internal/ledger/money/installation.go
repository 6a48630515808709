package money

import (
	"slices"
	"sync"
	"sync/atomic"

	"meridian.example/meridian/internal/ledger/history"
)

// installation is one step's flows on their way to the rows. Any goroutine may install any shard, and each is installed once.
type installation struct {
	post  func(*run) hashes
	flows int
	// runs has a linked list for each shard, which begins at first. Places in it count from 1.
	runs  []run
	first [history.Shards]int32
	once  [history.Shards]sync.Once
	// These sum what the installed shards have added to the hashes.
	accounts, credits atomic.Uint64
}

// run is consecutive flows of one shard.
type run struct {
	flows []history.Flow
	final bool
	// firstCredit counts the own credits in earlier runs.
	firstCredit int
	next        int32
}

func newInstallation(pending, final Prepared, post func(*run) hashes) *installation {
	in := &installation{post: post, flows: pending.count + final.count, runs: slices.Concat(final.runs, pending.runs)}
	for i := range in.runs { // each goes to the front of its list, so pending flows come first
		first := &in.first[history.ShardOf(in.runs[i].flows[0].Account)]
		in.runs[i].next, *first = *first, int32(i+1)
	}
	return in
}

// install returns once a shard has been installed, by this goroutine or another.
func (in *installation) install(shard uint8) {
	if in.first[shard] == 0 {
		return
	}
	in.once[shard].Do(func() {
		var change hashes
		for next := in.first[shard]; next != 0; next = in.runs[next-1].next {
			change = change.plus(in.post(&in.runs[next-1]))
		}
		in.accounts.Add(change.accounts)
		in.credits.Add(change.credits)
	})
}

func (in *installation) change() hashes { return hashes{in.accounts.Load(), in.credits.Load()} }
