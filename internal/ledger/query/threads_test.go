package query_test

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/storage/block"
)

// readAlong reads the history from its start, again and again, until the result is called.
func readAlong(o *Threaded, rows []ledger.Row, pageSize int) (stop func()) {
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
				o.T.Error(err)
				return
			}
		}
	})
	return func() { stopped.Store(true); reading.Wait() }
}

// The simulator runs Parallel in turn, and on short streams. Here merges read
// ahead into spaces that they share, and run beside hashing, on real threads.
func TestLongMergesOnRealThreadsAgreeWithASort(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	rng := rand.New(rand.NewPCG(1, 0))
	all := []*Threaded{NewThreaded(t, Earth), NewThreaded(t, Mars), NewThreaded(t, Ceres)}
	rows := all[Earth].Rows(ledger.Period{})
	for _, o := range all {
		for made := 0; made < 11*block.Size; {
			more := o.Work(rng, 1+rng.IntN(2*block.Size))
			rows, made = append(rows, more...), made+len(more)
			o.Tick(time.Duration(1+rng.IntN(2)) * time.Millisecond) // so streams now tie, and now run alone
		}
		o.Tick(time.Second)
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
				s := from.Entries(AccountsEach + 1)
				s.Watermarks, s.Limit = from.Watermark().Watermarks, 1<<18
				o.Commit(s.Command(o.Writes, o.Clock), nil)
			}
		}
		for steps := 0; int(o.FinalPosition()) < len(rows); steps += 4 {
			Want(t, "finality moves", steps < 100, true)
			stop := readAlong(o, rows, 1+rng.IntN(40_000))
			for range 4 {
				o.Commit((&ledger.Step{Limit: limit}).Command(o.Writes, o.Clock), nil)
			}
			stop()
			o.Stop()
			o.Start()
		}
		Want(t, "hash", o.Summary().Final.Hash(), sha256.Sum256(packed))
		for id, balance := range balances {
			b := o.BalanceOf(id)
			Want(t, "final balance", b.Final, balance)
			Want(t, "nothing left pending", [2]entry.Total{b.PendingIn, b.PendingOut}, [2]entry.Total{})
			Want(t, "available", !b.AtHome || b.Available == balance, true)
		}
		last := len(rows)/2 + rng.IntN(len(rows)/2)
		checkPeriod(t, o.Outpost, rows, last-2000, last, Account(Mars, 2))
	}
}
