package payrun

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/sheet"
)

// Bob's sheet is Ann's without one row of her first batch, so his first batch ends with the row that begins her second.
// Each takes one of the rows that they share, and is cut off before it can give anything up.
func TestKnownIssueInterruptedLongSheetsThatDifferBlockEachOther(t *testing.T) {
	d := newDesk(t)
	var anns []string
	for i := range api.BatchPart + 1 {
		anns = append(anns, fmt.Sprintf("r%d,a:1,a:9,0.01,Part %[1]d", i))
	}
	text := strings.ReplaceAll("reference,from,to,amount,memo\n"+strings.Join(anns, "\n"), "a:", d.net.Name(0)+":")
	payments, _, err := sheet.Payments(strings.NewReader(text), "", d.net)
	var rows []*Row
	for _, p := range rig.Must(payments, err)(t) {
		rows = append(rows, &Row{Payment: p, Status: New, memo: bareMemo(p.Memo)})
	}
	first := slices.Index(rows, reservations(rows)[0][0].owner)
	bobs := slices.Delete(slices.Clone(anns), first, first+1)

	// interrupted is a desk that calls before, sends one batch of reservations, and is cut off.
	interrupted := func(before func()) *desk {
		clerk, sent := d.through(meddler{}), false
		clerk.outposts[0] = markersVia{d.outposts[0], func(ctx context.Context, r *api.PayBatchRequest) (*api.PayBatchResponse, error) {
			if !sent {
				sent = true
				before()
				rig.Must(d.outposts[0].PayBatch(ctx, r))(t)
			}
			return nil, errLost
		}}
		return clerk
	}
	interrupted(func() { interrupted(func() {}).pay("ann", anns...) }).pay("bob", bobs...)

	ann, bob := d.pay("ann", anns...), d.pay("bob", bobs...)
	const stopped = api.ReasonPossibleDuplicate
	knowntest.ExpectFailure(t, !strings.Contains(ann, stopped) || !strings.Contains(bob, stopped),
		"run again, Ann is stopped by %d rows and Bob by %d", strings.Count(ann, stopped), strings.Count(bob, stopped))
	if strings.Contains(ann+bob, "new") {
		t.Error("a run paid rows")
	}
}
