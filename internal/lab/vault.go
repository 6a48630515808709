package lab

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/replica/vault"
)

func defaultVault(outpost string) string { return outpost + "-vault" }

// defaultVaults lists the folders that are vaults because nobody named others.
func (l *Lab) defaultVaults() (dirs []string) {
	for _, o := range l.Network.Outposts {
		if o.Vault == defaultVault(o.Name) {
			dirs = append(dirs, filepath.Join(l.root, o.Vault))
		}
	}
	return dirs
}

// storeKinds are the stores that an outpost may name.
var storeKinds = []struct {
	kind  vault.Kind
	place func(*network.Outpost) string
	at    func(root string, n *network.Network, home entry.Outpost) (vault.Store, error)
}{
	{vault.KindVault, func(o *network.Outpost) string { return o.Vault }, folder.VaultStore},
	{vault.KindArchive, func(o *network.Outpost) string { return o.Archive }, folder.ArchiveStore},
}

// checkVaultsUnused fails before a network is made if one of its vaults or archives can't be.
func checkVaultsUnused(root string, n *network.Network) error {
	for home := range entry.Outpost(len(n.Outposts)) {
		for _, k := range storeKinds {
			store, err := k.at(root, n, home)
			if err == nil && store != nil {
				var owner vault.Owner
				if owner, _, err = vault.Identify(store); err == nil {
					err = fmt.Errorf("%s holds the data of %s, and is never overwritten; move it away, or choose another folder", store, owner)
				}
			}
			if err != nil && !errors.Is(err, vault.ErrMissing) {
				return fmt.Errorf("the %s of %s: %w", k.kind, n.Name(home), err)
			}
		}
	}
	return nil
}

// createVaults makes the vaults and archives that n names and was didn't. One that has gone missing since is an alarm, and is not made again.
func createVaults(root string, n, was *network.Network) error {
	for home := range entry.Outpost(len(n.Outposts)) {
		for _, k := range storeKinds {
			if was != nil && int(home) < len(was.Outposts) && k.place(&was.Outposts[home]) == k.place(&n.Outposts[home]) {
				continue
			}
			store, err := k.at(root, n, home)
			if err == nil && store != nil {
				_, err = vault.Create(store, vault.OwnerOf(n, home), k.kind)
			}
			if err != nil {
				return fmt.Errorf("the %s of %s: %w", k.kind, n.Name(home), err)
			}
		}
	}
	return nil
}

func spoilVault(fault folder.VaultFault) func(context.Context, hit) error {
	return func(_ context.Context, h hit) error {
		return h.editFaults(func(f *folder.Faults) { f.Vault = fault })
	}
}

// flipVault picks a kind of object and then an object, so that the log's many don't hide the others.
func flipVault(_ context.Context, h hit) error {
	dir := vault.Resolve(h.lab.root, h.lab.Network.Outposts[h.Home].Vault)
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	if h.value != nil {
		random = rand.New(rand.NewPCG(uint64(*h.value), uint64(h.Slot)))
	}
	shelves, _ := filepath.Glob(filepath.Join(dir, "*.*", "*"))
	if dir == "" || len(shelves) == 0 {
		return fmt.Errorf("%s has no vault in a folder with anything in it", h.Name)
	}
	shelf := shelves[random.IntN(len(shelves))]
	objects, _ := filepath.Glob(filepath.Join(shelf, "*"))
	inShards, _ := filepath.Glob(filepath.Join(shelf, "*", "*"))
	if objects = append(slices.DeleteFunc(objects, func(path string) bool { return len(filepath.Base(path)) == 2 }), inShards...); len(objects) == 0 {
		return nil
	}
	f, err := os.OpenFile(objects[random.IntN(len(objects))], os.O_RDWR, 0)
	if errors.Is(err, os.ErrNotExist) { // it has just been pruned
		return nil
	} else if err != nil {
		return err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return err
	}
	return flipBit(f, random.Int64N(max(info.Size(), 1)), random)
}
