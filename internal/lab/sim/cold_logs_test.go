package sim

import (
	"errors"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger"
)

// The bank's feeds go to any replica, and the checker wants every key in them.
func TestAWipedReplicaVotesWithoutOldKeysOfBanks(t *testing.T) {
	longtest.Slow(t)
	w := coldWorldWith(t, 12, stalledFill, func(w *World) { w.AddBanks(false) })
	w.booksClosed = false // more payments follow
	leader, wiped, _ := w.Roles(Far)
	cold, hot := leader.coldFiles("banks/"), 0
	for _, f := range leader.snapshotFiles() {
		if strings.HasPrefix(f.Name, "banks/") && !f.Cold {
			hot++
		}
	}
	w.Require(len(cold) > 1 && hot == 2, "of the banks' keys, %d files are cold and %d hot", len(cold), hot)
	w.rebuild(wiped)
	w.age(Far, 3)
	w.Require(wiped.standing().Lacking > 0 && w.coldStops == 0, "it lacks %d bytes, and stopped %d times for cold data", wiped.standing().Lacking, w.coldStops)
	w.finishWhole()
}

func TestABanksFeedHasKeysFromArchivedFiles(t *testing.T) {
	longtest.Slow(t)
	w := coldWorldWith(t, 12, 0, func(w *World) {
		w.AddVaults()
		w.BoundDisks(tightBound)
		w.AddBookkeepers()
	})
	w.awaitLeft("banks/")
	l, bank, fed := w.ledgerOf(w.Leader(Far)), w.banks[Far], map[string]entry.Account{}
	cursor, err := l.FeedCursor(ledger.Bound{Position: 1})
	w.Must(err)
	for more := true; more; {
		w.Await(30*time.Second, "a page", func() bool {
			page, err := l.FeedOfAll(bank.Accounts, cursor, 500)
			if w.Require(err == nil || errors.Is(err, disk.ErrCold), "the feed gave %v", err); err == nil {
				for _, row := range page.Rows {
					fed[row.Key] = row.From
				}
				cursor, more = page.Next, page.More
			}
			return err == nil
		})
	}
	w.Require(len(fed) > 1000, "the feed has %d keys", len(fed))
	for _, batch := range w.batches {
		for _, r := range batch.Requests {
			w.Require(!bank.Has(r.From) || fed[r.Key] == r.From, "the feed lacks the key %s", r.Key)
		}
	}
}
