package money

import (
	"cmp"
	"errors"
	"runtime"
	"testing"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/history"
)

// wages gives each of the first accounts the same credit, as it arrives and as it becomes final.
func wages(accounts uint32, each entry.Total) (credits []advice.Credit, flows []history.Flow) {
	for n := range accounts {
		id := entry.NewAccount(0, n+1)
		credits, flows = append(credits, advice.Credit{Account: id, Total: each}), append(flows, history.Flow{Account: id, In: each, RemoteIn: each})
	}
	return credits, flows
}

func TestASnapshotHasTheArrivedCreditsAsTheyWere(t *testing.T) {
	const accounts = 100_000
	as, huge := New(0), entry.Total{Hi: 1, Lo: 5}
	credits, flows := wages(accounts, huge)
	as.Arrive(credits)
	hash := as.ArrivedHash()
	write, thaw := as.FreezeArrived()
	defer thaw()
	as.Settle(history.MovesOf(flows[:accounts-1]...))
	if first, last := as.arrivedAt(1), as.arrivedAt(accounts); first != (arrived{}) || last.ahead() != huge {
		t.Errorf("the first account has %v left, and the last %v", first, last)
	}
	data, err := wire.Append(nil, write)
	loaded := New(0)
	if err := cmp.Or(err, loaded.LoadArrived(data)); err != nil || loaded.arrivedAt(1).ahead() != huge || loaded.ArrivedHash() != hash {
		t.Errorf("the snapshot gives the first account %v: %v", loaded.arrivedAt(1), err)
	}
	data[len(data)-1] ^= 1
	if err := New(0).LoadArrived(data); !errors.Is(err, disk.ErrCorrupt) {
		t.Errorf("a changed row gives %v", err)
	}
}

func TestArrivedCreditsTakeAWordEachUntilTheyAreFinal(t *testing.T) {
	const accounts = 200_000
	heapEach := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // which empties the pools
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc) / accounts
	}
	as := New(0)
	credits, flows := wages(accounts, entry.Total{Lo: 7})
	as.PendAll(history.MovesOf(flows...))
	before := heapEach()
	if as.Arrive(credits); heapEach() > before+9 {
		t.Errorf("they take %.1f bytes each", heapEach()-before)
	}
	if as.Settle(history.MovesOf(flows...)); heapEach() > before+1 || as.table.Find(1).Available != 7 {
		t.Errorf("once they are final they take %.1f bytes each, and the first account is %+v", heapEach()-before, as.table.Find(1))
	}
	runtime.KeepAlive(credits)
	runtime.KeepAlive(flows)
}
