package sites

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
		_, kept, err := (&Move{Delay: time.Second, Rate: "2Mbit/s"}).plan(ring, roster, moved, survivor)
		if err != nil || len(kept) != want || want > 0 && kept[0].From != far {
			t.Errorf("with the other relay as a %q, it keeps %v: %v", state, kept, err)
		}
	}
}

func TestAMoveNeedsNoAddressesForARemovedReplica(t *testing.T) {
	was := &network.Network{Outposts: []network.Outpost{{}, {Replicas: []network.Replica{{API: "gone", Removed: true}, {}, {}, {}}}}}
	c := &Move{Delay: time.Second, Rate: "2Mbit/s", Site: Site{Replicas: []string{"a,a,a", "b,b,b", "c,c,c"}}}
	n, _, err := c.plan(was, &api.Roster{}, 1, 0)
	if err != nil {
		t.Fatal(err)
	}
	if o := &n.Outposts[1]; o.Listed() != was.Outposts[1].Listed() || o.Replicas[1].API != "a" || o.Replicas[3].API != "c" {
		t.Errorf("the replicas are %v", o.Replicas)
	}
	c.Replicas = c.Replicas[:1]
	if _, _, err := c.plan(was, &api.Roster{}, 1, 0); err == nil {
		t.Error("one address did for three replicas")
	}
}
