package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/replica/raftgroup"
)

// Inspect calls read with the ledger of a backup of r's outpost, as of the last
// command that it has. It works in a temporary copy, and only reads the backup.
func Inspect(ctx context.Context, r *folder.Replica, b folder.Backup, read func(*ledger.Ledger) error) (err error) {
	scratch, err := os.MkdirTemp("", "meridian-copy-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(scratch)) }()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	runtime := loop.NewReal()
	defer runtime.Stop()

	var l *ledger.Ledger
	open := func(dir string, snapshot *raftgroup.Snapshot) (err error) {
		l, err = ledger.Open(ledger.Config{
			FS: vfs.Default, Dir: dir, Names: r.Network.Names(), Home: r.Home,
			Genesis: entry.TimeOf(r.Network.Genesis), Openings: r.Openings,
			Loops: ledger.NewLoops(runtime), Runtime: runtime, Log: slog.New(slog.DiscardHandler),
			Options: ledger.Options{SnapshotWork: math.MaxInt / 2},
			OnReady: func() {}, OnError: fail,
			OnSnapshot: func(_ ledger.Snapshot, done func(error)) { done(nil) },
		}, (*ledger.Snapshot)(snapshot))
		return err
	}
	err = raftgroup.Replay(vfs.Default, b.Data, scratch, open, func(index uint64, command []byte) error {
		if err := context.Cause(ctx); err != nil {
			return err
		}
		return l.Apply(index, command, nil)
	})
	if l != nil {
		defer func() { err = errors.Join(err, l.Close()) }()
	}
	if err != nil {
		return fmt.Errorf("read %s through a copy in %s: %w", b.Data, os.TempDir(), err)
	}
	return read(l)
}
