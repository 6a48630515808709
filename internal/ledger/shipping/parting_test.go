package shipping

import (
	"testing"

	"meridian.example/meridian/internal/ledger/part"
)

func TestALineageThatBeginsInATailSharesNoneOfIt(t *testing.T) {
	for _, before := range []*Lineage{nil, {ID: 1}} {
		s := State{Lineage: before}
		s.Diverge(50)
		if err := s.Apply(part.Env{Index: 52, InTail: true}, &Command{Begin: &Lineage{ID: 2}}); err != nil {
			t.Fatal(err)
		}
		if s.Restore(part.Env{Index: 60}); s.Shared >= 50 {
			t.Errorf("after the lineage %v, the logs are said to be the same up to %d", before, s.Shared)
		}
	}
}
