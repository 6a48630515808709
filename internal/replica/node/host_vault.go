package node

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/replica/vault"
)

// vault gives the store of the replica's vault, or nil. A location that can't be used costs an alarm, and doesn't stop the replica.
func (h *host) vault(stop <-chan struct{}) vault.Store {
	f := h.folder
	store, err := f.VaultStore()
	switch {
	case err != nil:
		return vault.Broken(f.Network.Outposts[f.Home].Vault, err)
	case store == nil:
		return nil
	case f.Network.Emulator != nil:
		store = faultyVault{store, h, stop}
	}
	return vault.Interruptible(store, stop)
}

// archive is like vault.
func (h *host) archive(stop <-chan struct{}) vault.Store {
	f := h.folder
	store, err := f.ArchiveStore()
	if err != nil {
		return vault.Broken(f.Network.Outposts[f.Home].Archive, err)
	} else if store == nil {
		return nil
	}
	return vault.Interruptible(store, stop)
}

// faultyVault acts out an emulated network's faults of the vault.
type faultyVault struct {
	vault.Store
	host *host
	stop <-chan struct{}
}

// reach gives the store that the replica finds in its vault's place, when it does.
func (v faultyVault) reach() vault.Store {
	for v.host.faults.Load().Vault == folder.VaultHung {
		select {
		case <-v.stop:
			return vault.Broken(v.String(), os.ErrClosed)
		case <-time.After(50 * time.Millisecond):
		}
	}
	switch f := v.host.folder; v.host.faults.Load().Vault {
	case folder.VaultSlow:
		time.Sleep(2 * time.Second)
	case folder.VaultSwapped:
		next := (f.Home + 1) % entry.Outpost(len(f.Network.Outposts))
		if other, _ := folder.VaultStore(filepath.Dir(f.Dir), f.Network, next); other != nil {
			return other
		}
	case folder.VaultUnmounted:
		return vault.Folder(vfs.NewMem(), v.String())
	}
	return v.Store
}

func (v faultyVault) Put(name string, data []byte) error { return v.write(vault.Store.Put, name, data) }

func (v faultyVault) Create(name string, data []byte) error {
	return v.write(vault.Store.Create, name, data)
}

func (v faultyVault) write(put func(vault.Store, string, []byte) error, name string, data []byte) error {
	if v.host.faults.Load().Vault == folder.VaultFull {
		return fmt.Errorf("write to %s: %w (an emulated fault)", v, syscall.ENOSPC)
	}
	return put(v.reach(), name, data)
}

func (v faultyVault) Get(name string) ([]byte, error) { return v.reach().Get(name) }

func (v faultyVault) Probe(name string) error { return v.reach().Probe(name) }

func (v faultyVault) List(prefix, after string, progress func()) ([]string, error) {
	return v.reach().List(prefix, after, progress)
}

func (v faultyVault) Delete(name string) error { return v.reach().Delete(name) }
