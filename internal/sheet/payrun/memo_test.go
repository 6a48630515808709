package payrun

import (
	"math/bits"
	"slices"
	"testing"

	"meridian.example/meridian/internal/base/longtest"
)

func TestOfTwoRunsWhoseMemosDifferInSpacesAndZerosOnePays(t *testing.T) {
	got := newDesk(t).race(map[string][]string{"ann": {"r,a:1,a:9,1.00,2027 03 bonus 1 000"}, "bob": {"r,a:1,a:9,1.00,2027 3 bonus 1000"}})
	if !slices.Equal(got, []string{"new", "possible_duplicate"}) {
		t.Errorf("the runs gave %q", got)
	}
}

func TestAllMemosThatAreTheSameShareAReservation(t *testing.T) {
	longtest.Slow(t)
	const longest = 7
	memos, alike := []string{""}, map[string][]string{}
	for i := 0; i < len(memos); i++ {
		memo := memos[i]
		if bare := bareMemo(memo); len(bare) <= 3 {
			alike[bare] = append(alike[bare], memo)
		}
		if len(memo) < longest {
			memos = append(memos, memo+"0", memo+"1", memo+" ", memo+"a")
		}
	}
	for _, group := range alike {
		patterns := make([]uint32, len(group))
		for i, a := range group {
			patterns[i] = zeroPatterns(a)
			for j, b := range group[:i+1] {
				if patterns[i]&patterns[j] == 0 && sameMemo(a, b) {
					t.Fatalf("%q and %q share none", a, b)
				}
			}
		}
	}
}

func TestOrdinaryMemosHaveOneReservationOfTheirOwn(t *testing.T) {
	for _, memos := range [][]string{
		{"Invoice 11", "Invoice 101", "Invoice 110", "Invoice 1001", "Invoice 1010", "Invoice 1100"},
		{"Day", "Day 0"}, {"2027-01-10", "2027-10-01", "2027-10-10", "2027-01-01"}, {"INV-0000042", "INV-0000420", "INV-0000402"},
	} {
		var all uint32
		for _, memo := range memos {
			all |= zeroPatterns(memo)
			if n := bits.OnesCount32(zeroPatterns(memo)); n != 1 {
				t.Errorf("%q has %d", memo, n)
			}
		}
		if bits.OnesCount32(all) != len(memos) {
			t.Errorf("some of %q share one", memos)
		}
	}
}
