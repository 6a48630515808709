package streamstore

import (
	"crypto/sha256"
	"math"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/workload"
	"meridian.example/meridian/internal/storage/block"
)

const (
	testDir   = "/replica/streams"
	testStart = entry.Time(1_800_000_000e9)
	noBudget  = math.MaxInt
)

var everything = entry.Range{First: 1, Last: math.MaxUint64}

// failer is what testing and rapid have in common.
type failer interface {
	Helper()
	Fatalf(format string, args ...any)
}

func check(t failer, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%v", err)
	}
}

func open(t failer, fs vfs.FS, o Options, manifest []byte) *Store {
	t.Helper()
	s, err := Open(fs, testDir, o, manifest)
	check(t, err)
	return s
}

func settle(t failer, s *Store) {
	t.Helper()
	for more := true; more; {
		var err error
		more, err = s.Maintain()
		check(t, err)
	}
}

func offer(t failer, s *Store, pieces ...block.Piece) OfferResult {
	t.Helper()
	in, err := s.Offer(pieces, noBudget, 0)
	check(t, err)
	return in
}

func save(t failer, s *Store) []byte {
	t.Helper()
	c := s.Checkpoint()
	manifest, _, err := c.Save()
	check(t, err)
	check(t, c.Release())
	return manifest
}

func atOnce(n int, f func(int)) {
	var all sync.WaitGroup
	for i := range n {
		all.Go(func() { f(i) })
	}
	all.Wait()
}

// truth is a whole stream in memory. It makes pieces as the format describes
// them, with none of the store's code.
type truth struct {
	id      entry.Outpost
	entries []entry.Entry
	chains  []chain       // before each block
	blocks  []block.Piece // coded with their models
}

func newTruth(id entry.Outpost, entries []entry.Entry) *truth {
	s := &truth{id: id, entries: entries, chains: []chain{{}}}
	var m *block.Model
	for k := range uint64(len(entries) / block.Size) {
		if e := block.EpochOf(k); e.ID > 0 && k == e.First {
			trainer := block.Format1.NewTrainer(e)
			for j := e.TrainFrom; j < e.TrainTo; j++ {
				trainer.Add(s.slice(firstOf(j), lastOf(j)))
			}
			m = trainer.Model()
		}
		p := block.Piece{Stream: id, First: firstOf(k), Count: block.Size, Chain: s.chain(lastOf(k))}
		p.Data = block.Encode(nil, s.slice(p.First, p.Last()), m)
		s.chains, s.blocks = append(s.chains, p.Chain), append(s.blocks, p)
	}
	return s
}

func (s *truth) count() entry.Number { return entry.Number(len(s.entries)) }

func (s *truth) slice(first, last entry.Number) []entry.Entry { return s.entries[first-1 : last] }

func (s *truth) chain(n entry.Number) chain {
	if n == 0 {
		return chain{}
	}
	data := append([]byte(nil), s.chains[block.Of(n)][:]...)
	for _, e := range s.slice(firstOf(block.Of(n)), n) {
		data = e.AppendCanonical(data, s.id)
	}
	sum := sha256.Sum256(data)
	return chain(sum[:])
}

// plain makes a piece, clipped to its block and to the stream.
func (s *truth) plain(first, last entry.Number) block.Piece {
	last = min(last, lastOf(block.Of(first)), s.count())
	entries := s.slice(first, last)
	return block.Piece{Stream: s.id, First: first, Count: len(entries), Chain: s.chain(last), Data: block.Encode(nil, entries, nil)}
}

var people = workload.NewPopulation(workload.Config{Seed: 1, Accounts: 6000, Outposts: 3})

// truths are three streams. Stream 0 is home, and stream 1 reaches its second model.
var truths = sync.OnceValue(func() (all []*truth) {
	for id, blocks := range []int{18, 35, 3} {
		home := entry.Outpost(id)
		all = append(all, newTruth(home, people.Stream(home, blocks*block.Size+1000, testStart, workload.PeakRate)))
	}
	return all
})

// small makes runs, segments and park files end often.
var small = Options{Streams: 3, RunBlocks: 3, SegmentRuns: 2, ParkFileBytes: 64 << 10, CacheBlocks: 4}
