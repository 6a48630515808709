package lab

import (
	"testing"

	"meridian.example/meridian/internal/base/network"
)

func TestChangingTheLinksMovesNoOtherPort(t *testing.T) {
	for _, base := range []int{0, 7400} {
		was, err := Options{}.Plan()
		if err == nil {
			err = Place(was, base)
		}
		if err != nil {
			t.Fatal(err)
		}
		had := map[string]string{}
		for _, e := range was.Endpoints() {
			had[e.What] = *e.Address
		}
		added := network.Link{From: network.Mars, To: network.Luna}
		for name, links := range map[string][]network.Link{
			"added":    append([]network.Link{added}, was.Links...),
			"removed":  was.Links[1:],
			"replaced": append([]network.Link{added}, was.Links[1:]...),
		} {
			n := was.Clone()
			n.Links = append([]network.Link(nil), links...)
			if err := KeepPorts(n, was); err != nil {
				t.Fatal(err)
			}
			if err := n.CheckAddresses(); err != nil {
				t.Errorf("with a link %s: %v", name, err)
			}
			for _, e := range n.Endpoints() {
				if old, ok := had[e.What]; ok && old != *e.Address {
					t.Errorf("with a link %s, %s moved from %s to %s", name, e.What, old, *e.Address)
				}
			}
		}
	}
}
