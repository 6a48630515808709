package cli

import (
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

func TestAMoveCountsOnlyMembersAsRelays(t *testing.T) {
	const survivor, relay, far, moved = 0, 1, 2, 3
	ring := &network.Network{Outposts: make([]network.Outpost, 4)}
	roster := &api.Roster{}
	for o := range entry.Outpost(4) {
		if err := addChannel(ring, o, (o+1)%4, time.Minute, "2Mbit/s"); err != nil {
			t.Fatal(err)
		}
		roster.Members = append(roster.Members, &api.Roster_Member{Membership: &api.Membership{State: api.MemberActive}})
	}
	for state, want := range map[string]int{api.MemberActive: 0, api.MemberLeaving: 2, api.MemberJoining: 2} {
		roster.Members[relay].Membership.State = state
		_, kept, err := (&moveOutpostCommand{Delay: span(time.Second), Rate: "2Mbit/s"}).plan(ring, roster, moved, survivor)
		if err != nil || len(kept) != want || want > 0 && kept[0].From != far {
			t.Errorf("with the other relay as a %q, it keeps %v: %v", state, kept, err)
		}
	}
}
