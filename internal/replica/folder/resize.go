package folder

import (
	"errors"
	"fmt"
	"path/filepath"
	"unicode/utf8"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

// SetReplicas writes the outpost's replicas into the folder's network file. It adds and removes replicas, and moves none.
// Replicas and clients send tokens to those addresses, so without mayAdd it only removes replicas.
func (r *Replica) SetReplicas(replicas []network.Replica, mayAdd bool) error {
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
	for slot, next := range network.Slotted(replicas) {
		listed, old := was.Outposts[r.Home].Listed().Has(slot), network.Replica{Removed: true}
		if int(slot) < len(was.Outposts[r.Home].Replicas) {
			old = was.Outposts[r.Home].Replicas[slot]
		}
		old.Removed, old.Building = old.Removed || next.Removed, next.Building
		switch {
		case !utf8.ValidString(next.Building): // Check passes over a removed replica, and no start could read the file
			return fmt.Errorf("the building of %s is not valid UTF-8", n.ReplicaName(r.Home, slot))
		case old == next:
		case listed:
			return fmt.Errorf("%s has other addresses in the network file of %s", n.ReplicaName(r.Home, slot), r.Name())
		case !mayAdd:
			return fmt.Errorf("only an admin folder can add %s or give it addresses; use `meridian replica add`", n.ReplicaName(r.Home, slot))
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
