package sim

import (
	"meridian.example/meridian/internal/base/keyring"
	"meridian.example/meridian/internal/base/keyring/keyringtest"
)

// keyFiles are the keys in a replica's folder. They are outside its data, so faults of the disk leave them alone.
type keyFiles struct {
	grant *keyring.Grant
	known keyring.Known
}

func (k *keyFiles) open(m *Machine) *keyring.Ring {
	ring := keyringtest.Ring(m.w.Net, m.Home, k.grant)
	ring.Merge(k.known)
	return ring
}

func (k *keyFiles) save(known keyring.Known) error {
	k.known = known
	return nil
}
