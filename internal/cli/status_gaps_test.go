package cli

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
)

func TestAContactIsMissedOnlyIfNoReplicaHeardIt(t *testing.T) {
	answer := func(mars, ceres time.Duration) *api.Status {
		return &api.Status{Location: &api.Location{Outpost: "earth"}, PlannedLinks: []*api.PlannedLinkStatus{
			{From: "mars", To: "earth", Missed: durationpb.New(mars)},
			{From: "ceres", To: "earth", Missed: durationpb.New(ceres)},
		}}
	}
	answers := []*api.Status{answer(2*time.Hour, time.Hour), answer(2*time.Hour, time.Second)}
	var r statusReport
	r.takePlannedLinks(answers[0], answers)
	if mars, ceres := r.plannedLink("mars", "earth"), r.plannedLink("ceres", "earth"); mars.Missed != 7200 || ceres.Missed != 1 {
		t.Errorf("status has %+v", r.PlannedLinks)
	}
}
