package cli

import (
	"slices"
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
	want := []string{"MISSED CONTACT: earth has heard nothing from mars in 2h00m of booked time."}
	if got := r.gapNotes(); !slices.Equal(got, want) {
		t.Errorf("status says %q, want %q", got, want)
	}
}
