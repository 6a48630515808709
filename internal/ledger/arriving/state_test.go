package arriving

import (
	"testing"

	"meridian.example/meridian/internal/base/entry"
)

func TestACutLeavesTheLastChoiceThatIsKept(t *testing.T) {
	for made := range entry.Number(3 * maxChoices) {
		for kept := range made + 1 {
			var s State
			for n := entry.Number(1); n <= made; n++ {
				s.Note(1, n, &entry.Entry{Kind: entry.Choice, Memo: []string{entry.OnceFinal, entry.OnArrival}[n%2]})
			}
			s.Cut(1, kept, int(made-kept))
			if s.OnArrival(1) != (kept%2 == 1) || kept > 0 && s.EverChosen() != 2 || len(s.Choices) > maxChoices {
				t.Fatalf("%d of %d choices are kept, which leaves %+v", kept, made, s.Choices)
			}
		}
	}
}
