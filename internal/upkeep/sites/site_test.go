package sites

import (
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/internal/base/network"
)

func TestASiteNamesItsBuildingsAndTheirReceivers(t *testing.T) {
	machines := []string{"a,a,a", "b,b,b"}
	for want, site := range map[string]Site{
		"was in the buildings x, y":  {Replicas: machines},
		"one name for each of the 2": {Replicas: machines, Buildings: []string{"north"}},
		"one name for each":          {Buildings: []string{"north", ""}},
		"once for each building":     {Receivers: []string{"x=a:1", "x=b:1"}},
		"give --receiver once":       {Receivers: []string{"a:1", "b:1"}},
	} {
		if err := site.apply(&network.Outpost{Replicas: network.InBuildings("x", "y")}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v gave %v", site, err)
		}
	}

	o := network.Outpost{Replicas: network.InBuildings("gone", "x", "y"), Receiver: "old:1"}
	o.Replicas[0].Removed = true
	err := Site{Buildings: []string{"south", "north"}, Receivers: []string{"south=s:1", "north=n:1"}}.apply(&o)
	if err != nil || !slices.Equal(o.Buildings(), []string{"south", "north"}) || o.ReceiverOf(1) != "s:1" || o.ReceiverOf(2) != "n:1" || o.Receiver != "" {
		t.Errorf("it gave %+v, %v", o, err)
	}
}

// The roster carries no buildings, so the admin folder lacks them if the first attempt was cut off after the sponsor had answered.
func TestARepeatedAddNamesTheBuildingsThatTheRosterLeftOut(t *testing.T) {
	has, asked := network.Outpost{Replicas: make([]network.Replica, 2)}, network.Outpost{Replicas: network.InBuildings("a", "b")}
	if !takeUnpublished(&has, asked) || len(has.Buildings()) != 2 || takeUnpublished(&has, asked) {
		t.Errorf("it has %+v", has)
	}
}
