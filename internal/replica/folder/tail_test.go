package folder

import (
	"bytes"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/raftgroup"
)

// The backup's log has twelve steps, and calls them all committed.
func TestABackupWithNoChecksumHasATail(t *testing.T) {
	const steps = 12
	step, dir, data := new(ledger.Step).Command(ledger.Format4, 0), t.TempDir(), ""
	for i := range steps {
		next := filepath.Join(dir, fmt.Sprint(i), DataFolder)
		if err := raftgroup.Restore(vfs.Default, next, raftgroup.Restoration{From: data, Replicas: 1, Lineage: 1, Entry: step}); err != nil {
			t.Fatal(err)
		}
		data = next
	}
	for summed, want := range map[bool]int{false: steps - 8, true: -1} {
		r := create(t).load(0, 0)
		backup := Backup{Network: identity(r.Network), Outpost: r.Network.Name(r.Home), Made: time.Now(), Index: steps}
		if summed {
			backup.Checksum = new(backup.sum())
		}
		if err := WriteTOML(filepath.Join(filepath.Dir(data), backupFile), backup); err != nil {
			t.Fatal(err)
		}
		must(restoreOf(t, r, filepath.Dir(data)))
		var commands [][]byte
		err := raftgroup.Scan(vfs.Default, r.DataDir, func(string, *raftgroup.Snapshot) error { return nil }, func(_ uint64, data []byte) error {
			commands = append(commands, bytes.Clone(data))
			return nil
		})
		if at := slices.IndexFunc(commands, func(c []byte) bool { return bytes.Equal(c, ledger.TailMark()) }); err != nil || at != want {
			t.Errorf("with the checksum %v the mark follows %d commands, want %d: %v", summed, at, want, err)
		}
	}
}
