package ledger_test

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/storage/block"
	"meridian.example/meridian/internal/storage/keys"
	"meridian.example/meridian/internal/storage/streamstore"
)

// threaded is an outpost whose background work runs on goroutines, as in production.
type threaded struct {
	*outpost
	runtime *loop.Real
	saved   atomic.Pointer[ledger.Snapshot]
}

func newThreaded(t *testing.T, home entry.Outpost) *threaded {
	// Its simulator has no loops to run.
	o := &threaded{outpost: &outpost{format: ledger.NewestFormat, t: t, sim: loop.NewSim(0), fs: vfs.NewMem(), home: home, clock: genesis.Add(time.Second)}}
	o.start()
	t.Cleanup(o.stop)
	return o
}

// start opens the last snapshot, and replays the log after it.
func (o *threaded) start() {
	var openings []network.Opening
	for home := range entry.Outpost(3) {
		for n := range uint32(accountsEach) {
			openings = append(openings, network.Opening{Account: account(home, n+1), Balance: 1 << 40})
		}
	}
	o.runtime = loop.NewReal()
	snapshot := o.saved.Load()
	l, err := ledger.Open(ledger.Config{
		FS: o.fs, Dir: "/ledger", Names: []string{"earth", "mars", "ceres"}, Home: o.home, Genesis: genesis, Openings: network.Listed(openings),
		Loops: ledger.NewLoops(o.runtime), Runtime: o.runtime, Log: slog.New(slog.DiscardHandler),
		Options: ledger.Options{
			SnapshotWork: 50_000,
			// With so small a cache, a merge decodes nearly every block into a space of its own.
			Store:   streamstore.Options{RunBlocks: 2, SegmentRuns: 2, CacheBlocks: 1},
			Keys:    keys.Options{MemtableKeys: 4096},
			History: history.Options{PointEvery: 10_000, BalancesEvery: 30_000},
		},
		OnReady:    func() {},
		OnError:    func(err error) { o.t.Errorf("background work failed: %v", err) },
		OnSnapshot: func(s ledger.Snapshot, done func(error)) { o.saved.Store(&s); done(nil) },
	}, snapshot)
	must(o.t, err)
	o.Ledger = l
	from := 0
	if snapshot != nil {
		from = int(snapshot.Index)
	}
	for i := from; i < len(o.log); i++ {
		must(o.t, o.Apply(uint64(i+1), o.log[i], nil))
	}
}

func (o *threaded) stop() {
	o.runtime.Stop()
	must(o.t, o.Close())
}

// work submits requests of every kind, and gives the entries that they must have made.
func (o *threaded) work(rng *rand.Rand, requests int) (rows []ledger.Row) {
	batch := &ledger.Batch{}
	for range requests {
		own, payee := account(o.home, 1+rng.Uint32N(accountsEach)), account(entry.Outpost(rng.IntN(3)), 1+rng.Uint32N(accountsEach))
		r := ledger.Request{From: own, To: payee, Amount: 1 + entry.Amount(rng.IntN(1000)), Key: o.newKey()}
		switch rng.IntN(100) {
		case 0:
			r.Kind, r.From, r.To = entry.Deposit, 0, own
		case 1:
			r.Kind, r.To = entry.Withdrawal, 0
		case 2:
			r.Kind, r.From, r.To, r.Amount = entry.Freeze, account(o.home, 1), 0, 0
		case 3:
			r.Kind, r.From, r.To, r.Amount = entry.Unfreeze, account(o.home, 1), 0, 0
		case 4:
			r.Kind, r.From, r.To = entry.Open, 0, account(o.home, 0)
		}
		if rng.IntN(10) == 0 {
			r.Memo = fmt.Sprint("№ ", rng.IntN(1000))
		}
		batch.Requests = append(batch.Requests, r)
	}
	stamp := entry.Stamp(o.clock)
	for i, answer := range o.submit(batch) {
		if r := &batch.Requests[i]; answer.Outcome == ledger.Accepted {
			e := entry.Entry{Stamp: stamp, AcceptedAt: o.clock, Kind: r.Kind, From: r.From, To: cmp.Or(answer.Account, r.To), Amount: r.Amount, Memo: r.Memo}
			rows = append(rows, ledger.Row{Entry: e, Outpost: o.home, Number: answer.Number, State: ledger.StateFinal})
			stamp++
		}
	}
	return rows
}

// readAlong reads the history from its start, again and again, until the result is called.
func (o *threaded) readAlong(rows []ledger.Row, pageSize int) (stop func()) {
	var reading sync.WaitGroup
	var stopped atomic.Bool
	reading.Go(func() {
		for last := false; !last; {
			last = stopped.Load()
			reader, err := o.History(ledger.Period{})
			for page := (ledger.HistoryPage{Count: 1}); err == nil && page.Count > 0; {
				if page, err = reader.Rows(pageSize); err == nil && !slices.Equal(page.Rows, rows[page.First-1:][:page.Count]) {
					err = fmt.Errorf("the page from position %d is wrong", page.First)
				}
			}
			if err != nil {
				o.t.Error(err)
				return
			}
		}
	})
	return func() { stopped.Store(true); reading.Wait() }
}

// The simulator runs Parallel in turn, and on short streams. Here merges read
// ahead into spaces that they share, and run beside hashing, on real threads.
func TestLongMergesOnRealThreadsAgreeWithASort(t *testing.T) {
	t.Parallel()
	rng := rand.New(rand.NewPCG(1, 0))
	all := []*threaded{newThreaded(t, earth), newThreaded(t, mars), newThreaded(t, ceres)}
	rows := all[earth].history(ledger.Period{})
	for _, o := range all {
		for made := 0; made < 11*block.Size; {
			more := o.work(rng, 1+rng.IntN(2*block.Size))
			rows, made = append(rows, more...), made+len(more)
			o.tick(time.Duration(1+rng.IntN(2)) * time.Millisecond) // so streams now tie, and now run alone
		}
		o.tick(time.Second)
	}
	slices.SortFunc(rows, func(a, b ledger.Row) int {
		return cmp.Or(cmp.Compare(a.Stamp, b.Stamp), cmp.Compare(a.Outpost, b.Outpost))
	})
	var packed []byte
	balances := map[entry.Account]entry.Amount{}
	for i := range rows {
		row := &rows[i]
		row.Position, packed = entry.Position(i+1), row.AppendCanonical(packed, row.Outpost)
		balances[row.From] -= row.Amount
		balances[row.To] += row.Amount
	}
	delete(balances, 0)

	for i, o := range all[:2] {
		// Earth's steps end inside the blocks that it has read ahead. Mars takes all in one.
		limit := []int{9001, 1 << 18}[i]
		for _, from := range all {
			if from != o {
				s := from.entries(accountsEach + 1)
				s.Watermarks, s.Limit = from.watermark().Watermarks, 1<<18
				o.commit(s.Command(o.format, o.clock), nil)
			}
		}
		for steps := 0; int(o.FinalPosition()) < len(rows); steps += 4 {
			want(t, "finality moves", steps < 100, true)
			stop := o.readAlong(rows, 1+rng.IntN(40_000))
			for range 4 {
				o.commit((&ledger.Step{Limit: limit}).Command(o.format, o.clock), nil)
			}
			stop()
			o.stop()
			o.start()
		}
		want(t, "hash", o.Summary().Final.Hash(), sha256.Sum256(packed))
		for id, balance := range balances {
			b := o.balance(id)
			want(t, "final balance", b.Final, balance)
			want(t, "nothing left pending", [2]entry.Total{b.PendingIn, b.PendingOut}, [2]entry.Total{})
			want(t, "available", !b.AtHome || b.Available == balance, true)
		}
		last := len(rows)/2 + rng.IntN(len(rows)/2)
		checkPeriod(t, o.outpost, rows, last-2000, last, account(mars, 2))
	}
}
