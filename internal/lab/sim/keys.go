package sim

import (
	"meridian.example/meridian/internal/base/keyring"
	"meridian.example/meridian/internal/base/keyring/keyringtest"
	"meridian.example/meridian/internal/lab/check"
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

// showUpkeep shows the checker a running replica's keys and members.
func (m *Machine) showUpkeep(calm bool) {
	keys, group := m.Replica.Keys().View(), m.Replica.Standing()
	var takeovers []uint64
	for _, claim := range group.Takeovers {
		takeovers = append(takeovers, claim.ID())
	}
	m.w.Checker.SawReplica(m.Home, m.Slot, check.ShownReplica{
		Keys: check.Keys{InUse: uint32(keys.InUse), Oldest: uint32(keys.Oldest)}, Members: group.Members, Changing: group.Changing, Applied: group.Applied, Calm: calm, Takeovers: takeovers,
	})
}
