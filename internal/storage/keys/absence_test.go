package keys

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
)

// The absences span the merge of the first 64 tables of flushes, which hold 8,192 keys.
func TestAStoreThatReturnsLacksLittleMoreThanItMissed(t *testing.T) {
	const before = 7900
	away := false
	s, from := openAligned(t, vfs.NewMem(), Options{MemtableKeys: 8, PeerAway: func() bool { return away }}, nil), newSource(1)
	grow := func(keys int) []disk.File {
		fill(t, s, from, random, keys)
		settle(t, s)
		_, files := save(t, s)
		return files
	}
	had, size := grow(before), s.Bytes()
	away = true
	for missed := 500; missed <= 3000; missed += 500 {
		var lacked int64
		for _, f := range grow(500) {
			if !slices.Contains(had, f) {
				lacked += f.Size
			}
		}
		if grown := max(s.Bytes()-size, size*int64(missed)/before); lacked > grown*3/2 {
			t.Errorf("after %d keys it lacks %d bytes, and the store has grown by %d", missed, lacked, grown)
		}
	}
	held := len(s.tables)
	away = false
	if grow(before / 2); !slices.ContainsFunc(s.tables, func(t *table) bool { return t.keys > before }) {
		t.Errorf("the merge that waited among %d tables was never made", held)
	}
	expectPresent(t, s.Lookup, from.items...)
}

func TestAStoreThatNeverReturnsHoldsNoMergeUpForEver(t *testing.T) {
	away := false
	s, from := openAligned(t, vfs.NewMem(), Options{MemtableKeys: 8, PeerAway: func() bool { return away }}, nil), newSource(1)
	fill(t, s, from, random, 1000)
	first := s.tables[0]
	away = true
	if fill(t, s, from, random, 1000); !slices.Contains(s.tables, first) {
		t.Error("the first merge did not wait")
	}
	if fill(t, s, from, random, 3000); slices.Contains(s.tables, first) {
		t.Error("the first merge still waits")
	}
}
