package rig

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/folder"
)

// EndKeys has the admin folder end an outpost's first keys, and gives one replica a new certificate. The others stand for stolen disks.
func (n *Network) EndKeys(home entry.Outpost, sound network.Slot) {
	n.t.Helper()
	err := Must(n.Rotation(home, folder.Rotated{Generation: 1, Oldest: 1}))(n.t).Commit()
	if err == nil {
		err = n.RenewCertificate(folder.ReplicaDir(n.Root(), n.Network, home, sound), home, sound)
	}
	if err != nil {
		n.t.Fatal(err)
	}
}
