package advising

import (
	"io"
	"runtime"
	"slices"
	"testing"
	"unsafe"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/money"
)

const wages = 200_000

func authorOfWages() *Author {
	a := &Author{Drafts: []Draft{{Receiver: 1, Base: 1}}}
	a.beginTotals(1)
	paid := payments{to: a.totals[1]}
	for n := range uint32(wages) {
		paid.add(payment{entry.NewAccount(1, n*7919%wages+1), 1 << 60, 250_000})
	}
	paid.flush()
	h := &advice.Header{Receiver: 1, Through: 1 << 60, Counts: []entry.Number{wages, 0}}
	a.advices[1] = advice.CutSince(h, 1, a.totals[1].paidAfter(1, new(int)))
	return a
}

// encoded gives the totals as a snapshot has them.
func encoded(t *testing.T, a *Author) []byte {
	frozen := a.Copy()
	defer frozen.Close()
	data, err := wire.Append(nil, frozen.Write)
	if err != nil {
		t.Fatal(err)
	}
	return wire.Bytes(nil, data)
}

// heapEach is the live heap, divided among the wages.
func heapEach() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc) / wages
}

func TestAnAdvisedAccountTakesThePromisedMemoryAtTheAuthor(t *testing.T) {
	before, a := heapEach(), authorOfWages()
	if kept := heapEach() - before + int64(unsafe.Sizeof(money.Account{})); kept > memory.Accounts.Least {
		t.Errorf("its row, its total and its advice take %d bytes", kept)
	}
	runtime.KeepAlive(a)
}

func TestAnAdvisedAccountTakesThePromisedMemoryAtTheReceiver(t *testing.T) {
	a := authorOfWages()
	for name, newsPerChunk := range map[string]int{"whole chunks": advice.ChunkAccounts, "a chunk for each account": 1} {
		before, accounts := heapEach(), money.New(1)
		for _, chunk := range a.advices[1] {
			_, credits, _ := advice.Read(chunk.Encoded, 2)
			for news := range slices.Chunk(credits, newsPerChunk) {
				h, _ := advice.HeaderOf(chunk.Encoded, 2)
				accounts.Clear(h, news)
			}
		}
		if kept := heapEach() - before; kept > memory.Accounts.Least {
			t.Errorf("with %s, its row and its total take %d bytes", name, kept)
		}
		for n := range uint32(wages) {
			if got := accounts.Ahead(entry.NewAccount(1, n+1)); got != (money.Ahead{Unspent: 250_000, Through: 1 << 60}) {
				t.Fatalf("with %s, account %d has %+v", name, n+1, got)
			}
		}
	}
	runtime.KeepAlive(a)
}

// sampler measures the heap after each megabyte that it is given.
type sampler struct{ written, most int64 }

func (s *sampler) Write(data []byte) (int, error) {
	if s.written += int64(len(data)); s.written >= memory.MiB {
		s.written, s.most = 0, max(s.most, heapEach())
	}
	runtime.KeepAlive(data)
	return len(data), nil
}

func TestASnapshotMakesNoCopyOfTheTotals(t *testing.T) {
	a := authorOfWages()
	before, frozen := heapEach(), a.Copy()
	defer frozen.Close()
	var heap sampler
	if err := frozen.Write(&heap); err != nil || heap.most == 0 || heap.most > before+2 {
		t.Errorf("the heap went from %d bytes an account to %d: %v", before, heap.most, err)
	}
	runtime.KeepAlive(a)
}

func TestASnapshotOfTheTotalsLeavesLittleGarbage(t *testing.T) {
	a := authorOfWages()
	size, frozen := uint64(len(encoded(t, a))), a.Copy()
	defer frozen.Close()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := frozen.Write(io.Discard)
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; err != nil || allocated > 3*size {
		t.Errorf("it allocates %d bytes to encode %d: %v", allocated, size, err)
	}
}
