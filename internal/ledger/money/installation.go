package money

import (
	"sync"
	"sync/atomic"

	"meridian.example/meridian/internal/ledger/history"
)

// installation is one step's flows on their way to the rows. Any goroutine may install any shard, and each is installed once.
type installation struct {
	post  func(flows []history.Flow, final bool) hashes
	flows int
	// runs has a linked list for each shard, which begins at first. Places in it count from 1.
	runs  []run
	first [history.Shards]int32
	once  [history.Shards]sync.Once
	// These sum what the installed shards have added to the hashes.
	accounts, credits atomic.Uint64
}

type run struct {
	flows []history.Flow
	final bool
	next  int32
}

func newInstallation(pending, final Prepared, post func([]history.Flow, bool) hashes) *installation {
	in := &installation{post: post, flows: pending.count + final.count, runs: make([]run, 0, len(pending.runs)+len(final.runs))}
	prepend := func(runs [][]history.Flow, final bool) {
		for _, flows := range runs {
			first := &in.first[history.ShardOf(flows[0].Account)]
			in.runs = append(in.runs, run{flows, final, *first})
			*first = int32(len(in.runs))
		}
	}
	prepend(final.runs, true)
	prepend(pending.runs, false)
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
			change = change.plus(in.post(in.runs[next-1].flows, in.runs[next-1].final))
		}
		in.accounts.Add(change.accounts)
		in.credits.Add(change.credits)
	})
}

func (in *installation) change() hashes { return hashes{in.accounts.Load(), in.credits.Load()} }
