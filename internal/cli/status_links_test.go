package cli

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"meridian.example/meridian/api"
)

func TestALinkHasTheStateThatItsReceiverGives(t *testing.T) {
	noon := time.Date(2031, 1, 1, 12, 0, 0, 0, time.UTC)
	late, early := timestamppb.New(noon), timestamppb.New(noon.Add(-time.Hour))
	earth := &api.Status{
		Links: []*api.LinkStatus{{From: "earth", To: "mars", State: api.LinkUnknown, Dark: true, CatchUp: durationpb.New(0)}},
		LinkStates: []*api.LinkState{
			{From: "earth", To: "mars", State: api.LinkUnknown, AsOf: early},
			{From: "mars", To: "earth", State: api.LinkDark, AsOf: late},
			{From: "ceres", To: "earth", State: api.LinkDark, AsOf: late, Missed: durationpb.New(time.Hour)},
		},
	}
	mars := &api.Status{
		Links: []*api.LinkStatus{{From: "mars", To: "earth", State: api.LinkUp}},
		LinkStates: []*api.LinkState{
			{From: "earth", To: "mars", State: api.LinkUp, AsOf: late},
			{From: "mars", To: "earth", State: api.LinkUp, AsOf: early},
		},
	}
	report := func(reached ...*api.Status) (r statusReport) {
		for _, s := range reached {
			r.takeLinks(s)
		}
		r.settleLinks()
		return r
	}
	if alone := report(earth); alone.linkWords(alone.Links[0]) != "not known" {
		t.Errorf("by its sender's word alone it is %+v", alone.Links[0])
	}
	both := report(earth, mars)
	if up, down := both.Links[0], both.Links[1]; up.State != api.LinkUp || up.Dark || down.State != api.LinkDark || !down.Dark {
		t.Errorf("the links are %+v", both.Links)
	}
	var table strings.Builder
	if both.writeLinks(&table); !strings.HasSuffix(strings.Split(table.String(), "\n")[2], "2031-01-01T12:00:00Z") {
		t.Errorf("status doesn't say when the link was up:%s", &table)
	}
	want := []string{"MISSED CONTACT: earth has heard nothing from ceres in 1h00m of booked time.", "Nothing is heard on mars>earth."}
	if got := both.linkNotes(); !slices.Equal(got, want) {
		t.Errorf("status says %q, want %q", got, want)
	}
}

func TestABacklogWithNoEndIsGivenNoTime(t *testing.T) {
	var r statusReport
	r.takeLinks(&api.Status{Links: []*api.LinkStatus{
		{From: "earth", To: "mars", State: api.LinkBehind, BacklogEntries: 9, Shortfall: 0.5},
		{From: "earth", To: "ceres", State: api.LinkBehind, BacklogEntries: 9},
		{From: "luna", To: "earth", BacklogEntries: 9, CatchUp: durationpb.New(time.Hour)}, // from the last release
	}})
	var table strings.Builder
	r.writeLinks(&table)
	if rows := strings.Split(table.String(), "\n"); !strings.Contains(rows[2], "never") || !strings.Contains(rows[3], "not known") || !strings.Contains(rows[4], "not known") {
		t.Errorf("status says:%s", &table)
	}
}
