package query_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	spans "meridian.example/meridian/internal/ledger/backlog"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/storage/block"
)

// reader counts the blocks that are decoded for it, and leaves after patience of them, unless that is 0.
type reader struct{ blocks, patience int }

func (r *reader) Err() error {
	if r.patience > 0 && r.blocks >= r.patience {
		return context.Canceled
	}
	return nil
}

func (r *reader) Parallel(run func(int, func(int)), n int, f func(int)) {
	r.blocks += n
	run(n, f)
}

// payInTheDark has Mars make rounds of payments that leave its first account richer by gain, and gives the time of each.
func payInTheDark(o *Outpost, rounds int, gain entry.Amount) (times []entry.Time) {
	a, b := Account(Mars, 1), Account(Mars, 2)
	for range rounds {
		batch := &ledger.Batch{Requests: []ledger.Request{{Key: o.NewKey(), From: b, To: a, Amount: gain}}}
		for range block.Size / 4 {
			batch.Requests = append(batch.Requests, ledger.Request{Key: o.NewKey(), From: a, To: b, Amount: 7}, ledger.Request{Key: o.NewKey(), From: b, To: a, Amount: 7})
		}
		o.Submit(batch)
		times = append(times, o.Clock)
		o.Tick(time.Hour)
	}
	o.Sim.Run(time.Minute)
	return times
}

func wantPastBalances(t *testing.T, o *Outpost, times []entry.Time, gain entry.Amount) (mostBlocks int) {
	t.Helper()
	for i, at := range times {
		r := new(reader)
		got, err := o.For(r).BalanceAt(Account(Mars, 1), ledger.Bound{Accepted: at})
		Must(t, err)
		Want(t, "the balance", got.Final, OpeningBalance+gain*entry.Amount(i+1))
		mostBlocks = max(mostBlocks, r.blocks)
	}
	return mostBlocks
}

func TestAPastBalanceDecodesOnlyTheEndsOfTheBacklog(t *testing.T) {
	t.Parallel()
	o := NewOutpost(t, Mars)
	times := payInTheDark(o, 32, 1)
	for range 2 {
		if blocks := wantPastBalances(t, o, times, 1); blocks > 6 { // two at each end, and the other outposts' openings
			t.Errorf("one balance decoded %d blocks", blocks)
		}
		o.Crash()
		o.Tick(time.Second)
		o.Sim.Run(time.Minute)
	}

	Must(t, o.FS.RemoveAll("/ledger/backlog"))
	Want(t, "with no sums it decodes half of the backlog", wantPastBalances(t, o, times, 1) > 8, true)
	gone := &reader{patience: 1}
	if _, err := o.For(gone).BalanceAt(Account(Mars, 1), ledger.Bound{Accepted: times[16]}); !errors.Is(err, context.Canceled) || gone.blocks > 1 {
		t.Errorf("for a caller that had left it decoded %d blocks, and gave %v", gone.blocks, err)
	}
}

// A restore can put other entries in the place of those that were summed.
func TestSumsOfOtherEntriesAreNotUsed(t *testing.T) {
	t.Parallel()
	sums := spans.Open(vfs.NewMem(), "sums", 500)
	for i, gain := range []entry.Amount{1, 5} {
		o := NewOutpost(t, Mars)
		payInTheDark(o, 1+i, gain)
		view := o.Summary().View
		all := entry.Range{First: 1, Last: view.Count(Mars)}
		for _, summed := range []bool{false, true} {
			sum, rest := sums.Change(view, Mars, Account(Mars, 1), all)
			Want(t, "sums are used", len(rest) > 1, summed)
			for _, r := range rest {
				for found, err := range view.Postings(Mars, Account(Mars, 1), r, false) {
					Must(t, err)
					if found.Entry.To == Account(Mars, 1) {
						sum += found.Entry.Amount
					} else {
						sum -= found.Entry.Amount
					}
				}
			}
			Want(t, "the balance", sum, OpeningBalance+gain*entry.Amount(1+i))
			for sums.Work(spans.State{View: view, Final: make([]entry.Number, 3)}) {
				continue
			}
		}
	}
}

func TestSumsAreDeletedOnceFinal(t *testing.T) {
	t.Parallel()
	all := NewOutposts(t)
	payInTheDark(all[Mars], 2, 1)
	before, _ := all[Mars].FS.List("/ledger/backlog")
	Converge(all)
	after, _ := all[Mars].FS.List("/ledger/backlog")
	if len(before) == 0 || len(after) > 0 {
		t.Errorf("%d files of sums became %d", len(before), len(after))
	}
}
