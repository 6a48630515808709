package history

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
)

// countedStreams counts the blocks that are decoded.
type countedStreams struct {
	plainStreams
	blocks int
}

func (c *countedStreams) Read(s entry.Outpost, first entry.Number) ([]entry.Entry, error) {
	c.blocks++
	return c.plainStreams.Read(s, first)
}

func (c *countedStreams) PackedBlock(s entry.Outpost, k uint64, space entry.Packed) (entry.Packed, error) {
	c.blocks++
	return c.plainStreams.PackedBlock(s, k, space)
}

func TestAMergeDecodesNoMoreThanItIsExpectedToNeedAndMayStillGoOn(t *testing.T) {
	const entries = 20*block.Size + 7
	streams := plainStreams{make([]entry.Entry, entries), make([]entry.Entry, entries)}
	for s, stream := range streams {
		for i := range stream {
			stream[i] = entry.Entry{Kind: entry.Deposit, Stamp: entry.Stamp(i + 1), To: entry.NewAccount(entry.Outpost(s), 1), Amount: 1}
		}
	}
	archive, err := OpenArchive(vfs.NewMem(), "history", Options{}, Tip{Point: Origin(2)})
	if err != nil {
		t.Fatal(err)
	}
	rapid.Check(t, func(t *rapid.T) {
		from := entry.Number(rapid.IntRange(0, entries).Draw(t, "from"))
		to := min(from+entry.Number(rapid.IntRange(0, 3*block.Size).Draw(t, "length")), entries)
		counted := &countedStreams{plainStreams: streams}
		plain, _ := NewMerge(streams, []entry.Number{from, from}, nil)
		m := MergeAfter([]entry.Number{from, from}, func(f func()) bool { f(); return true })
		end := Point{Position: entry.Position(2 * to), Counts: []entry.Number{to, to}}
		if m.Expect(archive, end, end.Position) != nil || m.Follow(counted) != nil {
			t.Fatal("the merge didn't begin")
		}
		compareUpTo := func(stamp entry.Number) {
			want, _, _ := plain.Append(nil, entry.Stamp(stamp), 2*entries)
			if got, _, err := m.Append(nil, entry.Stamp(stamp), 2*entries); err != nil || !bytes.Equal(got, want) {
				t.Fatalf("the entries up to %d differ: %v", stamp, err)
			}
		}
		compareUpTo(to)
		if most := 2 * int(block.Of(to+1)-block.Of(from+1)+2); counted.blocks > most {
			t.Fatalf("it read %d blocks, want at most %d", counted.blocks, most)
		}
		compareUpTo(to + block.Size + 5)
	})
}
