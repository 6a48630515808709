package cli

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service"
)

func TestAResizeWaitsForAReplicaThatIsStillApplyingItsLog(t *testing.T) {
	format := uint32(resizingFormat - 2)
	ask := func(lab.Replica) *api.Status {
		format++
		return &api.Status{Outposts: []*api.OutpostStatus{{ReadsFormat: format}}}
	}
	if err := awaitResizingFormat(t.Context(), []lab.Replica{{}}, ask); err != nil || format != resizingFormat {
		t.Errorf("at format %d it gives %v", format, err)
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	format = 0
	if err := awaitResizingFormat(ended, []lab.Replica{{}}, ask); !errors.As(err, new(*exitError)) {
		t.Errorf("out of time, it gives %v", err)
	}
}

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
	z := resize{Lab: rig.Must(lab.Attach(n.Dir))(t)}
	if err := z.tell(rig.Context(t), z.Network, 0); err != nil {
		t.Error(err)
	}
}
