package payrun

import (
	"context"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service"
)

// cancelsOneKey logs a cancellation as the fifth release did, without the second key that stands for a sheet's row.
type cancelsOneKey struct{ service.Node }

func (n cancelsOneKey) Submit(ctx context.Context, b *ledger.Batch) (ledger.Receipt, error) {
	old := *b
	old.Requests = slices.DeleteFunc(slices.Clone(b.Requests), func(r ledger.Request) bool {
		return r.Kind == request.Cancel && strings.HasPrefix(r.Key, "cancelled row ")
	})
	return n.Node.Submit(ctx, &old)
}

func TestKnownIssueTheFifthReleaseKeptNoCancellationOfARefusedRow(t *testing.T) {
	t.Parallel()
	n := rig.Start(t, rig.Options{Outposts: 2, Node: func(t testing.TB, r *folder.Replica) service.Node { return cancelsOneKey{rig.Real(t, r)} }})
	d := &desk{t: t, net: n.Network, outposts: map[entry.Outpost]Outpost{0: n.Client(0, 0, client.Config{})}}
	const row = "r,a:1,a:9,1.00,Salary"
	d.freeze(true)
	d.expect(api.ReasonFrozen, "one", row)
	d.freeze(false)
	d.expectCancel("cancelled", d.keyOf("r", 0))
	d.retry = true
	knowntest.ExpectFailure(t, d.pay("one", row) != "new", "the cancelled row is paid")
}
