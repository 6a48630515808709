package advising

import (
	"runtime"
	"testing"
	"unsafe"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/ledger/money"
)

const wages = 100_000

func authorOfWages() *Author {
	a := &Author{Drafts: []Draft{{Receiver: 1, Base: 1}}}
	t := new(totals)
	for n := range uint32(wages) {
		t.pay(t.rows.Index(entry.NewAccount(1, n+1)), 1<<60).total.Add(250_000)
	}
	a.totals[1] = t
	return a
}

// bytesEach gives what f allocates for each wage, and how much of that stays.
func bytesEach(f func() any) (allocated, kept int64) {
	var before, after runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools of earlier tests
	runtime.ReadMemStats(&before)
	result := f()
	runtime.GC()
	runtime.ReadMemStats(&after)
	runtime.KeepAlive(result)
	return int64(after.TotalAlloc-before.TotalAlloc) / wages, int64(after.HeapAlloc-before.HeapAlloc) / wages
}

func TestASnapshotMakesOneCopyOfTheTotals(t *testing.T) {
	frozen, size := authorOfWages().Copy(), int64(0)
	allocated, _ := bytesEach(func() any { size = int64(len(frozen.Append(nil))) / wages; return nil })
	if allocated > 3*size { // the race detector doubles it
		t.Errorf("it allocates %d bytes to encode %d", allocated, size)
	}
}

func TestKnownIssueAnAdvisedAccountTakesMoreThanThePromisedMemory(t *testing.T) {
	_, kept := bytesEach(func() any { return authorOfWages() })
	kept += int64(unsafe.Sizeof(money.Account{}))
	knowntest.ExpectFailure(t, kept <= memory.Accounts.Least, "its row and its total take %d bytes", kept)
}
