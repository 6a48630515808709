package streamstore

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/workload"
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

// The store gives the trainer only the accounts of most blocks, and has room for no stored model but the last one used.
func TestEvictedModelsComeBackAndAllAreAsTheFormatSays(t *testing.T) {
	fs, epoch := vfs.NewMem(), block.EpochOf(64)
	entries := people.Stream(0, 65*block.Size, testStart, workload.PeakRate)
	s := open(t, fs, small, nil)
	s.storedModels.limit = 1
	s.SetWritable(block.Format2)
	for some := range slices.Chunk(entries, 5*block.Size) {
		s.Append(0, some)
		settle(t, s)
	}
	trainer := block.Format2.NewTrainer(epoch)
	trainer.Add(entries[:epoch.TrainTo*block.Size])
	want := block.Format2.Encode(nil, entries[64*block.Size:], trainer.Model())

	for _, when := range []string{"as sealed", "after a restart"} {
		v := s.View()
		if p, err := v.Piece(0, firstOf(64), lastOf(64), false); err != nil || !bytes.Equal(p.Data, want) {
			t.Errorf("%s, block 64 has other bytes: %v", when, err)
		}
		var got []entry.Entry
		check(t, v.Scan(0, entry.Range{First: 1, Last: v.Count(0)}, func(some []entry.Entry) { got = append(got, some...) }))
		if !slices.Equal(got, entries) {
			t.Errorf("%s, the stream has other entries", when)
		}
		if kept, cached := len(s.streams[0].models.byEpoch), len(s.storedModels.items); kept != 0 || cached != 1 {
			t.Errorf("%s, %d models can't be evicted and %d are cached", when, kept, cached)
		}
		manifest := save(t, s)
		check(t, s.Close())
		s = open(t, fs, small, manifest)
		s.storedModels.limit = 1
	}
	check(t, s.Close())
}

func TestAModelThatIsNeededNowLeavesNoOtherHalfTrained(t *testing.T) {
	s := open(t, vfs.NewMem(), small, nil)
	for id := range entry.Outpost(2) {
		s.Append(id, people.Stream(id, 63*block.Size, testStart, workload.PeakRate))
	}
	_, err := s.trainAhead()
	check(t, err)
	begun := s.training.ahead
	if begun == nil {
		t.Fatal("one turn trained a whole model")
	}
	if m, err := s.View().streams[1-begun.stream.id].model(block.EpochOf(64)); m == nil || err != nil {
		t.Fatalf("got %v, %v", m, err)
	}
	if s.training.ahead != nil || begun.model.ready.Load() == nil {
		t.Error("there were two trainers at once")
	}
}
