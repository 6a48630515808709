package backup

import (
	"context"
	"fmt"
	"path/filepath"

	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/replica/carried"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/replica/vault"
)

// Carried is what Carry has given a replica.
type Carried struct {
	Replica string `json:"replica"`
	From    string `json:"from"`
	Entries uint64 `json:"entries"`
}

// Carry gives a replica the final history of a vault or a backup of any outpost of its network.
func Carry(ctx context.Context, r *folder.Replica, location string) (*Carried, error) {
	if err := r.CheckMounted(); err != nil { // with a copy in it, the folder beneath would no longer look empty
		return nil, err
	}
	store, err := vault.At(location)
	if err != nil {
		return nil, err
	}
	store = vault.Patient(ctx, store)
	owner, _, err := vault.Identify(store)
	if err != nil {
		return nil, err
	}
	if own := vault.OwnerOf(r.Network, r.Home); owner.Network != own.Network || owner.Genesis != own.Genesis {
		return nil, fmt.Errorf("%s is a copy of %s in another network", location, owner.Outpost)
	}
	v, err := vault.Open(store, owner)
	if err != nil {
		return nil, err
	}
	threads := loop.NewReal()
	defer threads.Stop()
	v.Parallel = threads.Parallel
	lineages, err := newestFirst(v, location)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", location, err)
	}
	entries, err := carried.Take(ctx, v, lineages, folder.InheritingFS(), filepath.Join(r.DataDir, carried.Folder), threads.Parallel)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", location, err)
	}
	return &Carried{Replica: r.Name(), From: owner.Outpost, Entries: entries}, nil
}

// newestFirst lists the lineages to carry from. A backup's description names its newest, since old data may have been added last.
func newestFirst(v *vault.Vault, location string) ([]uint64, error) {
	if v.Kind != vault.KindBackup || vault.IsBucket(location) {
		return v.NewestFirst()
	}
	lineage, err := folder.LineageOfBackup(location)
	return []uint64{lineage}, err
}
