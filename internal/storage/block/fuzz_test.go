package block

import (
	"bytes"
	"slices"
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/workload"
)

func FuzzDecode(f *testing.F) {
	habitual := goldenHabits(3 * Size)
	m := trainOn(habitual[:2*Size])
	seeds := [][]entry.Entry{habitual[2*Size:], goldenExtras(200)}
	for _, v := range workload.Variants {
		seeds = append(seeds, source(v, 0).Append(nil, 200))
	}
	for _, entries := range seeds {
		for _, n := range []int{1, 20, 200} {
			for _, m := range []*Model{nil, m} {
				f.Add(Format1.Encode(nil, entries[:n], m))
				f.Add(Format2.Encode(nil, entries[:n], m))
				f.Add(byHabits(f, nil, entries[:n], m))
			}
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		entries, err := Decode(nil, data, m)
		i, what := FirstUnknown(data, entry.Payment, entry.AllExtraFlags)
		for _, a := range []entry.Account{habitual[2*Size].From, habitual[2*Size+3].To} {
			if got, err2 := Mentions(data, m, a); err == nil && (err2 != nil || !slices.Equal(got, MentionsAmong(entries, a))) {
				t.Fatalf("account %d has the mentions %+v: %v", a, got, err2)
			}
		}
		if err != nil {
			if len(entries) > 0 {
				t.Fatalf("%d entries came with %v", len(entries), err)
			}
			return
		}
		if want := slices.IndexFunc(entries, func(e entry.Entry) bool { return e.Kind > entry.Payment }); (what != "") != (want >= 0) || i != max(want, 0) {
			t.Fatalf("the kinds alone give %d, %q, want the index %d", i, what, want)
		}
		roundTrip(t, entries, m)
	})
}

// FuzzHabitWays changes symbols after they are decoded. A changed byte of a block garbles every
// column after it, so FuzzDecode seldom gets a wrong way past the entropy coder.
func FuzzHabitWays(f *testing.F) {
	entries := goldenHabits(2*Size + 300)
	m := trainOn(entries[:2*Size])
	entries = entries[2*Size:]
	f.Add([]byte{0, 0, 2, 32, 0, 2}, true)      // the first pair has the payee before it, and its amount is a price
	f.Add([]byte{61, 0, 11, 64, 3, 255}, false) // the first memo is an edit, and an edit has no meaning
	f.Fuzz(func(t *testing.T, changes []byte, withModel bool) {
		m := m
		if !withModel {
			m = noModel
		}
		e := encoders.Get().(*encoder)
		h := &e.habits
		defer encoders.Put(e)
		defer h.Release()
		m.prepare()
		h.Encode(entries, &m.Model)
		for ; len(changes) >= 3; changes = changes[3:] {
			col := &h.Columns[int(changes[0])%len(h.Columns)]
			if at := int(changes[1]); at < len(col.Symbols) {
				col.Symbols[at] = changes[2]
			} else {
				col.Symbols = append(col.Symbols, changes[2])
			}
		}
		e.format = Format2
		if got, err := Decode(nil, e.encode(nil, entries, m, h), m); err == nil {
			roundTrip(t, got, m)
		}
	})
}

func FuzzUnmarshalModel(f *testing.F) {
	entries := goldenHabits(300)
	f.Add(Format1.trainOn(entries).stored())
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
