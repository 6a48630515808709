package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/replica/raftgroup"
)

// Inspect calls read with the ledger in a data folder of r's outpost, as of the last
// command that it has. It works in a temporary copy under room, and only reads the folder.
// If that was still fetching the history, the rest comes from r's own data or the vault.
func Inspect(ctx context.Context, r *folder.Replica, data, room string, read func(*ledger.Ledger) error) (err error) {
	scratch, err := os.MkdirTemp(room, "meridian-copy-")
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
		c := r.LedgerConfig()
		c.Dir, c.Loops, c.Runtime, c.Log = dir, ledger.NewLoops(runtime), runtime, slog.New(slog.DiscardHandler)
		c.Options.SnapshotWork, c.OnReady, c.OnError = math.MaxInt/2, func() {}, fail
		c.OnSnapshot = func(_ ledger.Snapshot, done func(error)) { done(nil) }
		l, err = ledger.Open(c, (*ledger.Snapshot)(snapshot))
		return err
	}
	err = raftgroup.Replay(vfs.Default, data, scratch, open, func(index uint64, command []byte) error {
		if err := context.Cause(ctx); err != nil {
			return err
		}
		return l.Apply(index, command, nil)
	}, r.ColdSources(ctx)...)
	if l != nil {
		defer func() { err = errors.Join(err, l.Close()) }()
	}
	if err != nil {
		return fmt.Errorf("read %s through a copy in %s: %w", data, room, err)
	}
	return read(l)
}
