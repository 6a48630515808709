package positions_test

import (
	"testing"
	"time"

	. "meridian.example/meridian/internal/ledger/ledgertest"
)

func TestABacklogIsSummedAtASetPace(t *testing.T) {
	all := NewFoundedOutposts(t)
	earth, mars := all[Earth], all[Mars]
	Converge(all)
	mars.Charter("1-2")
	Converge(all)
	files := func() int {
		names, _ := mars.FS.List("/ledger/positions")
		return len(names)
	}
	const spans = 50
	for range spans * 20 {
		earth.Pay(Account(Earth, 1), Account(Earth, 2), 1)
	}
	before, steps := files(), len(mars.Log)
	Converge(all)
	if made, steps := files()-before, len(mars.Log)-steps; made > steps {
		t.Fatalf("%d spans were summed in %d steps", made, steps)
	}
	for range spans {
		mars.Tick(time.Second)
	}
	Want(t, "whether all have been summed since", files() >= before+spans, true)
}
