package service_test

import (
	"net/http"
	"sync/atomic"
	"testing"

	connectv1 "connectrpc.com/connect"
	"connectrpc.com/grpchealth"

	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service"
)

type follower struct {
	service.Node
	hasMajority *atomic.Bool
}

func (f follower) Status() replica.Status {
	return replica.Status{HasMajority: f.hasMajority.Load(), Self: replica.MemberStatus{Role: "follower"}}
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
}
