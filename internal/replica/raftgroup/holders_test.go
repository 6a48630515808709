package raftgroup

import (
	"testing"

	"meridian.example/meridian/internal/base/network"
)

func TestWhichHolderCanBeSpared(t *testing.T) {
	halves := []network.SlotSet{0b0011, 0b1100}
	for name, c := range map[string]struct {
		holders   Holders
		buildings []network.SlotSet
		spared    network.SlotSet
	}{
		"nobody is filling":         {Holders{Replicas: 0b0011}, nil, 0b1111},
		"two holders":               {Holders{Replicas: 0b0011, Filling: 0b0100}, nil, 0b1100},
		"two holders and the vault": {Holders{Replicas: 0b0011, Filling: 0b0100, Vault: true}, nil, 0b1111},
		"one holder and the vault":  {Holders{Replicas: 0b0001, Filling: 0b0110, Vault: true}, nil, 0b1110},
		"three holders":             {Holders{Replicas: 0b0111, Filling: 0b1000}, nil, 0b1111},
		"one in the other building": {Holders{Replicas: 0b0111, Filling: 0b1000}, halves, 0b1011},
		"all in the only building":  {Holders{Replicas: 0b0111, Filling: 0b1000}, []network.SlotSet{0b1111}, 0b1111},
	} {
		for slot := range network.Slot(4) {
			if got := c.holders.Spare(slot, 4, c.buildings); got != c.spared.Has(slot) {
				t.Errorf("%s: Spare(%d) is %v", name, slot, got)
			}
		}
	}
}

func TestFiveReplicasNeedThreeCopies(t *testing.T) {
	three := Holders{Replicas: 0b00111, Filling: 0b11000}
	if three.Spare(0, 5, nil) {
		t.Error("one of three holders is spared")
	}
	if three.Vault = true; !three.Spare(0, 5, nil) {
		t.Error("two holders and the vault are not enough")
	}
}
