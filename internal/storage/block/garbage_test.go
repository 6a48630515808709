package block

import (
	"math/rand/v2"
	"runtime"
	"testing"

	"meridian.example/meridian/internal/base/entry"
)

// A collection empties the pools of scratch space, so under a flood most blocks are coded with new scratch.
func TestABlockOfLongMemosLeavesFewCopiesOfThem(t *testing.T) {
	entries, text, random := make([]entry.Entry, Size), 0, rand.New(rand.NewPCG(1, 1))
	for i := range entries {
		var runes [entry.MaxMemoRunes]rune
		for j := range runes {
			runes[j] = '一' + random.Int32N(3000)
		}
		entries[i] = entry.Entry{Stamp: entry.Stamp(i + 1), From: 1, To: 2, Amount: 1, Memo: string(runes[:])}
		text += len(entries[i].Memo)
	}
	runtime.GC()
	runtime.GC()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := Decode(nil, NewestFormat.Encode(nil, entries, nil), nil)
	runtime.ReadMemStats(&after)
	// It takes 10, or 14 under the race detector. Buffers that grow by appending take 20.
	if copies := float64(after.TotalAlloc-before.TotalAlloc) / float64(text); err != nil || copies > 16 {
		t.Errorf("coding and decoding it allocated %.1f times its text, with the error %v", copies, err)
	}
}
