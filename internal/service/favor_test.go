package service_test

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service"
)

func TestALongFavorNeedsConsentButNoOtherOutpost(t *testing.T) {
	t.Parallel()
	n := rig.Start(t, rig.Options{Outposts: 2, Replicas: 1, Node: func(t testing.TB, r *folder.Replica) service.Node {
		if r.Home != 0 {
			return nil
		}
		return rig.Real(t, r)
	}})
	c, ctx := n.Client(0, 0, client.Config{}), rig.Context(t)
	rig.Must(c.ListConjunctions(ctx, &api.ListConjunctionsRequest{}))(t) // waits for a leader
	request := &api.LoadContactsRequest{
		File:  []byte("from,to,start,end,rate,delay\nearth-2,earth-1,0,28800,,\nearth-2,earth-1,400000,500000,,\n"),
		Favor: &api.Favor{Outpost: "earth-1"}, LongestPromise: durationpb.New(240 * time.Hour),
	}
	rig.Must(c.PreviewContacts(ctx, request))(t)
	rig.Must(c.LoadContacts(ctx, request))(t)
	request.LongestPromise = nil
	if _, err := c.LoadContacts(ctx, request); client.Reason(err) != api.ReasonMalformed || !strings.Contains(err.Error(), "--longest-promise") {
		t.Errorf("with no consent it got %v", err)
	}
}
