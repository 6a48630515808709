package folder

import (
	"bytes"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/raftgroup"
)

// The backup's log has twelve steps, and calls them all committed.
func TestABackupWithNoChecksumHasATail(t *testing.T) {
	const steps = 12
	step, dir := new(ledger.Step).Command(ledger.Format2, 0), t.TempDir()
	backup := Backup{Index: steps}
	for i := range steps {
		next := filepath.Join(dir, fmt.Sprint(i))
		if err := raftgroup.Restore(vfs.Default, next, raftgroup.Restoration{From: backup.Data, Replicas: 1, Lineage: 1, Entry: step}); err != nil {
			t.Fatal(err)
		}
		backup.Data = next
	}
	for checksum, want := range map[*uint32]int{nil: steps - 8, new(uint32): -1} {
		r := create(t).load(0, 0)
		backup.Checksum = checksum
		must(r.Restore(t.Context(), backup, step))
		var commands [][]byte
		err := raftgroup.Scan(vfs.Default, r.DataDir, func(string, *raftgroup.Snapshot) error { return nil }, func(_ uint64, data []byte) error {
			commands = append(commands, bytes.Clone(data))
			return nil
		})
		if at := slices.IndexFunc(commands, func(c []byte) bool { return bytes.Equal(c, ledger.TailMark()) }); err != nil || at != want {
			t.Errorf("with the checksum %v the mark follows %d commands, want %d: %v", checksum, at, want, err)
		}
	}
}
