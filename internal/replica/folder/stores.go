package folder

import (
	"context"
	"fmt"
	"net/url"
	"strings"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/vault"
)

// CheckStoresApart fails if an outpost's vault and archive are in one bucket, or on one file system. In an emulated network, all is on one machine.
func CheckStoresApart(root string, n *network.Network, home entry.Outpost) error {
	o := n.Outposts[home]
	if o.Archive == "" || n.Emulator != nil {
		return nil
	}
	if shared := domainOf(vault.Resolve(root, o.Vault)); shared == domainOf(vault.Resolve(root, o.Archive)) {
		return fmt.Errorf("the vault and the archive are both in %s, and would be lost together; mount another share for one, or name another bucket", shared)
	}
	return nil
}

// domainOf names what a store fails with: the bucket or the file system. The store need not exist yet.
func domainOf(location string) string {
	if u, err := url.Parse(location); err == nil && strings.EqualFold(u.Scheme, "s3") {
		return strings.TrimSuffix("the bucket "+u.Host+" at "+u.Query().Get("endpoint"), " at ")
	}
	return "the file system at " + mountOf(location)
}

// openArchive fails if the outpost has none.
func (r *Replica) openArchive(ctx context.Context) (vault.Archive, error) {
	store, err := r.ArchiveStore()
	if store == nil && err == nil {
		err = vault.ErrMissing
	}
	if err != nil {
		return vault.Archive{}, err
	}
	return vault.OpenArchive(vault.Patient(ctx, store), vault.OwnerOf(r.Network, r.Home))
}
