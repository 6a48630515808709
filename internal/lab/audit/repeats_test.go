package audit

import (
	"bytes"
	"maps"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
)

func TestFindRepeats(t *testing.T) {
	const home entry.Outpost = 1
	a, b := entry.NewAccount(home, 1), entry.NewAccount(home, 2)
	rent, fee := entry.Entry{From: a, To: b, Amount: 7, Memo: "Rent"}, entry.Entry{From: a, To: b, Amount: 7}
	freeze := entry.Entry{Kind: entry.Freeze, From: a}
	var packed []byte
	for i, e := range []entry.Entry{
		fee, // has its key
		rent, rent, {Kind: entry.Open, To: a, Memo: "Bakery"}, freeze,
		fee, rent, {Kind: entry.Open, To: b, Memo: "Bakery"}, freeze, {From: a, To: b, Amount: 8, Memo: "Rent"},
	} {
		e.Stamp, e.AcceptedAt = entry.Stamp(i), entry.Time(i)
		packed = rent.AppendCanonical(e.AppendCanonical(packed, home), home+1)
	}
	each := func(visit func(entry.Number, []byte)) error {
		return eachRequest(bytes.NewReader(packed), home, 1, visit)
	}
	for _, passes := range []uint64{1, 3} {
		got := map[entry.Number]entry.Number{}
		err := findRepeats(each, entry.Range{First: 2, Last: 5}, passes, func(repeat, original entry.Number) { got[repeat] += original })
		if err != nil || !maps.Equal(got, map[entry.Number]entry.Number{7: 3, 8: 4}) {
			t.Errorf("%d passes found %v, %v", passes, got, err)
		}
	}
}

func TestRemadeEntriesAreNotCountedAsLost(t *testing.T) {
	got := newRestore("mars", &api.Restoration{Backup: 3, Recovered: 3, Issued: 4203, Remade: 600, LostAtLeast: 3600})
	if got.LostAtLeast != 3600 || got.Remade != 600 {
		t.Errorf("got %+v", got)
	}
}
