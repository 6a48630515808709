package service_test

import (
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/lab/rig"
)

func TestALeaderWhoseAPICannotBeReachedHandsOver(t *testing.T) {
	t.Parallel()
	n := rig.Start(t, rig.Options{Node: rig.Real})
	leads := func(r *api.ReplicaStatus) bool { return r.Role == "leader" }
	first := awaitStatus(t, n.Client(0, 0, client.Config{}), func(s *api.Status) bool { return slices.ContainsFunc(s.Replicas, leads) })
	closed := slices.IndexFunc(first.Replicas, leads)
	n.Listener(0, closed).Kill()

	c := n.Client(0, (closed+1)%3, client.Config{Pinned: true})
	awaitStatus(t, c, func(s *api.Status) bool {
		return strings.Contains(s.Replicas[closed].Sick, "connect to its API") && !leads(s.Replicas[closed]) && slices.ContainsFunc(s.Replicas, leads)
	})
	answer := rig.Must(c.Pay(rig.Context(t), &api.Payment{Key: "k", From: "earth-1:1", To: "earth-1:2", AmountMinor: 1}))(t)
	equal(t, "the outcome", answer.Outcome, api.OutcomeAccepted)
}
