package ledger_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/ledger"
)

// A page of keys from before format 4 ends in its own checksum, and doesn't say where it belongs. See journal/bugs/n20-j27-scrub.md.
func TestKnownIssueScrubMissesAPageOfKeysInAnothersPlace(t *testing.T) {
	first, second := disk.Seal([]byte("one page"), 0), disk.Seal([]byte("its twin"), 0)
	written, path := slices.Concat(first, second), filepath.Join(t.TempDir(), "table")
	if err := os.WriteFile(path, slices.Concat(first, first), 0o600); err != nil {
		t.Fatal(err)
	}
	file := disk.Written{Path: path, Size: int64(len(written)), Sum: disk.Sum(written), Layout: new(ledger.Config).Layout("keys/00000001.keys")}
	s := disk.Scrubber{FS: vfs.Default, Pace: 1 << 20, List: func() []disk.Written { return []disk.Written{file} }}
	if err := s.Step(); err != nil {
		t.Fatalf("the scrub found it (%v): remove this mark and the README's line", err)
	}
}
