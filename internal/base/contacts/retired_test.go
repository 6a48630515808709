package contacts

import (
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

func TestNoBlackoutCutsOffAnOutpostThatHasRetired(t *testing.T) {
	star := &network.Network{Outposts: []network.Outpost{3: {Edition: network.Retired}}}
	for _, o := range []entry.Outpost{1, 2} {
		star.Links = append(star.Links, network.Link{To: o}, network.Link{From: o})
	}
	if cut := CutOffBy(star, 2); cut != nil {
		t.Errorf("it cuts off %v", cut)
	}
}
