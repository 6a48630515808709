package cli

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/sheet"
	"meridian.example/meridian/internal/sheet/payrun"
)

// The old file is never written to, so no failure can leave less than it had.
func TestResultsReplaceTheOldFileWhole(t *testing.T) {
	path, account := filepath.Join(t.TempDir(), "paid.csv"), entry.NewAccount(0, 1)
	write := func(status payrun.Status) {
		rows := []*payrun.Row{{Payment: sheet.Payment{From: account, To: account}, Status: status, ID: "earth-1-7"}}
		if err := rig.Must(openResults("--results", path, resultsHeader))(t).write(&Env{}, network.Reference(), rows, &runReport{}); err != nil {
			t.Fatal(err)
		}
	}
	write(payrun.New)
	old := rig.Must(os.Open(path))(t)
	defer old.Close()
	colleague := cmp.Or(os.Geteuid(), 65534) // only root can give a file away
	if err := old.Chown(colleague, -1); err != nil {
		t.Fatal(err)
	}
	write(payrun.Replayed)
	if owner := rig.Must(os.Stat(path))(t).Sys().(*syscall.Stat_t).Uid; int(owner) != colleague {
		t.Errorf("the file went from user %d to %d", colleague, owner)
	}
	if got := string(rig.Must(io.ReadAll(old))(t)); !strings.Contains(got, ",new,accepted,") {
		t.Errorf("the old file was changed to %q", got)
	}

	full := errors.New("the disk is full")
	if err := rig.Must(openResults("--results", path, resultsHeader))(t).replace(old, func(io.Writer) error { return full }); !errors.Is(err, full) {
		t.Errorf("a failed write gave %v", err)
	}
	got, files := string(rig.Must(os.ReadFile(path))(t)), rig.Must(os.ReadDir(filepath.Dir(path)))(t)
	if !strings.Contains(got, ",replayed,accepted,") || len(files) != 1 {
		t.Errorf("after a failed write the file has %q, and its folder %v", got, files)
	}
}

func TestReadingASheetEndsWithTheCommand(t *testing.T) {
	stalled, feed := io.Pipe()
	defer feed.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	_, err := (&sheetFlags{File: "-"}).read(ctx, &Env{Stdin: stalled}, &payrun.Run{Network: network.Reference()}, sheet.Options{})
	if !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("got %v", err)
	}
}

func TestAProxysRefusalInMidSheetIsNoUsageError(t *testing.T) {
	err := (&runReport{New: 1, Unsettled: 1}).verdict(&client.Error{Outcome: api.OutcomeInvalid, Reason: api.ReasonTooLarge})
	if exit, ok := errors.AsType[*exitError](err); !ok || exit.code != exitUnsettled {
		t.Errorf("got %#v", err)
	}
}
