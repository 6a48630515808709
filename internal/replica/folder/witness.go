package folder

import (
	"errors"
	"path/filepath"

	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/witness"
)

// OpenWitness opens the replica's witness on this machine.
func (r *Replica) OpenWitness() (*witness.File, error) {
	o := r.owner()
	w, err := witness.Open(witness.Name{Network: o.network, Outpost: o.outpost, Slot: r.Slot})
	if err != nil {
		return nil, err
	}
	if err := w.Inherit(r.Network.ID, r.DataDir, func(id uint64) bool { return raftgroup.IsOfSlot(id, r.Slot) }); err != nil {
		return nil, errors.Join(err, w.Close())
	}
	return w, nil
}

// ForgetWitness removes the witness of the stopped replica whose folder is dir, as a reboot would.
func ForgetWitness(dir string) error {
	var secrets replicaSecrets
	if err := ReadTOML(filepath.Join(dir, secretsFile), &secrets); err != nil {
		return err
	}
	return witness.Forget(witness.Name{Network: secrets.Network, Outpost: secrets.Outpost, Slot: secrets.Replica - 1}, filepath.Join(dir, DataFolder))
}
