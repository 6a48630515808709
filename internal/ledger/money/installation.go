package money

import (
	"slices"
	"sync"
	"sync/atomic"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/table"
	"meridian.example/meridian/internal/ledger/history"
)

// installation is one step on its way to the rows. Any goroutine may install any shard or account, and each is installed once.
type installation struct {
	as             *Accounts
	pending, final *history.Moves
	// advised has the accounts' own pages, and the headers as of the Install. More may be added to the accounts' list meanwhile.
	advised advisedSums
	// runs has a linked list for each shard, which begins at first. Places in it count from 1.
	runs  []creditRun
	first []int32
	// size counts the moves and the credits.
	size   int
	shards [history.Shards]shardState
	// cut is the poster's. It is set between shards, under growing.
	cut *Copy

	// added sums what the installed shards have added to the hashes.
	mu    sync.Mutex
	added hashes
}

// shardState is how far one shard has come. Its lock also guards the shard's pages of advised and arrived credits, while it is due.
type shardState struct {
	sync.Mutex
	// due must be seen under the lock before the moves are read, since their space is used again after all have been installed.
	due atomic.Bool
	// ahead has the accounts that were installed by themselves.
	ahead accountList
}

// release takes nil for a shard that has been installed.
func (s *shardState) release() {
	if s != nil {
		s.Unlock()
	}
}

// Finding one account's moves takes about a thirtieth as long as installing their shard. A shard is installed whole
// if it has fewer than leastSearched moves, or once it has been searched for mostAhead accounts (journal/catch-up-floors.md).
const leastSearched, mostAhead = 32, 16

// accountList is a few accounts. marks has a bit for each, so that most others are told from them at once.
type accountList struct {
	accounts []entry.Account
	marks    uint64
}

func (l *accountList) has(id entry.Account) bool {
	return l.marks&(1<<(id%64)) != 0 && slices.Contains(l.accounts, id)
}

func (l *accountList) add(id entry.Account) {
	l.accounts, l.marks = append(l.accounts, id), l.marks|1<<(id%64)
}

func newInstallation(as *Accounts, pending, final *history.Moves, runs []creditRun) *installation {
	in := &installation{as: as, advised: as.cleared.advisedSums, pending: pending, final: final, runs: runs, size: pending.Len() + final.Len()}
	if len(runs) > 0 {
		in.first = make([]int32, history.Shards)
	}
	for i := len(runs) - 1; i >= 0; i-- { // each goes to the front of its list
		first := &in.first[history.ShardOf(runs[i].credits[0].Account)]
		runs[i].next, *first, in.size = *first, int32(i+1), in.size+len(runs[i].credits)
	}
	for shard := range in.shards {
		if len(pending.Of(shard))+len(final.Of(shard)) > 0 || in.firstRun(shard) != 0 {
			in.shards[shard].due.Store(true)
		}
	}
	return in
}

func (in *installation) firstRun(shard int) int32 {
	if in.first == nil {
		return 0
	}
	return in.first[shard]
}

// lock gives a shard's state, locked, or nil once the shard has been installed.
func (in *installation) lock(shard int) *shardState {
	if s := &in.shards[shard]; s.due.Load() {
		if s.Lock(); s.due.Load() {
			return s
		}
		s.Unlock()
	}
	return nil
}

// install returns once a shard has been installed, by this goroutine or another.
func (in *installation) install(shard int) {
	if s := in.lock(shard); s != nil {
		defer s.Unlock()
		in.postRest(shard, s)
	}
}

// hold brings one account up to date. The caller must release the result, and may read the account's pages until then.
func (in *installation) hold(id entry.Account) *shardState {
	shard := history.ShardOf(id)
	s := in.lock(shard)
	switch {
	case s == nil || s.ahead.has(id):
	case len(s.ahead.accounts) == mostAhead || len(in.pending.Of(shard))+len(in.final.Of(shard)) < leastSearched && in.firstRun(shard) == 0:
		in.postRest(shard, s)
	default:
		in.postOne(shard, id)
		s.ahead.add(id)
	}
	return s
}

func (in *installation) postOne(shard int, id entry.Account) {
	p := in.begin()
	defer in.end(&p)
	for next := in.firstRun(shard); next != 0; next = in.runs[next-1].next {
		r := &in.runs[next-1]
		for i := range r.credits {
			if r.credits[i].Account == id {
				p.give(r, i)
			}
		}
	}
	var space [16]history.Move
	p.moves(shard, in.pending.AppendNaming(space[:0], id), false)
	p.moves(shard, in.final.AppendNaming(space[:0], id), true)
}

func (in *installation) postRest(shard int, s *shardState) {
	defer s.due.Store(false)
	p := in.begin()
	defer in.end(&p)
	p.skipped = s.ahead
	for next := in.firstRun(shard); next != 0; next = in.runs[next-1].next {
		p.credits(&in.runs[next-1])
	}
	p.moves(shard, in.pending.Of(shard), false)
	p.moves(shard, in.final.Of(shard), true)
}

// begin keeps the table from growing or being cut, until end.
func (in *installation) begin() poster {
	as := in.as
	as.table.growing.RLock()
	p := poster{as: as, advised: &in.advised, rows: as.table.stored.Values(), unsaved: as.unsaved}
	if p.frozen = p.rows.Frozen(); in.cut != nil {
		p.cut, p.when, p.unsaved = in.cut, table.Belated, in.cut.wanted
	}
	return p
}

func (in *installation) end(p *poster) {
	defer in.as.table.growing.RUnlock()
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
				in.install(shard)
			}
		}
	})
}
