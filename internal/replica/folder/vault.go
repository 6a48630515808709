package folder

import (
	"path/filepath"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/vault"
)

// VaultStore gives the store that a network names as an outpost's vault, or nil if it names none.
// root is the folder that holds the replica's folder, or the admin folder.
func VaultStore(root string, n *network.Network, home entry.Outpost) (vault.Store, error) {
	if !n.Outposts[home].HasVault() {
		return nil, nil
	}
	return vault.At(vault.Resolve(root, n.Outposts[home].Vault))
}

// VaultStore gives the store of the replica's vault, or nil if its outpost has none.
func (r *Replica) VaultStore() (vault.Store, error) {
	return VaultStore(filepath.Dir(r.Dir), r.Network, r.Home)
}

// ArchiveStore is like VaultStore.
func ArchiveStore(root string, n *network.Network, home entry.Outpost) (vault.Store, error) {
	if n.Outposts[home].Archive == "" {
		return nil, nil
	}
	return vault.At(vault.Resolve(root, n.Outposts[home].Archive))
}

// ArchiveStore gives the store of the replica's archive, or nil if its outpost has none.
func (r *Replica) ArchiveStore() (vault.Store, error) {
	return ArchiveStore(filepath.Dir(r.Dir), r.Network, r.Home)
}

// formerVaults is the content of an admin folder's file of that name.
type formerVaults struct {
	Places []string `toml:"places"`
}

func (a *Admin) formerVaultsPath(home entry.Outpost) string {
	return filepath.Join(a.Dir, a.Network.Name(home)+".former-vaults")
}

// FormerVaults lists the vaults that moves have taken an outpost away from, and that nobody has discarded.
func (a *Admin) FormerVaults(home entry.Outpost) ([]string, error) {
	var former formerVaults
	err := readOptional(a.formerVaultsPath(home), &former)
	return former.Places, err
}

// SetFormerVaults replaces that list.
func (a *Admin) SetFormerVaults(home entry.Outpost, places []string) error {
	return WriteTOML(a.formerVaultsPath(home), formerVaults{places})
}

// VaultFault is an emulated fault of a replica's way to its vault.
type VaultFault string

// The faults of a vault.
const (
	VaultFull      VaultFault = "full"
	VaultSlow      VaultFault = "slow"
	VaultHung      VaultFault = "hung"
	VaultUnmounted VaultFault = "unmounted"
	VaultSwapped   VaultFault = "swapped"
)
