// Package folder reads and writes the folders that a network runs from.
//
// Create writes one folder for each replica, holding only that replica's
// secrets, one for each receiver and emulator, and an admin folder from which
// all the others can be made again. Each can be moved to a machine of its own.
//
// A process that runs from a folder must call Lock first, and hold the lock until it exits. Other
// processes use the lock to find out whether it is running, and its pid.
package folder

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/pelletier/go-toml/v2"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

// Names of the files that people and other packages refer to.
const (
	NetworkFile = "network.toml"
	CAFile      = "ca.crt"
	DataFolder  = "data"
)

const (
	secretsFile = "secrets.toml"
	version     = 1 // of every file here but the network file, which has its own
)

// AdminDir is where Create puts the admin folder.
func AdminDir(root string) string { return filepath.Join(root, "admin") }

// LabDir is where an emulated network keeps the state of its run.
func LabDir(root string) string { return filepath.Join(root, "lab") }

// EmulatorDir is where Create puts the emulator's folder.
func EmulatorDir(root string) string { return filepath.Join(root, "emulator") }

// ReplicaDir is where Create puts a replica's folder. Its name counts from 1.
func ReplicaDir(root string, n *network.Network, home entry.Outpost, slot network.Slot) string {
	return filepath.Join(root, fmt.Sprintf("%s-%d", n.Name(home), slot+1))
}

// ReceiverDir is where Create puts the folder of an outpost's receiver, which holds only the network file.
func ReceiverDir(root string, o network.Outpost) string {
	return filepath.Join(root, o.Name+"-receiver")
}

// HasSecrets reports whether dir is a replica's, the emulator's or the admin folder.
func HasSecrets(dir string) bool { return present(vfs.Default, dir, secretsFile) }

// HasNetwork reports whether dir has a network file, as every folder that a process runs from does.
func HasNetwork(dir string) bool { return present(vfs.Default, dir, NetworkFile) }

// WriteFile durably replaces a file that only its owner may read. One that root replaces keeps its owner.
func WriteFile(path string, data []byte) error { return writeLike(path, path, data) }

// writeOwn is WriteFile for the admin folder and a replica's, where a new file from root belongs to the folder's owner.
// That would be wrong for a token that root writes to a folder of its choice.
func writeOwn(path string, data []byte) error {
	if _, err := os.Stat(path); err != nil {
		return writeLike(filepath.Dir(path), path, data)
	}
	return WriteFile(path, data)
}

func writeLike(model, path string, data []byte) error {
	f, err := os.CreateTemp(filepath.Dir(path), ".new-")
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	if _, err = f.Write(data); err == nil {
		err = ownLike(f.Name(), model)
	}
	if err == nil {
		err = f.Sync()
	}
	if err = errors.Join(err, f.Close()); err != nil {
		return err
	}
	if err := os.Rename(f.Name(), path); err != nil {
		return err
	}
	return disk.SyncDir(vfs.Default, filepath.Dir(path))
}

// ownLike has root give path to the owner of model, if that exists.
func ownLike(path, model string) error {
	var info syscall.Stat_t
	if os.Geteuid() == 0 && syscall.Stat(model, &info) == nil {
		return os.Lchown(path, int(info.Uid), int(info.Gid))
	}
	return nil
}

// WriteTOML replaces a small settings file, adding the version.
func WriteTOML(path string, v any) error {
	body, err := toml.Marshal(v)
	if err != nil {
		return err
	}
	return writeOwn(path, append(fmt.Appendf(nil, "version = %d\n", version), body...))
}

// ReadTOML reads what WriteTOML wrote. A missing file gives os.ErrNotExist.
func ReadTOML(path string, v any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var head struct{ Version byte }
	if err := toml.Unmarshal(data, &head); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if len(data) == 0 {
		return fmt.Errorf("%s is empty, as after a power loss soon after it was copied; copy it again, and run `sync`", path)
	}
	if err := disk.CheckVersion(path, head.Version, version); err != nil {
		return err
	}
	if err := toml.Unmarshal(data, v); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// readOptional is ReadTOML for a file whose absence means the zero value.
func readOptional(path string, v any) error {
	if err := ReadTOML(path, v); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

func checkRunnable(n *network.Network) error {
	if n.Emulator == nil && n.Speed != 1 {
		return fmt.Errorf("speed is %v, but without an [emulator] time runs at speed 1", n.Speed)
	}
	for _, l := range n.Links {
		if n.Emulator == nil && l.Via != "" {
			return fmt.Errorf("link %s has a via address, but there is no [emulator]", n.FormatLink(l.ID()))
		}
	}
	return n.CheckAddresses()
}

// WriteNetwork replaces the network file in a folder. A running process takes up
// its addresses, and the rest when it next starts.
func WriteNetwork(dir string, n *network.Network) error {
	text, err := n.Marshal()
	if err != nil {
		return err
	}
	return writeOwn(filepath.Join(dir, NetworkFile), text)
}
