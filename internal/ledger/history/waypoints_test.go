package history

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
)

// watchedStreams notes the lowest entry that is read.
type watchedStreams struct {
	plainStreams
	lowest *entry.Number
}

func (w watchedStreams) Read(s entry.Outpost, first entry.Number) ([]entry.Entry, error) {
	*w.lowest = min(*w.lowest, first)
	return w.plainStreams.Read(s, first)
}

func TestAReplayResumesFromAnEarlierOneUntilARewind(t *testing.T) {
	const entries, far = 4 * shortReplay, 2*shortReplay + 5
	deposits := func(amount entry.Amount) plainStreams {
		stream := make([]entry.Entry, entries)
		for i := range stream {
			stream[i] = entry.Entry{Kind: entry.Deposit, Stamp: entry.Stamp(i + 1), To: entry.NewAccount(0, 1), Amount: amount}
		}
		return plainStreams{stream}
	}
	archive, err := OpenArchive(vfs.NewMem(), "history", Options{PointEvery: 1 << 20}, Tip{Point: Origin(1)})
	if err != nil {
		t.Fatal(err)
	}
	tip := Tip{Point: Point{Position: entries}}
	check := func(streams plainStreams, position entry.Position) (lowest entry.Number) {
		t.Helper()
		lowest = entries
		want, _ := replay(streams, Origin(1), Endless, position)
		if got, err := archive.AtPosition(watchedStreams{streams, &lowest}, tip.Point, position); err != nil || got.Hash() != want.Hash() {
			t.Fatalf("the hash at %d is wrong: %v", position, err)
		}
		return lowest
	}
	before := deposits(1)
	check(before, far)
	if lowest := check(before, far+10); lowest != far+1 {
		t.Errorf("a replay began at entry %d, want %d", lowest, far+1)
	}
	check(before, far-1)
	if archive, _, err = archive.Rewind(before, tip, 0); err != nil {
		t.Fatal(err)
	}
	check(deposits(2), far+10)
}
