package arriving

import (
	"cmp"
	"errors"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/storage/spill"
)

func TestACutLeavesTheLastChoiceThatIsKept(t *testing.T) {
	for made := range entry.Number(3 * maxChoices) {
		for kept := range made + 1 {
			var s State
			for n := entry.Number(1); n <= made; n++ {
				s.Note(1, n, &entry.Entry{Kind: entry.Choice, Memo: []string{entry.OnceFinal, entry.OnArrival}[n%2]})
			}
			s.Cut(1, kept, int(made-kept))
			if s.OnArrival(1) != (kept%2 == 1) || kept > 0 && s.EverChosen() != 2 || len(s.Choices) > maxChoices {
				t.Fatalf("%d of %d choices are kept, which leaves %+v", kept, made, s.Choices)
			}
		}
	}
}

func TestSumsHoldOnlyTheAccountsWhoseCreditsAreNotFinal(t *testing.T) {
	const accounts = 100_000
	s, huge := new(Sums), entry.Total{Hi: 1, Lo: 5}
	for n := range uint32(accounts) {
		s.set(entry.NewAccount(1, n+1), row{cleared: huge})
	}
	hash := s.Hash()
	write, thaw := s.Freeze()
	defer thaw()
	for n := range uint32(accounts - 1) {
		s.Settle(entry.NewAccount(1, n+1), huge)
	}
	if s.shrink(); s.rows.Len() != 1 || s.Ahead(entry.NewAccount(1, accounts)) != huge {
		t.Errorf("%d rows are left", s.rows.Len())
	}
	data, err := wire.Append(nil, write)
	loaded := new(Sums)
	if err := cmp.Or(err, loaded.Load(data)); err != nil || loaded.live != accounts || loaded.Hash() != hash {
		t.Errorf("the snapshot has %d rows: %v", loaded.live, err)
	}
	data[len(data)-1] ^= 1
	if err := new(Sums).Load(data); !errors.Is(err, disk.ErrCorrupt) {
		t.Errorf("a changed row gives %v", err)
	}
}

func TestSumsKeepToTheirShareOfMemory(t *testing.T) {
	const accounts = 200_000
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // which empties the pools
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	budget := memory.New(0)
	budget.Resize(0)
	store := spill.New(vfs.Default, filepath.Join(t.TempDir(), "spill"), budget.Share(memory.Credits))
	defer store.Close()
	before, s := heap(), new(Sums)
	s.SpillTo(store)
	for n := range uint32(accounts) {
		s.set(entry.NewAccount(1, n+1), row{cleared: entry.Total{Lo: uint64(n) + 7}})
	}
	if kept := heap() - before; kept > 2*memory.Credits.Least || s.Ahead(entry.NewAccount(1, 1)).Lo != 7 {
		t.Errorf("they take %d bytes, and the first is %v", kept, s.Ahead(entry.NewAccount(1, 1)))
	}
}
