package query_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

// A cursor from an outpost whose clock is ahead has a reach beyond this one's, like those that the fifth release makes at a leaver.
func TestACursorThatIsAheadStaysReadableByTheFifthRelease(t *testing.T) {
	all, shop := NewOutposts(t), Account(Mars, 1)
	for _, o := range all {
		o.Founded, o.Writes = ledger.Format5, ledger.Format5
		o.Crash()
	}
	earth, ceres := all[Earth], all[Ceres]
	Converge(all)
	wage := payDated(earth, shop, time.Hour)
	Converge(all)
	f := newTill(earth, ledger.Bound{Position: 1})
	earth.Tick(2 * time.Hour)
	f.read(shop, 10, 100)
	Want(t, "how often the wage came", f.final[wage], 1)
	for range 3 {
		page, err := ceres.Feed(shop, f.cursor, 100)
		Must(t, err)
		Want(t, "the cursor's first part", string(page.Next[:1]), "d")
		Want(t, "the entries that came again", len(page.Rows), 0)
		f.cursor = page.Next
		ceres.Tick(90 * time.Minute)
	}
}
