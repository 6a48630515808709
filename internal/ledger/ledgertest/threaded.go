package ledgertest

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/storage/keys"
	"meridian.example/meridian/internal/storage/streamstore"
)

// Threaded is an outpost whose background work runs on goroutines, as in production.
type Threaded struct {
	*Outpost
	openings []network.Opening
	runtime  *loop.Real
	saved    atomic.Pointer[ledger.Snapshot]
}

// NewThreaded starts such an outpost, which the end of the test stops.
func NewThreaded(t *testing.T, home entry.Outpost) *Threaded {
	var openings []network.Opening
	for home := range entry.Outpost(3) {
		for n := range uint32(AccountsEach) {
			openings = append(openings, network.Opening{Account: Account(home, n+1), Balance: 1 << 40})
		}
	}
	return NewThreadedWith(t, home, openings)
}

// NewThreadedWith is NewThreaded for a network that began with other accounts.
func NewThreadedWith(t *testing.T, home entry.Outpost, openings []network.Opening) *Threaded {
	// Its simulator has no loops to run.
	o := &Threaded{openings: openings, Outpost: &Outpost{Writes: ledger.NewestFormat, T: t, Sim: loop.NewSim(0), FS: vfs.NewMem(), Self: home, Clock: GenesisTime.Add(time.Second)}}
	o.Start()
	t.Cleanup(o.Stop)
	return o
}

// Start opens the last snapshot, and replays the log after it.
func (o *Threaded) Start() {
	o.runtime = loop.NewReal()
	snapshot := o.saved.Load()
	l, err := ledger.Open(ledger.Config{
		FS: o.FS, Dir: "/ledger", Names: []string{"earth", "mars", "ceres"}, Home: o.Self, Genesis: GenesisTime, Openings: network.Listed(o.openings),
		Loops: ledger.NewLoops(o.runtime), Runtime: o.runtime, Log: slog.New(slog.DiscardHandler),
		Options: ledger.Options{
			SnapshotWork: 50_000,
			// With so small a cache, a merge decodes nearly every block into a space of its own.
			Store:   streamstore.Options{RunBlocks: 2, SegmentRuns: 2, CacheBlocks: 1},
			Keys:    keys.Options{MemtableKeys: 4096},
			History: history.Options{PointEvery: 10_000, BalancesEvery: 30_000},
		},
		OnReady:    func() {},
		OnError:    func(err error) { o.T.Errorf("background work failed: %v", err) },
		OnSnapshot: func(s ledger.Snapshot, done func(error)) { o.saved.Store(asRead(o.T, s)); done(nil) },
	}, snapshot)
	Must(o.T, err)
	o.Ledger = l
	from := 0
	if snapshot != nil {
		from = int(snapshot.Index)
	}
	for i := from; i < len(o.Log); i++ {
		Must(o.T, o.Apply(uint64(i+1), o.Log[i], nil))
	}
}

// Stop closes the ledger.
func (o *Threaded) Stop() {
	o.runtime.Stop()
	Must(o.T, o.Close())
}

// Work submits requests of every kind, and gives the entries that they must have made.
func (o *Threaded) Work(rng *rand.Rand, requests int) (rows []ledger.Row) {
	batch := &ledger.Batch{}
	for range requests {
		own, payee := Account(o.Self, 1+rng.Uint32N(AccountsEach)), Account(entry.Outpost(rng.IntN(3)), 1+rng.Uint32N(AccountsEach))
		r := ledger.Request{From: own, To: payee, Amount: 1 + entry.Amount(rng.IntN(1000)), Key: o.NewKey()}
		switch rng.IntN(100) {
		case 0:
			r.Kind, r.From, r.To = entry.Deposit, 0, own
		case 1:
			r.Kind, r.To = entry.Withdrawal, 0
		case 2:
			r.Kind, r.From, r.To, r.Amount = entry.Freeze, Account(o.Self, 1), 0, 0
		case 3:
			r.Kind, r.From, r.To, r.Amount = entry.Unfreeze, Account(o.Self, 1), 0, 0
		case 4:
			r.Kind, r.From, r.To = entry.Open, 0, Account(o.Self, 0)
		}
		if rng.IntN(10) == 0 {
			r.Memo = fmt.Sprint("№ ", rng.IntN(1000))
		}
		batch.Requests = append(batch.Requests, r)
	}
	stamp := entry.Stamp(o.Clock)
	for i, answer := range o.Submit(batch) {
		if r := &batch.Requests[i]; answer.Outcome == ledger.Accepted {
			e := entry.Entry{Stamp: stamp, AcceptedAt: o.Clock, Kind: r.Kind, From: r.From, To: cmp.Or(answer.Account, r.To), Amount: r.Amount, Memo: r.Memo}
			rows = append(rows, ledger.Row{Entry: e, Outpost: o.Self, Number: answer.Number, State: ledger.StateFinal})
			stamp++
		}
	}
	return rows
}
