package backup

import (
	"fmt"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/replica/vault"
)

// Vault describes a vault that exists.
type Vault struct {
	Outpost string `json:"outpost"`
	Vault   string `json:"vault"`
	// Created is false if it was there already.
	Created bool `json:"created"`
}

// CreateVault makes the vault that the network file names for an outpost, unless it is there. A relative place is under root.
func CreateVault(root string, n *network.Network, home entry.Outpost) (*Vault, error) {
	store, err := folder.VaultStore(root, n, home)
	if err != nil {
		return nil, err
	}
	if store == nil {
		return nil, fmt.Errorf("the network file names no vault for %s; add a line such as vault = \"/mnt/vault/%[1]s\" to its [[outpost]], in each replica's folder", n.Name(home))
	}
	_, _, before := vault.Identify(store)
	v, err := vault.Create(store, vault.OwnerOf(n, home), vault.KindVault)
	if o := n.Outposts[home]; err == nil && len(o.Buildings()) > 0 && o.Listed().Count()%2 == 0 {
		err = v.ProveCreate()
	}
	if err != nil {
		return nil, err
	}
	return &Vault{n.Name(home), store.String(), before != nil}, nil
}
