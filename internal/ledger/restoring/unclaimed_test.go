package restoring_test

import (
	"bytes"
	"math"
	"runtime"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

func TestOnlyARestoreOpensAnUnclaimedAccount(t *testing.T) {
	o := NewOutpost(t, Earth)
	open := ledger.Request{Kind: entry.Open, To: Account(Earth, 0), Amount: 5, Memo: entry.UnclaimedName}
	Want(t, "an operator's opening", o.Request(open).Reason, ledger.InvalidMemo)

	// An earlier release took the name.
	open.Key, open.Memo = "suspense", strings.ToUpper(entry.UnclaimedName)
	p, err := ledger.Prepare(&ledger.Batch{Requests: []ledger.Request{open}}, Earth)
	Must(t, err)
	o.Commit(bytes.Replace(ledger.Proposals{p}.Command(o.Writes, o.Clock), []byte(open.Memo), []byte(entry.UnclaimedName), 1), nil)
	o.Tick(time.Second)
	Want(t, "its name", o.BalanceOf(Account(Earth, AccountsEach+1)).Name, entry.UnclaimedName)
	Want(t, "unclaimed accounts", len(o.Summary().Unclaimed), 0)
}

// withUnclaimed gives an outpost that has so many unclaimed accounts, numbered from first.
func withUnclaimed(t *testing.T, first, count uint32) *Outpost {
	o := NewOutpost(t, Earth)
	o.Tick(time.Second)
	o.Hooks().Restored(ledger.Restoration{}, closing.Closings{{ID: 1 << 20, Cuts: []closing.Cut{{Stream: Earth, Count: AccountsEach, Opens: 1}}}})
	standIn := strings.ToUpper(entry.UnclaimedName)
	var batch ledger.Batch
	for n := range count {
		batch.Requests = append(batch.Requests, ledger.Request{Kind: entry.Open, To: Account(Earth, first+n), Amount: 5, Memo: standIn, Key: o.NewKey()})
	}
	p, err := ledger.Prepare(&batch, Earth)
	Must(t, err)
	o.Commit(bytes.ReplaceAll(ledger.Proposals{p}.Command(o.Writes, o.Clock), []byte(standIn), []byte(entry.UnclaimedName)), nil)
	o.UntilSnapshot()
	return o
}

// Allocation stands in for time, since it doesn't depend on the machine.
func TestAStepCostsNoMoreWithManyUnclaimedAccounts(t *testing.T) {
	cheapestStep := func(o *Outpost) (least uint64) {
		least = math.MaxUint64
		for range 10 {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			o.Tick(time.Second)
			runtime.ReadMemStats(&after)
			least = min(least, after.TotalAlloc-before.TotalAlloc)
		}
		return least
	}
	if few, many := cheapestStep(withUnclaimed(t, 100, 500)), cheapestStep(withUnclaimed(t, 100, 10_000)); many > 2*few {
		t.Errorf("a step allocates %d bytes with 500 accounts, and %d with 10,000", few, many)
	}
}

func TestALongListOfUnclaimedAccountsIsFollowedAcrossARestart(t *testing.T) {
	o := withUnclaimed(t, 100, 1000)
	for _, claimed := range []uint32{100, 1099} {
		Want(t, "paying the money on", o.Pay(Account(Earth, claimed), Account(Earth, 1), 5).Outcome, ledger.Accepted)
	}
	o.Crash()
	for range 12 {
		o.Tick(time.Second)
		heard := entry.Watermark{Count: AccountsEach, Time: entry.Stamp(o.Clock)}
		o.Step(ledger.Step{Watermarks: []ledger.StreamWatermark{{Stream: Mars, Watermark: heard}, {Stream: Ceres, Watermark: heard}}})
	}
	Want(t, "unclaimed accounts", o.Summary().UnclaimedCount, 998)
	Want(t, "the first that is named", o.Summary().Unclaimed[0], Account(Earth, 101))
}
