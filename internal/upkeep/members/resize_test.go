package members

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service"
	"meridian.example/meridian/internal/upkeep/admin"
)

// doubter is a scripted replica that answers its first two calls with no_majority.
type doubter struct {
	service.Node
	ledger *ledger.Ledger
	calls  atomic.Int32
}

func (d *doubter) Inspect(context.Context) (*ledger.Ledger, error) { return d.ledger, nil }

func (d *doubter) TokenDisputed(time.Time) bool { return d.calls.Add(1) <= 2 }

func TestAResizeWaitsForAReplicaThatHasNoMajorityForAMoment(t *testing.T) {
	script := new(rig.Script)
	n := rig.Start(t, rig.Options{TLS: true, Node: func(t testing.TB, r *folder.Replica) service.Node {
		return &doubter{Node: script.Node(t, r), ledger: ledgertest.NewOutpost(t, r.Home).Ledger}
	}})
	z := resize{Outpost: &admin.Outpost{Folder: &admin.Folder{Lab: rig.Must(lab.Attach(n.Dir))(t)}}}
	if err := z.tell(rig.Context(t), z.Network, 0); err != nil {
		t.Error(err)
	}
}
