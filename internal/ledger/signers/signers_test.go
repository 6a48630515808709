package signers

import (
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/keyring"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/part"
)

func someRecord(t *rapid.T) Record {
	small := rapid.IntRange(1, 4)
	r := Record{Outpost: entry.Outpost(small.Draw(t, "outpost") % 2), Card: keyring.Card{Generation: keyring.Generation(small.Draw(t, "generation"))}}
	r.Card.Oldest = keyring.Generation(rapid.IntRange(0, int(r.Card.Generation)).Draw(t, "oldest"))
	if rapid.Bool().Draw(t, "warranted") {
		r.Warrant.Key[0] = byte(r.Card.Generation)
	}
	for range rapid.IntRange(0, 2).Draw(t, "streams") {
		r.Before = Reach{entry.Time(small.Draw(t, "reading")), entry.Position(small.Draw(t, "position")), append(r.Before.Entries, entry.Number(small.Draw(t, "count")))}
	}
	return r
}

// Outposts would otherwise pass records to each other for ever.
func TestRecordsInAnyOrderMakeOneList(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		records := List(rapid.SliceOfN(rapid.Custom(someRecord), 1, 12).Draw(t, "records"))
		var first, second State
		_ = first.Apply(part.Env{}, &records)
		for _, r := range rapid.Permutation(records).Draw(t, "order") {
			reader := wire.Reader{Rest: News{7, &r}.Append(nil)}
			news := ReadNews(&reader)
			if reader.Err() != nil || news.Sum != 7 {
				t.Fatalf("read %+v: %v", news, reader.Err())
			}
			second.JSON()
			_ = second.Apply(part.Env{}, &List{*news.Record})
		}
		a, _ := first.JSON()
		if b, _ := second.JSON(); string(a) != string(b) || !reflect.DeepEqual(first.List, second.List) || first.List.Sum() != second.List.Sum() {
			t.Fatalf("%s\n%s", a, b)
		}
		for _, r := range records {
			if _, changed := first.List.With(r); changed {
				t.Fatalf("%+v is new a second time", r)
			}
			if first.List.Of(r.Outpost)[0].Card.Generation < r.Card.Oldest {
				t.Fatalf("a key that %+v ends is listed", r)
			}
		}
	})
}
