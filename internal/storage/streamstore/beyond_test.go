package streamstore

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/storage/block"
)

func TestAnOldViewReadsAllThatCanBeDecodedBeyondACut(t *testing.T) {
	s, store := truths()[1], open(t, vfs.NewMem(), small, nil)
	offer(t, store, s.blocks[:18]...)
	settle(t, store)
	// Block 20 has a model that the held blocks train, and block 33 has one that they don't.
	offer(t, store, s.plain(lastOf(20)-4, lastOf(20)), s.blocks[20], s.blocks[33], s.plain(firstOf(34), firstOf(34)+4))
	view, keep := store.View(), lastOf(17)-3
	check(t, store.DiscardParked(s.id, keep, func(*entry.Entry) {}))
	check(t, store.Rewind(s.id, keep))
	save(t, store)

	var got []entry.Entry
	unread, err := view.ScanBeyond(s.id, keep, func(first entry.Number, entries []entry.Entry) bool {
		got = append(got, entries...)
		return entries[0] == s.entries[first-1]
	})
	want := slices.Concat(s.entries[keep:lastOf(17)], s.entries[lastOf(19):lastOf(20)], s.entries[lastOf(33):][:5])
	if err != nil || unread != block.Size || !slices.Equal(got, want) {
		t.Errorf("it read %d entries and left %d, want %d and one block: %v", len(got), unread, len(want), err)
	}
}

// Its model was to be trained on the entries in the gap, so a restore drops the block with no row in any sheet. See journal/bugs/K11.md.
func TestKnownIssueABlockFarBehindAGapCannotBeListed(t *testing.T) {
	s, store := truths()[1], open(t, vfs.NewMem(), small, nil)
	offer(t, store, s.blocks[0], s.blocks[20])
	unread, err := store.View().ScanBeyond(s.id, lastOf(0), func(entry.Number, []entry.Entry) bool { return true })
	check(t, err)
	knowntest.ExpectFailure(t, unread == 0, "%d entries that the outpost holds can't be read", unread)
}
