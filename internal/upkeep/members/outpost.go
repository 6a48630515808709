// Package members adds, removes, replaces and restarts an outpost's replicas, while its payments go on.
//
// Every change begins with admin.Open. Whatever is cut off can be run again.
package members

import (
	"cmp"
	"net"
	"path/filepath"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/folder"
)

// Place says where a new replica runs. What it leaves out is taken from another replica.
type Place struct {
	// Host is the machine, with the usual ports.
	Host            string
	API, Raft, Link string
	Building        string
}

func (p Place) addresses(was network.Replica) network.Replica {
	onHost := func(address string) string {
		if _, port, err := net.SplitHostPort(address); err == nil && p.Host != "" {
			return net.JoinHostPort(p.Host, port)
		}
		return address
	}
	return network.Replica{API: cmp.Or(p.API, onHost(was.API)), Raft: cmp.Or(p.Raft, onHost(was.Raft)), Link: cmp.Or(p.Link, onHost(was.Link)), Building: cmp.Or(p.Building, was.Building)}
}

// OldData is what a new replica's folder had before.
type OldData struct {
	Aside string `json:"old_data,omitempty"`
	// ToCompare names the data that an earlier replica had set aside within it, which may have payments that the outpost lacks.
	ToCompare []string `json:"to_compare,omitempty"`
}

// oldDataIn looks at the folder, so that a command which was cut off and is run again names the data too.
func oldDataIn(dir string) (old OldData) {
	for _, aside := range (&folder.Replica{Dir: dir, DataDir: filepath.Join(dir, folder.DataFolder)}).OldData() {
		old.Aside, old.ToCompare = aside, append(old.ToCompare, folder.SetAsideIn(aside)...)
	}
	return old
}
