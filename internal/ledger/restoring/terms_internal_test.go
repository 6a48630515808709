package restoring

import (
	"testing"

	"meridian.example/meridian/internal/base/entry"
)

func TestACaptureNamesItsHoldWhenCoversMoveBoth(t *testing.T) {
	id := func(n entry.Number) entry.ID { return entry.ID{Stream: 1, Number: n, Incarnation: 7} }
	kept := entry.ID{Stream: 1, Number: 10}
	entries := []entry.Entry{
		{Stamp: 1, Kind: entry.Cover}, {Stamp: 2, Kind: entry.Hold}, {Stamp: 3, Kind: entry.Cover},
		{Stamp: 4, Extras: entry.Extra{Other: id(11)}.Pack()}, {Stamp: 5, Extras: entry.Extra{Other: id(12)}.Pack()}, {Stamp: 6, Extras: entry.Extra{Other: kept}.Pack()},
	}
	relinkAround(entries, []entry.Entry{entries[0], entries[2]}, id(11))
	for i, want := range []entry.ID{id(12), id(14), kept} {
		if got := entries[3+i].Extras.Fields().Other; got != want {
			t.Errorf("entry %d names %v, want %v", 14+i, got, want)
		}
	}
}
