package lab

import (
	"net/netip"
	"testing"

	"meridian.example/meridian/internal/base/network"
)

func TestNoLinkGetsAPortThatTheKernelHandsOut(t *testing.T) {
	n := network.Scaled(5, 3)
	if err := Place(n, 0); err != nil {
		t.Fatal(err)
	}
	taken := map[uint16]bool{}
	for _, e := range n.Endpoints() {
		if port := netip.MustParseAddrPort(*e.Address).Port(); e.Protocol == "udp" {
			if port >= firstEphemeralPort || taken[port] {
				t.Errorf("%s has the port %d", e.What, port)
			}
			taken[port] = true
		}
	}
	if len(taken) == 0 {
		t.Error("the network has no UDP ports")
	}
}
