package folder

import (
	"errors"
	"fmt"
	"path/filepath"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

// SetReplicas writes the outpost's replicas into the folder's network file. It adds and removes replicas, and moves none.
func (r *Replica) SetReplicas(replicas []network.Replica) error {
	r.installing.Lock()
	defer r.installing.Unlock()
	was, err := r.RereadNetwork()
	if err != nil {
		return err
	}
	n := was.Clone()
	n.Outposts[r.Home].Replicas = replicas
	if err := errors.Join(n.CheckSlotsOf(was), n.Check()); err != nil {
		return err
	}
	for slot := range was.Outposts[r.Home].Listed().All() {
		old := was.Outposts[r.Home].Replicas[slot]
		if old.Removed, old.Building = replicas[slot].Removed, replicas[slot].Building; old != replicas[slot] {
			return fmt.Errorf("%s has other addresses in the network file of %s", n.ReplicaName(r.Home, slot), r.Name())
		}
	}
	if err := n.CheckAddresses(); err != nil {
		return err
	}
	return WriteNetwork(r.Dir, n)
}

// Added is an admin folder's note of the last replica that it added to an outpost.
type Added struct {
	Key    string `toml:"key"`
	Number int    `toml:"replica"`
	// Unreported says that no command has yet got as far as telling the operator of it.
	Unreported bool `toml:"unreported"`
}

func (a *Admin) addedPath(home entry.Outpost) string {
	return filepath.Join(a.Dir, a.Network.Name(home)+".added.toml")
}

// LastAdded reads that note, which is zero if there is none.
func (a *Admin) LastAdded(home entry.Outpost) (last Added, err error) {
	err = readOptional(a.addedPath(home), &last)
	return last, err
}

// NoteAdded writes it.
func (a *Admin) NoteAdded(home entry.Outpost, last Added) error {
	return WriteTOML(a.addedPath(home), last)
}
