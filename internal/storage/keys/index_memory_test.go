package keys

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/memory"
)

func TestAnIndexThatOutgrowsItsShareIsStillCounted(t *testing.T) {
	budget := memory.New(0)
	s := open(t, vfs.NewMem(), Options{MemtableKeys: 1024, Memory: budget}, nil)
	fill(t, s, newSource(1), timed, 10_000)
	x := &s.indexes[familyTimed]
	x.lists = append(make([]*section, 0, memory.Filters.Most/8), x.lists...) // as large as that of billions of keys
	if s.planFilterMemory(); s.filterShare.Held() < int64(x.bytes()) {
		t.Errorf("it takes %d bytes, and counts as %d", x.bytes(), s.filterShare.Held())
	}
}

// A small store's sections take as much memory as full ones, and keys that rise with time need the least.
func TestKnownIssueTheIndexOfAYearsKeysOutgrowsItsShare(t *testing.T) {
	const yearAtPeak = 400 * 86400 * 365
	s := open(t, vfs.NewMem(), Options{MemtableKeys: 1024}, nil)
	fill(t, s, newSource(1), timed, 10_000)
	x := &s.indexes[familyTimed]
	bytes := int64(x.bytes()/len(x.sections)) * (yearAtPeak / maxSectionKeys)
	knowntest.ExpectFailure(t, bytes <= memory.Filters.Most, "it takes %d MiB", bytes>>20)
}
