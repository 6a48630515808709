package entry

import (
	"math/rand/v2"
	"testing"
)

func TestAccountRangesAreReadStrictly(t *testing.T) {
	for text, want := range map[string]string{
		"30000-39999": "30000-39999", "7, 1-3,4 - 5": "1-5,7-7", "1-67108863": "1-67108863",
		"": "", "0-5": "", "5-3": "", "1-67108864": "", "30,000-39,999": "", "mars:1-5": "", "1-": "", "1,,2": "", "+1": "",
	} {
		if got, err := ParseAccountRanges(text); got.String() != want || (err != nil) != (want == "") {
			t.Errorf("%q gave %q and %v, want %q", text, got, err, want)
		}
	}
}

func TestAccountRangesAreSets(t *testing.T) {
	chance := rand.New(rand.NewPCG(1, 1))
	draw := func() (_ AccountRanges, bits uint64) {
		ranges := make([]AccountRange, chance.IntN(5))
		for i := range ranges {
			first, more := 1+chance.Uint32N(50), chance.Uint32N(12)
			ranges[i], bits = AccountRange{first, first + more}, bits|(2<<more-1)<<first
		}
		return RangesOf(ranges...), bits
	}
	for range 2000 {
		a, aBits := draw()
		b, bBits := draw()
		rest, bits := a.Without(b), uint64(0)
		for i := range rest.Count() {
			bits |= 1 << rest.At(i)
		}
		var read AccountRanges
		if err := read.UnmarshalText([]byte(rest.String())); err != nil || read != rest || bits != aBits&^bBits ||
			a.Overlaps(b) != (aBits&bBits != 0) || a.Includes(b) != (bBits&^aBits == 0) || a.Has(20) != (aBits>>20&1 == 1) {
			t.Fatalf("%v without %v is %v (%v)", a, b, rest, err)
		}
	}
}
