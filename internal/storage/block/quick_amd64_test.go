//go:build !purego

package block

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/workload"
	"meridian.example/meridian/internal/storage/block/entropy"
)

// Replicas on different processors must agree on every block, and also on every damaged one (R13).
func TestAssemblyAndGoAgree(t *testing.T) {
	if !entropy.Quick {
		t.Skip("this processor runs only the loops in Go")
	}
	defer func() { entropy.Quick = true }()
	m := train(source(workload.Reference, 0), 1)
	var blocks [][]byte
	for _, v := range workload.Variants {
		for _, n := range []int{1, 127, 130, 1001, Size} {
			entries := source(v, 0).Append(nil, n)
			blocks = append(blocks, Format1.Encode(nil, entries, nil), NewestFormat.Encode(nil, entries, m))
		}
	}
	type outcome struct {
		failed  bool
		unknown string
		index   int
	}
	rapid.Check(t, func(t *rapid.T) {
		data := bytes.Clone(rapid.SampledFrom(blocks).Draw(t, "block"))
		if rapid.Bool().Draw(t, "other entries") {
			data = NewestFormat.Encode(nil, anyEntries(t), nil)
		}
		switch at := rapid.IntRange(0, len(data)-1).Draw(t, "at"); rapid.IntRange(0, 2).Draw(t, "damage") {
		case 1:
			data[at] ^= rapid.Byte().Draw(t, "bits")
		case 2:
			data = data[:at]
		}
		var packed [2]entry.Packed
		var got [2]outcome
		for i := range got {
			var err error
			entropy.Quick = i == 0
			packed[i], _, err = DecodePacked(nil, 0, data, m)
			got[i].failed = err != nil
			got[i].index, got[i].unknown = FirstUnknown(data, entry.Payment, 0)
		}
		if got[0] != got[1] || !bytes.Equal(packed[0], packed[1]) {
			t.Fatalf("assembly gives %+v and %d bytes, and Go %+v and %d", got[0], len(packed[0]), got[1], len(packed[1]))
		}
	})
}
