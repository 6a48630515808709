package service_test

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/lab/rig"
)

func TestAnAttemptThatArrivesLateChangesNothing(t *testing.T) {
	t.Parallel()
	n, ctx := rig.Start(t, rig.Options{Outposts: 2, Replicas: 1, Node: onlyFirst(1)}), rig.Context(t)
	var sent *api.SetLeadRequest
	c := n.Client(0, 0, client.Config{OnAttempt: func(a client.Attempt) {
		if r, ok := a.Request.(*api.SetLeadRequest); ok && sent == nil {
			sent = proto.CloneOf(r)
		}
	}})
	rig.Must(c.SetLead(ctx, &api.SetLeadRequest{Lead: durationpb.New(20 * time.Minute)}))(t)
	rig.Must(c.SetLead(ctx, &api.SetLeadRequest{Lead: durationpb.New(20 * time.Second)}))(t)
	rig.Must(c.SetLead(ctx, sent))(t)
	equal(t, "the lead", rig.Must(c.GetStatus(ctx, &api.GetStatusRequest{}))(t).Outposts[0].Lead.AsDuration(), 20*time.Second)

	for key, reason := range map[string]string{sent.Key: api.ReasonKeyReused, "\n": "invalid_key"} {
		_, err := c.SetLead(ctx, &api.SetLeadRequest{Key: key, Lead: durationpb.New(0)})
		if problem, ok := errors.AsType[*client.Error](err); !ok || problem.Reason != reason {
			t.Errorf("the key %q got %v, want %s", key, err, reason)
		}
	}
}
