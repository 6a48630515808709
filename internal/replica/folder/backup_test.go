package folder

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
)

// counting gives first, and then so much more at each call.
func counting(first, step uint64) CommitIndex {
	return func() (uint64, error) {
		first += step
		return first - step, nil
	}
}

// restoreOf restores a replica from nothing but the named copies.
func restoreOf(t *testing.T, r *Replica, named ...string) (aside string, err error) {
	set := r.NewCopies(t.Context(), t.TempDir(), nil)
	for _, name := range named {
		if err := set.add(t.Context(), name); err != nil {
			return "", err
		}
	}
	set.AddGenesis(PeersName)
	choice, err := set.Choose(t.Context())
	if err != nil {
		return "", err
	}
	return set.Restore(t.Context(), choice, ledger.Restore{Life: closing.NewLife(rand.Uint64())})
}

// After a restore, the replica that answers at this folder's address counts another log.
func TestDataThatStandsStillGivesNoCurrentBackup(t *testing.T) {
	r, to := create(t).load(0, 0), filepath.Join(t.TempDir(), "backup")
	must(restoreOf(t, r))
	_, err := r.BackUp(t.Context(), to, 300*time.Millisecond, counting(1, 1))
	if _, missing := os.Stat(to); !errors.Is(err, ErrBehind) || missing == nil {
		t.Errorf("it gave %v, and its folder %v", err, missing)
	}
}

// A command that is paused in its first reading finds a segment gone, and its time up.
func TestABackupThatIsHeldUpSaysThatItsTimeRanOut(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	err := awaitSameLog(ctx, 1, counting(1, 0), func() (uint64, error) {
		cancel()
		return 0, os.ErrNotExist
	})
	if !errors.Is(err, os.ErrNotExist) || !strings.Contains(err.Error(), "time ran out") {
		t.Errorf("it gave %v", err)
	}
}

// The disk follows the outpost's log until the copy begins, and then shows less.
func TestACopyThatEndsBeforeWhatWasCommittedIsRefused(t *testing.T) {
	r, to := create(t).load(0, 0), filepath.Join(t.TempDir(), "backup")
	restore := func(from ...string) error { return errorOf(restoreOf(t, r, from...)) } // which adds an entry
	synctest.Test(t, func(t *testing.T) {
		answers := 0
		err := restore()
		if err == nil {
			_, err = r.BackUp(t.Context(), to, time.Second, func() (uint64, error) {
				if answers++; answers == 1 {
					time.AfterFunc(time.Millisecond, func() { _ = restore(r.DataDir) })
					return 2, nil
				}
				return 2, restore()
			})
		}
		if _, missing := os.Stat(filepath.Join(to, backupFile)); answers != 2 || !errors.Is(err, ErrBehind) || missing == nil {
			t.Errorf("after %d answers it gave %v, and its description %v", answers, err, missing)
		}
	})
}

// An old outpost of one replica goes on committing by itself.
func TestADiskThatIsAheadOfItsOutpostHasAnotherLog(t *testing.T) {
	for onDisk, want := range map[uint64]error{8: nil, 11: nil, 12: ErrBehind} {
		ctx, cancel := context.WithCancel(t.Context())
		disk := counting(onDisk, 1)
		err := awaitSameLog(ctx, 10, counting(12, 1), func() (uint64, error) {
			index, err := disk()
			if index == 15 {
				cancel()
			}
			return index, err
		})
		if cancel(); !errors.Is(err, want) {
			t.Errorf("a disk that counts from %d gives %v", onDisk, err)
		}
	}
}
