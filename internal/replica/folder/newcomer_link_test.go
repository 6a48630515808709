package folder

import (
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

// The keys of a link to a newcomer come from its card, so no folder has them.
func TestAFolderOfTheFourthReleaseTakesALinkToANewcomer(t *testing.T) {
	mars := create(t).load(network.Mars, 0)
	n, vesta := mars.Network, entry.Outpost(len(mars.Network.Outposts))
	n.Outposts = append(n.Outposts, network.Outpost{Name: "vesta", Incarnation: 7})
	n.Links = append(n.Links, network.Link{From: vesta, To: network.Mars}, network.Link{From: network.Mars, To: vesta})
	mars.secrets.Keys = nil
	if err := mars.openRing(); err != nil {
		t.Error(err)
	}
}
