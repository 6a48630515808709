package service_test

import (
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	connectv1 "connectrpc.com/connect"
	"connectrpc.com/grpchealth"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/service"
)

type follower struct {
	service.Node
	hasMajority *atomic.Bool
}

func (f follower) Standing() raftgroup.Status {
	return raftgroup.Status{HasMajority: f.hasMajority.Load(), Role: raftgroup.RoleFollower}
}

func TestGRPCHealthFollowsTheMajorityAndNeedsNoToken(t *testing.T) {
	t.Parallel()
	var hasMajority atomic.Bool
	n := rig.Start(t, rig.Options{Node: func(t testing.TB, r *folder.Replica) service.Node {
		return follower{new(rig.Script).Node(t, r), &hasMajority}
	}})
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	c, ctx := grpchealth.NewClient(&http.Client{Transport: transport}, "http://"+n.Address(0, 0), connectv1.WithGRPC()), rig.Context(t)

	events := c.Watch(ctx, &grpchealth.CheckRequest{})
	for _, want := range []grpchealth.Status{grpchealth.StatusNotServing, grpchealth.StatusServing} {
		hasMajority.Store(want == grpchealth.StatusServing)
		for _, service := range []string{"", apiconnect.LedgerName} {
			equal(t, "checked", rig.Must(c.Check(ctx, &grpchealth.CheckRequest{Service: service}))(t).Status, want)
		}
		event := <-events
		equal(t, "watched", rig.Must(event.Response, event.Err)(t).Status, want)
	}
	_, err := c.Check(ctx, &grpchealth.CheckRequest{Service: "another"})
	equal(t, "another service", connectv1.CodeOf(err), connectv1.CodeNotFound)
	const serviceUnknown = grpchealth.Status(3)
	event := <-c.Watch(ctx, &grpchealth.CheckRequest{Service: "another"})
	equal(t, "a watch of another service", rig.Must(event.Response, event.Err)(t).Status, serviceUnknown)
}

// ailing is a follower that is cut off, or whose apply loop is stuck.
type ailing struct {
	service.Node
	stuck string
	looks *atomic.Int64
}

func (a ailing) Blocked() string { return a.stuck }

func (a ailing) Standing() raftgroup.Status {
	a.looks.Add(1)
	return raftgroup.Status{Role: raftgroup.RoleFollower, HasMajority: a.stuck != "", CutOff: a.stuck == ""}
}

func startAiling(t *testing.T, stuck string) (*rig.Network, *atomic.Int64) {
	script, looks := &rig.Script{}, new(atomic.Int64)
	script.Elect(-1)
	return rig.Start(t, rig.Options{Node: func(t testing.TB, r *folder.Replica) service.Node {
		return ailing{script.Node(t, r), stuck, looks}
	}}), looks
}

func TestAStuckReplicaIsNotReady(t *testing.T) {
	t.Parallel()
	n, _ := startAiling(t, "apply")
	request := rig.Must(http.NewRequestWithContext(rig.Context(t), http.MethodGet, "http://"+n.Address(0, 0)+"/readyz", nil))(t)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	equal(t, "status", response.StatusCode, http.StatusServiceUnavailable)
}

func TestAReplicaThatHasLongHadNoMajorityHoldsNoWrite(t *testing.T) {
	t.Parallel()
	n, looks := startAiling(t, "")
	_, err := n.Client(0, 0, once).Pay(rig.Context(t), payment("k"))
	wantReason(t, err, api.ReasonNoMajority)
	equal(t, "looks for a majority", looks.Load(), 1)
}

// unchecked is part of a majority, and waits for its vault.
type unchecked struct{ follower }

func (unchecked) CheckDisks() error { return errors.New(replica.WaitsForVault) }

func TestAReplicaThatItsVaultHoldsBackIsNotReady(t *testing.T) {
	t.Parallel()
	var hasMajority atomic.Bool
	hasMajority.Store(true)
	n := rig.Start(t, rig.Options{Node: func(t testing.TB, r *folder.Replica) service.Node {
		return unchecked{follower{new(rig.Script).Node(t, r), &hasMajority}}
	}})
	request := rig.Must(http.NewRequestWithContext(rig.Context(t), http.MethodGet, "http://"+n.Address(0, 0)+"/readyz", nil))(t)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	equal(t, "the status", response.StatusCode, http.StatusServiceUnavailable)
	equal(t, "the reason", string(rig.Must(io.ReadAll(response.Body))(t)), "not ready: "+replica.WaitsForVault+"\n")
	equal(t, "what keeps a restore from going ahead", response.Header.Get(service.InMajorityHeader), "true")
}
