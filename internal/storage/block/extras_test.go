package block

import (
	"bytes"
	"slices"
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/workload"
)

// goldenExtras has every combination of extra fields, among entries that have none.
func goldenExtras(n int) []entry.Entry {
	entries := goldenEntries(n, 500)
	for i := range entries {
		x := entry.Extra{More: i&1 != 0, InDoubt: i&2 != 0}
		if i&4 != 0 {
			x.Release = entries[i].AcceptedAt - entries[i].AcceptedAt%1e8 + 864e11
		}
		if i&8 != 0 {
			x.Other = entry.ID{Stream: entry.Outpost(i / 50 % 3), Number: entry.Number(1 + i*i%977), Incarnation: entry.Incarnation(i / 100 * 0x7f3a9c01)}
		}
		entries[i].Memo, entries[i].Extras = entries[i].Memo[:min(len(entries[i].Memo), 1)], x.Pack()
	}
	return entries
}

func TestGoldenExtras(t *testing.T) {
	entries := goldenExtras(300)
	data := Format2.Encode(nil, entries, nil)
	stored := Format2.golden(t, "extras.bin", data)
	if got, err := Decode(nil, stored, nil); err != nil || !slices.Equal(got, entries) || !bytes.Equal(data, stored) {
		t.Errorf("extra fields are now coded differently: %v", err)
	}
	roundTrip(t, goldenExtras(Size), trainOn(entries))
}

func TestTheMarksOfABatchOrOfDoubtCostNextToNothing(t *testing.T) {
	entries := source(workload.Reference, 0).Append(nil, Size)
	bare := len(roundTrip(t, entries, nil))
	for i := range entries {
		entries[i].Extras = entry.Extra{More: i%1000 != 999, InDoubt: i > 1500}.Pack()
	}
	if marked := len(roundTrip(t, entries, nil)); marked > bare+Size/6 {
		t.Errorf("the marks take a block from %d bytes to %d", bare, marked)
	}
}

func TestUnknownExtraFieldsAreFound(t *testing.T) {
	data := Format2.Encode(nil, goldenExtras(20), nil)
	for known, want := range map[entry.ExtraFlags]int{0: 1, entry.FlagMore | entry.FlagInDoubt: 4, entry.AllExtraFlags: 0} {
		if i, what := FirstUnknown(data, entry.Cover, known); i != want || (what == "") != (want == 0) {
			t.Errorf("knowing %02x finds %q at %d, want it at %d", known, what, i, want)
		}
	}
}

// A bank's stream has the mark on nearly every entry.
func TestMarksAloneComeBackInEveryForm(t *testing.T) {
	for _, every := range []int{1, 2, 7} {
		entries := make([]entry.Entry, Size)
		for i := range entries {
			entries[i] = entry.Entry{Stamp: entry.Stamp(i + 1), From: 1, To: entry.Account(2 + i%5), Amount: 5, Memo: []string{"", "", "a 1"}[i%3]}
		}
		plain := len(Encode(nil, entries, nil))
		for i := 0; i < Size; i += every {
			entries[i].Extras = entry.Extra{Detailed: true}.Pack()
		}
		data := Encode(nil, entries, nil)
		if most := map[int]int{1: 8, 2: Size/8 + 24, 7: Size / 12}[every]; len(data)-plain > most {
			t.Errorf("a mark on every %d takes %d bytes", every, len(data)-plain)
		}
		back, err := Decode(nil, data, nil)
		packed, _, packErr := DecodePacked(nil, 3, data, nil)
		if err != nil || packErr != nil || !slices.Equal(back, entries) || !slices.Equal(packed, entry.Packed{}.Append(3, entries)) || !slices.Equal(packed.Unpack(nil), entries) {
			t.Errorf("a mark on every %d came back otherwise: %v, %v", every, err, packErr)
		}
	}
}
