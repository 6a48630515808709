package advice

import (
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/meridian/internal/base/entry"
)

// More accounts are paid with each advice, which moves the chunks' edges. Chunks are lost, and come late.
func TestCoverageIsThatOfTheLeastAdvisedAccount(t *testing.T) {
	const accounts = 1500
	rng := rand.New(rand.NewPCG(1, 0))
	var cv Coverage
	var flying []Chunk
	var paid [accounts + 1]bool
	var advised [accounts + 1]entry.Stamp
	for through := entry.Stamp(1); through < 200; through++ {
		var credits []Credit
		for n := uint32(1); n <= accounts; n++ {
			if paid[n] = paid[n] || rng.IntN(100) == 0; paid[n] {
				credits = append(credits, Credit{entry.NewAccount(2, n), entry.Total{Lo: 1}})
			}
		}
		flying = append(flying, Cut(&Header{Receiver: 2, Through: through, Counts: header.Counts}, credits)...)
		flying = slices.DeleteFunc(flying, func(c Chunk) bool {
			fate := rng.IntN(3)
			if fate == 0 {
				cv = cv.With(c, 0)
				for n := c.After + 1; n <= min(c.UpTo, accounts); n++ {
					advised[n] = max(advised[n], c.Through)
				}
			}
			return fate < 2
		})
		if got, want := cv.Through(), slices.Min(advised[1:]); got != want || len(cv) > 20 {
			t.Fatalf("%v gives %d, want %d", cv, got, want)
		}
	}
	if last := slices.Max(advised[:]); cv.Through() == 0 || !cv.Passes(last-1) || cv.Passes(last) {
		t.Errorf("%v doesn't end at %d", cv, last)
	}
}

func TestAChunkCoversOnlyTheAccountsThatHaveItsBase(t *testing.T) {
	encoded := CutSince(&Header{Receiver: 2, Through: 30, Counts: header.Counts}, 20, slices.Values([]Credit{}))[0].Encoded
	c, _, err := Read(encoded, len(header.Counts))
	if err != nil {
		t.Fatal(err)
	}
	cv := Coverage{{0, 20}, {100, 19}}
	if got := cv.With(c, 19); !slices.Equal(got, Coverage{{0, 30}, {100, 19}}) || got.Of(entry.NewAccount(2, 100)) != 30 || got.Of(entry.NewAccount(2, 101)) != 19 {
		t.Errorf("the coverage is %v", got)
	}
	if got := cv.With(c, 20); got.Through() != 30 {
		t.Errorf("with the base final, the coverage is %v", got)
	}
}
