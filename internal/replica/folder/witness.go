package folder

import (
	"path/filepath"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/raftgroup/witness"
)

// OpenWitness opens the replica's witness on this machine.
func (r *Replica) OpenWitness() (*witness.File, error) {
	o := r.owner()
	return witness.Open(witness.Name{Network: o.network, Outpost: o.outpost, Slot: r.Slot})
}

// ForgetWitness removes the witness of the stopped replica whose folder is dir, as a reboot would.
func ForgetWitness(dir string) error {
	var secrets replicaSecrets
	if err := ReadTOML(filepath.Join(dir, secretsFile), &secrets); err != nil {
		return err
	}
	return witness.Forget(witness.Name{Network: secrets.Network, Outpost: secrets.Outpost, Slot: network.SlotNumbered(secrets.Replica)})
}
