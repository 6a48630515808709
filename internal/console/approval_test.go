//go:build long

package console_test

import (
	"errors"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/lab/rig"
)

func TestAnOperatorsPaymentWaitsForASecondPerson(t *testing.T) {
	t.Parallel()
	l, ctx := labtest.Start(t, lab.Options{Outposts: 1, Replicas: 1}), t.Context()
	admin := rig.Must(l.Client(network.Earth1))(t)
	defer admin.Close()
	hire := func(person string) (string, *client.Client) {
		config := rig.Must(l.ClientConfig(network.Earth1))(t)
		config.Token = rig.Must(admin.IssueToken(ctx, &api.IssueTokenRequest{Role: api.RoleOperator, Person: person}))(t).Secret
		c := rig.Must(client.New(config))(t)
		t.Cleanup(func() { c.Close() })
		return config.Token, c
	}
	secret, alice := hire("alice")
	_, bob := hire("bob")
	on := &api.SetFourEyesRequest{Required: true, Key: "on"}
	_, err := alice.SetFourEyes(ctx, on)
	asked, waits := errors.AsType[*client.Error](err)
	if !waits {
		t.Fatal(err)
	}
	rig.Must(bob.Approve(ctx, &api.DecisionRequest{Id: asked.Approval.GetId()}))(t)
	rig.Must(alice.SetFourEyes(ctx, on))(t)

	p := newPage(t)
	p.open(rig.Must(l.Leader(ctx, network.Earth1))(t).API, secret)
	p.await("#map", "you are here")
	p.submit("#pay", "from", "earth-1:1", "to", "earth-1:2", "amount", "12.50")
	p.await("#paid", "Not sent. A second operator must first")
	open := rig.Must(bob.ListApprovals(ctx, &api.ListApprovalsRequest{}))(t).Approvals
	id := open[len(open)-1].Id
	p.await("#paid", "meridian approval approve "+id)
	rig.Must(bob.Approve(ctx, &api.DecisionRequest{Id: id}))(t)
	p.submit("#pay")
	p.await("#paid", "Accepted. 12.50 from earth-1:1")
}
