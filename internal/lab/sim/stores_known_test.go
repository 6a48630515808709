package sim

import (
	"errors"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/query"
)

// These tests require what the storms leave out.

// The storms' operator vouches in this case.
func TestKnownIssueSoundDisksWaitForAVouchOnceTheirVaultHasLostItsLog(t *testing.T) {
	w := vaultWorld(t)
	for _, m := range w.Outposts[Far] {
		m.Kill()
	}
	for _, name := range w.Vaults[Far].Objects("log") {
		w.Must(w.Vaults[Far].Delete(name))
	}
	w.Vaults[Far].harmed = true
	w.startFar()
	w.Sim.Run(time.Minute)
	leader := w.Leader(Far)
	w.Require(leader != nil, "it has no leader")
	waits := leader.Replica.CheckDisks()
	w.Require(waits == nil || leader.alarmSays("has been emptied"), "it waits for another reason: %v", waits)
	knowntest.ExpectFailure(t, waits == nil, "a minute later: %v", waits)
	w.Must(w.vouchWithoutVault(leader))
	w.Settle(Far)
	w.Finish()
}

// The storms read a bounded disk's history in pages.
func TestKnownIssueAReadThatNeedsMoreThanTheCacheNeverEnds(t *testing.T) {
	longtest.Slow(t)
	w := coldWorldWith(t, 1, 0, func(w *World) {
		w.AddVaults()
		w.BoundDisks(tightBound)
		w.Options.Group.ChunkBytes = 512 // so that the cache has 32 KiB
	})
	for range 4 {
		w.batches = append(w.batches, w.age(Far, 12)...)
	}
	w.awaitLeft("streams/")
	w.Converge()
	_, follower, _ := w.Roles(Far)
	err := disk.ErrCold
	for end := w.Sim.Now() + time.Minute; errors.Is(err, disk.ErrCold) && w.Sim.Now() < end; w.Sim.Run(100 * ms) {
		var reader *query.HistoryReader
		if reader, err = w.ledgerOf(follower).History(ledger.Period{}); err == nil {
			for read := uint64(0); err == nil && read < uint64(w.total()); {
				var page ledger.HistoryPage
				page, err = reader.Packed(1 << 30)
				read += uint64(page.Count)
			}
		}
	}
	w.Require(err == nil || errors.Is(err, disk.ErrCold), "the read gave %v", err)
	knowntest.ExpectFailure(t, err == nil, "after a minute of tries, the read gives %v", err)
	w.finishWhole()
}
