package spans

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
)

func TestSetsActLikeBitmaps(t *testing.T) {
	draw := func(t *rapid.T) (s Set, bitmap uint64) {
		bitmap = rapid.Uint64().Draw(t, "bitmap") &^ 1
		return ofBitmap(bitmap), bitmap
	}
	rapid.Check(t, func(t *rapid.T) {
		a, x := draw(t)
		b, y := draw(t)
		last := rapid.IntRange(0, 62).Draw(t, "last")
		read := Read(&wire.Reader{Rest: a.Append(nil)})
		for i, pair := range [][2]Set{
			{a.With(b...), ofBitmap(x | y)}, {a.Minus(b), ofBitmap(x &^ y)}, {a.Within(b), ofBitmap(x & y)},
			{a.UpTo(entry.Number(last)), ofBitmap(x & (2<<last - 1))}, {read, a}, {a.Minus(a.Coarsen(3)), nil},
		} {
			if !slices.Equal(pair[0], pair[1]) {
				t.Fatalf("operation %d gave %v, want %v", i, pair[0], pair[1])
			}
		}
		for _, r := range b {
			if a.Covers(r) != (len(Set{r}.Minus(a)) == 0) {
				t.Fatalf("%v is wrong about covering %v", a, r)
			}
			if got := a.CountIn(r); got != a.Within(Set{r}).Size() {
				t.Fatalf("%v is said to have %d of %v", a, got, r)
			}
		}
	})
}

func ofBitmap(bitmap uint64) Set {
	var ranges []entry.Range
	for n := entry.Number(63); n > 0; n-- {
		if bitmap>>n&1 == 1 {
			ranges = append(ranges, entry.Range{First: n, Last: n})
		}
	}
	return Of(ranges...)
}

func FuzzRead(f *testing.F) {
	f.Add(ofBitmap(0xf0f0).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if s := Read(&wire.Reader{Rest: data}); !slices.Equal(s, s.With()) {
			t.Fatalf("%v is not in order", s)
		}
	})
}
