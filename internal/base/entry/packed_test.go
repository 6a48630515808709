package entry

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestPackedIsCanonicalAndUnpacks(t *testing.T) {
	anyEntry := rapid.Custom(func(t *rapid.T) Entry {
		e := Entry{
			Stamp: Stamp(rapid.Int64().Draw(t, "stamp")), AcceptedAt: Time(rapid.Int64().Draw(t, "accepted")), Amount: Amount(rapid.Int64().Draw(t, "amount")),
			From: Account(rapid.Uint32().Draw(t, "from")), To: Account(rapid.Uint32().Draw(t, "to")), Kind: Kind(rapid.ByteMax(Extended-1).Draw(t, "kind")),
			Extras: rapid.OneOf(rapid.Just(Extra{}), rapid.Make[Extra]()).Draw(t, "extra").Pack(),
		}
		e.Memo = string(bytes.Repeat([]byte{byte(e.Amount)}, rapid.SampledFrom([]int{0, 0, 1, 28, 29, MaxMemoBytes}).Draw(t, "memo")))
		return e
	})
	rapid.Check(t, func(t *rapid.T) {
		entries := rapid.SliceOfN(anyEntry, 0, 60).Draw(t, "entries")
		n := rapid.IntRange(0, len(entries)).Draw(t, "cut")
		var want []byte
		for i := range entries {
			want = entries[i].AppendCanonical(want, 7)
		}
		p := Packed{}.Append(7, entries[:n]).Append(7, entries[n:])
		first, rest := p.Cut(n)
		if !bytes.Equal(p, want) || !slices.Equal(first.Unpack(nil), entries[:n]) || !slices.Equal(rest.Unpack(nil), entries[n:]) {
			t.Fatalf("packed as %x, want %x", p, want)
		}
		for h := range p.Headers() {
			if h.Stamp() != entries[0].Stamp || h.Stream() != 7 || h.Kind() != entries[0].Kind {
				t.Fatalf("%v has the header %x", entries[0], *h)
			}
			entries = entries[1:]
		}
		if len(entries) > 0 {
			t.Fatalf("%d headers are missing", len(entries))
		}
	})
}
