package block

import (
	"bytes"
	"slices"
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/workload"
)

func FuzzDecode(f *testing.F) {
	m := train(source(workload.Reference, 0), 1)
	for _, v := range workload.Variants {
		for _, n := range []int{1, 20, 200} {
			entries := source(v, 0).Append(nil, n)
			f.Add(NewestFormat.Encode(nil, entries, nil))
			f.Add(NewestFormat.Encode(nil, entries, m))
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		entries, err := Decode(nil, data, m)
		i, kind, found := FirstKindAbove(data, entry.Payment)
		if err != nil {
			if len(entries) > 0 {
				t.Fatalf("%d entries came with %v", len(entries), err)
			}
			return
		}
		if want := slices.IndexFunc(entries, func(e entry.Entry) bool { return e.Kind > entry.Payment }); found != (want >= 0) || found && (i != want || kind != entries[i].Kind) {
			t.Fatalf("the kinds alone give %d, %d, %v, want the index %d", i, kind, found, want)
		}
		roundTrip(t, entries, m)
	})
}

func FuzzUnmarshalModel(f *testing.F) {
	entries := goldenEntries(300, 20)
	f.Add(trainOn(entries).stored())
	f.Add(NewestFormat.NewTrainer(Epoch{}).Model().stored())
	f.Fuzz(func(t *testing.T, data []byte) {
		if m, err := UnmarshalModel(data); err == nil {
			roundTrip(t, entries, m)
		}
	})
}

func FuzzReadPiece(f *testing.F) {
	f.Add(Piece{Stream: 3, First: 5000, Count: 2, Data: []byte("data")}.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		p, _, err := ReadPiece(data)
		if err != nil {
			return
		}
		again, rest, err := ReadPiece(p.Append(nil))
		if err != nil || len(rest) > 0 || !bytes.Equal(again.Append(nil), p.Append(nil)) || Of(p.First) != Of(p.Last()) {
			t.Fatalf("%+v came back as %+v: %v", p, again, err)
		}
	})
}
