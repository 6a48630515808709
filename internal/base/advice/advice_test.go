package advice

import (
	"math"
	"reflect"
	"slices"
	"testing"

	"meridian.example/meridian/internal/base/entry"
)

var header = &Header{Author: 0, Receiver: 2, LastClosing: 7, Through: 1 << 60, Counts: []entry.Number{400_000_000, 5, 0}}

func TestEachChunkReadsBackAlone(t *testing.T) {
	var credits []Credit
	for n := uint32(1); n < 2000; n += 1 + n%7/6*n%50 {
		credits = append(credits, Credit{entry.NewAccount(2, n), entry.Total{Hi: uint64(n % 11 / 9), Lo: uint64(n) << (n % 54)}})
	}
	credits = append(credits, Credit{entry.NewAccount(2, entry.MaxAccountNumber), entry.Total{Hi: math.MaxUint64, Lo: math.MaxUint64}})
	var all []Credit
	for _, c := range Cut(header, credits) {
		got, part, err := Read(c.Encoded, 3)
		if err != nil || !reflect.DeepEqual(got, c) {
			t.Fatalf("chunk %d reads as %+v, %v", c.Index, got.Header, err)
		}
		all = append(all, part...)
	}
	if !slices.Equal(all, credits) {
		t.Errorf("%d credits read back as %d that differ", len(credits), len(all))
	}
}

func FuzzRead(f *testing.F) {
	f.Add(Cut(header, []Credit{{entry.NewAccount(2, 3), entry.Total{Lo: 9}}, {entry.NewAccount(2, 4), entry.Total{Hi: 1}}})[0].Encoded)
	f.Fuzz(func(t *testing.T, data []byte) {
		c, credits, err := Read(data, 3)
		for i, credit := range credits {
			if a := credit.Account; err == nil && (a.None() || a.Home() != c.Receiver || i > 0 && a <= credits[i-1].Account) {
				t.Fatalf("credit %d is for account %d", i, a)
			}
		}
	})
}
