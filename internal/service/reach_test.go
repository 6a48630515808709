package service_test

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/service"
)

func TestALeaderWhoseAPICannotBeReachedHandsOver(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	n := rig.Start(t, rig.Options{Node: rig.Real})
	leads := func(r *api.ReplicaStatus) bool { return r.Role == "leader" }
	first := awaitStatus(t, n.Client(0, 0, client.Config{}), func(s *api.Status) bool { return slices.ContainsFunc(s.Replicas, leads) })
	closed := network.Slot(slices.IndexFunc(first.Replicas, leads))
	n.Listener(0, closed).Kill()

	c := n.Client(0, (closed+1)%3, client.Config{Pinned: true})
	awaitStatus(t, c, func(s *api.Status) bool {
		return strings.Contains(s.Replicas[closed].Sick, "connect to its API") && !leads(s.Replicas[closed]) && slices.ContainsFunc(s.Replicas, leads)
	})
	answer := rig.Must(c.Pay(rig.Context(t), &api.Payment{Key: "k", From: "earth-1:1", To: "earth-1:2", AmountMinor: 1}))(t)
	equal(t, "the outcome", answer.Outcome, api.OutcomeAccepted)
}

// It has wrong addresses for the others' APIs, and the right ones for Raft.
func TestAFollowerThatCannotReachTheLeadersAPISaysSo(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	var moves [3]chan *network.Network
	n := rig.Start(t, rig.Options{Node: rig.Real, Configure: func(c *service.Config) {
		moves[c.Replica.Slot] = make(chan *network.Network)
		c.Moves = moves[c.Replica.Slot]
	}})
	follows := func(r *api.ReplicaStatus) bool { return r.Role == "follower" }
	first := awaitStatus(t, n.Client(0, 0, client.Config{}), func(s *api.Status) bool { return slices.ContainsFunc(s.Replicas, follows) })
	cut := network.Slot(slices.IndexFunc(first.Replicas, follows))
	wrong := *n.Network
	wrong.Outposts = slices.Clone(wrong.Outposts)
	wrong.Outposts[0].Replicas = slices.Clone(wrong.Outposts[0].Replicas)
	for slot := range network.Slotted(moves[:]) {
		if slot != cut {
			wrong.Outposts[0].Replicas[slot].API = "127.0.0.1:0"
		}
	}
	moves[cut] <- &wrong

	c := n.Client(0, cut, client.Config{Pinned: true})
	awaitStatus(t, c, func(s *api.Status) bool {
		response, err := http.DefaultClient.Do(rig.Must(http.NewRequestWithContext(rig.Context(t), http.MethodGet, "http://"+n.Address(0, cut)+"/readyz", nil))(t))
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		why := string(rig.Must(io.ReadAll(response.Body))(t))
		return strings.Count(s.Replicas[cut].Sick, "can't connect to the API of") == 2 && (strings.Contains(why, "leader's API") || s.Replicas[cut].Role == "leader")
	})
}
