package streamstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
)

// Training ahead can outrun sealing after a large append, and each model's training needs the one before.
func TestAModelIsTrainedBeforeAnyEarlierOne(t *testing.T) {
	s, err := Open(vfs.NewMem(), "/streams", Options{Streams: 2}, nil)
	if err != nil {
		t.Fatal(err)
	}
	entries := make([]entry.Entry, 130*block.Size)
	for i := range entries {
		entries[i] = entry.Entry{Stamp: entry.Stamp(i + 1), Kind: entry.Deposit, To: entry.NewAccount(1, 1+uint32(i%100)), Amount: 5}
	}
	s.Append(1, entries)
	if m, err := s.View().streams[1].model(block.EpochOf(129)); m == nil || err != nil {
		t.Errorf("got %v, %v", m, err)
	}
}
