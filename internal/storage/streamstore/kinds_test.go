package streamstore

import (
	"slices"
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
)

func TestScanKindsDecodesOnlyTheBlocksThatHaveThem(t *testing.T) {
	want, kinds := []entry.Number{1, firstOf(2), lastOf(2), firstOf(4)}, []entry.Kind{entry.Rename}
	stream := streamOf(4*block.Size+2, func(i int) (entry.Kind, string) {
		if slices.Contains(want, entry.Number(i+1)) {
			return entry.Rename, "Ada"
		}
		return entry.Kind(i % 3), ""
	})
	s := openReading(t, true)
	scan := func(id entry.Outpost) (found []entry.Number) {
		check(t, s.View().ScanKinds(id, kinds, func(n entry.Number, _ *entry.Entry) error { found = append(found, n); return nil }))
		return found
	}
	offer(t, s, append(stream.blocks, stream.plain(firstOf(4), stream.count()))...)
	unsealed := scan(1)
	if settle(t, s); !slices.Equal(unsealed, want) || !slices.Equal(scan(1), want) || scan(0) != nil {
		t.Errorf("it found %v, and %v once they were sealed, want %v", unsealed, scan(1), want)
	}
	if blocks, err := s.View().streams[1].blocksWith(kinds); err != nil || !slices.Equal(blocks, []uint64{0, 2, 4}) {
		t.Errorf("it decodes the blocks %v: %v", blocks, err)
	}
}
