package money

import (
	"sync"
	"sync/atomic"

	"meridian.example/meridian/internal/base/table"
	"meridian.example/meridian/internal/ledger/history"
)

// installation is one step on its way to the rows. Any goroutine may install any shard, and each is installed once.
type installation struct {
	as             *Accounts
	pending, final *history.Moves
	// runs has a linked list for each shard, which begins at first. Places in it count from 1.
	runs  []creditRun
	first []int32
	// size counts the moves and the credits.
	size int
	once [history.Shards]sync.Once
	// cut is the poster's. It is set while nobody is installing.
	cut *Copy

	// added sums what the installed shards have added to the hashes.
	mu    sync.Mutex
	added hashes
}

func newInstallation(as *Accounts, pending, final *history.Moves, runs []creditRun) *installation {
	in := &installation{as: as, pending: pending, final: final, runs: runs, size: pending.Len() + final.Len()}
	if len(runs) > 0 {
		in.first = make([]int32, history.Shards)
	}
	for i := len(runs) - 1; i >= 0; i-- { // each goes to the front of its list
		first := &in.first[history.ShardOf(runs[i].credits[0].Account)]
		runs[i].next, *first, in.size = *first, int32(i+1), in.size+len(runs[i].credits)
	}
	return in
}

// install returns once a shard has been installed, by this goroutine or another.
func (in *installation) install(shard int) { in.once[shard].Do(func() { in.post(shard) }) }

func (in *installation) post(shard int) {
	pending, final, next := in.pending.Of(shard), in.final.Of(shard), int32(0)
	if in.first != nil {
		next = in.first[shard]
	}
	if len(pending)+len(final) == 0 && next == 0 {
		return
	}
	as := in.as
	as.table.growing.RLock()
	defer as.table.growing.RUnlock()
	p := poster{as: as, rows: as.table.stored.Values(), unsaved: as.unsaved}
	if p.frozen = p.rows.Frozen(); in.cut != nil {
		p.cut, p.when, p.unsaved = in.cut, table.Belated, in.cut.wanted
	}
	for ; next != 0; next = in.runs[next-1].next {
		p.credits(&in.runs[next-1])
	}
	p.moves(shard, pending, false)
	p.moves(shard, final, true)
	if p.added != (hashes{}) {
		in.mu.Lock()
		defer in.mu.Unlock()
		in.added = in.added.plus(p.added)
	}
}

// finish installs every shard, on a thread for each so many moves.
func (in *installation) finish(movesPerThread int) {
	const atOnce = 8 // neighbouring shards share cache lines
	var next atomic.Int32
	in.as.Parallel(max(in.size/movesPerThread, 1), func(int) {
		for end := int(next.Add(atOnce)); end <= history.Shards; end = int(next.Add(atOnce)) {
			for shard := end - atOnce; shard < end; shard++ {
				if in.first != nil || len(in.pending.Of(shard))+len(in.final.Of(shard)) > 0 {
					in.install(shard)
				}
			}
		}
	})
}
