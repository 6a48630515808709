package service_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/service"
)

// slowNode has a majority, and outlasts every deadline. Its errors are then the real node's.
type slowNode struct{ service.Node }

func (slowNode) Standing() raftgroup.Status { return raftgroup.Status{HasMajority: true} }

func (slowNode) Submit(ctx context.Context, _ *ledger.Batch) (ledger.Receipt, error) {
	<-ctx.Done()
	return ledger.Receipt{}, errors.Join(replica.ErrUnknown, ctx.Err())
}

func (slowNode) Read(ctx context.Context) (*ledger.Ledger, error) {
	<-ctx.Done()
	return nil, errors.Join(replica.ErrUnavailable, ctx.Err())
}

func TestAnExpiredDeadlineIsNotBlamedOnTheLeader(t *testing.T) {
	t.Parallel()
	script := &rig.Script{}
	n := rig.Start(t, rig.Options{Node: func(t testing.TB, r *folder.Replica) service.Node { return slowNode{script.Node(t, r)} }})
	for method, body := range map[string]string{
		"Pay":        `{"key":"k","from":"earth-1:1","to":"earth-1:2","amount_minor":1}`,
		"GetBalance": `{"account":"earth-1:1"}`,
	} {
		for slot := range network.Slot(2) { // the leader, and a follower
			_, text := callJSON(t, n, slot, method, body, "Connect-Timeout-Ms", "50")
			if !strings.Contains(text, "unknown: ") || !strings.Contains(text, "deadline") || strings.Contains(text, "leader") {
				t.Errorf("%s at slot %d: %s", method, slot, text)
			}
		}
	}
}

// impatientNode checks that each payment's caller has said how long it waits.
type impatientNode struct {
	service.Node
	t testing.TB
}

// shortWait is less than a follower waits for the leader by itself.
const shortWait = 9 * time.Second

func (n impatientNode) Submit(ctx context.Context, b *ledger.Batch) (ledger.Receipt, error) {
	if got, given := service.Patience(ctx); !given || got > shortWait {
		n.t.Errorf("the leader takes its caller to wait %v", got)
	}
	return n.Node.Submit(ctx, b)
}

func TestTheLeaderLearnsHowLongTheGoClientWaits(t *testing.T) {
	t.Parallel()
	script := new(rig.Script)
	n := rig.Start(t, rig.Options{Node: func(t testing.TB, r *folder.Replica) service.Node { return impatientNode{script.Node(t, r), t} }})
	for slot, where := range network.Slotted([]string{"the leader", "a follower"}) {
		eventually(t, "a payment at "+where, func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), shortWait)
			defer cancel()
			_, err := n.Client(0, slot, once).Pay(ctx, payment("k"))
			return err == nil
		})
	}
}

func TestAQuietStreamSendsNothingBeforeItsDeadline(t *testing.T) {
	t.Parallel()
	const query = `{"account":"earth-1:3"}`
	n := rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real})
	var pages int
	eventually(t, "a first page", func() bool {
		body := strings.NewReader(string([]byte{0, 0, 0, 0, byte(len(query))}) + query)
		r := rig.Must(http.NewRequestWithContext(rig.Context(t), http.MethodPost, "http://"+n.Address(0, 0)+apiconnect.LedgerFollowAccountProcedure, body))(t)
		r.Header = http.Header{"Authorization": {"Bearer " + n.Mint(token.Claims{Role: token.Gateway})}, "Content-Type": {"application/connect+json"}, "Connect-Timeout-Ms": {"300"}}
		response, err := http.DefaultClient.Do(r)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		pages = strings.Count(string(rig.Must(io.ReadAll(response.Body))(t)), `"cursor"`)
		return pages > 0
	})
	if pages > 2 { // the deadline itself may bring one
		t.Errorf("%d empty pages were sent", pages)
	}
}
