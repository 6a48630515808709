package payrun

import (
	"context"
	"strings"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/sheet"
)

// secondLeaves is an outpost that knows that the network's second one is leaving.
type secondLeaves struct{ Outpost }

func (secondLeaves) GetStatus(context.Context, *api.GetStatusRequest) (*api.Status, error) {
	return &api.Status{Outposts: []*api.OutpostStatus{{}, {Membership: &api.Membership{State: api.MemberLeaving}}}}, nil
}

func TestADryRunWarnsOfAPayeeWhoseOutpostIsLeaving(t *testing.T) {
	run := &Run{Network: network.Reference(), Outposts: map[entry.Outpost]Outpost{0: secondLeaves{}, 1: secondLeaves{}}, MayRead: func(entry.Account) bool { return false }}
	var rows []*Row
	for i, homes := range [][2]entry.Outpost{{0, 0}, {0, 1}, {1, 1}, {1, 0}} {
		rows = append(rows, &Row{Status: New, Payment: sheet.Payment{Row: i, From: entry.NewAccount(homes[0], 1), To: entry.NewAccount(homes[1], 2)}})
	}
	if got := run.Forecast(t.Context(), rows); len(got) != 2 || !strings.HasPrefix(got[0], "row 1: "+run.Network.Name(1)+" takes no more payments") {
		t.Errorf("the warnings are %q", got)
	}
}
