package folder

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/replica/raftgroup"
)

const backupFile = "backup.toml"

// Backup describes a folder with a copy of an outpost's data. It holds no secrets.
type Backup struct {
	Network string    `toml:"network"`
	Outpost string    `toml:"outpost"`
	Made    time.Time `toml:"made"`
	// Index is the last command of the log that it holds.
	Index uint64 `toml:"index"`
	// Data is the folder of the copy itself.
	Data string `toml:"-"`
}

// BackUp copies the replica's data to the new folder to. The replica may be
// running. Unless its outpost is serving, it may be the last one left, so the
// copy also has the commands that it doesn't know to be committed.
func (r *Replica) BackUp(to string, serving bool) (b Backup, err error) {
	if !r.HasData() {
		return b, fmt.Errorf("%s has no data in %s", r.Name(), r.DataDir)
	}
	if err := makeDir(filepath.Dir(filepath.Clean(to))); err != nil {
		return b, err
	}
	if err := os.Mkdir(to, 0o700); errors.Is(err, os.ErrExist) {
		return b, fmt.Errorf("%s exists already, and a backup is never overwritten; choose another name", to)
	} else if err != nil {
		return b, err
	}
	b = Backup{Network: identity(r.Network), Outpost: r.Network.Name(r.Home), Made: time.Now().UTC().Truncate(time.Second)}
	export := raftgroup.Salvage
	if b.Data = filepath.Join(to, DataFolder); serving {
		export = raftgroup.Export
	}
	if b.Index, err = export(vfs.Default, r.DataDir, b.Data); err == nil {
		// This comes last, so that a copy that was cut short is never taken for a backup.
		err = errors.Join(WriteTOML(filepath.Join(to, backupFile), b), makeDir(to))
	}
	if err != nil {
		return b, errors.Join(fmt.Errorf("back up %s: %w", r.Name(), err), os.RemoveAll(to))
	}
	return b, nil
}

// ReadBackup describes the backup in dir, which must be of the replica's outpost.
// dir may also be the data folder inside a replica's folder. The result then has no Made or Index.
func (r *Replica) ReadBackup(dir string) (b Backup, err error) {
	b.Data = filepath.Join(dir, DataFolder)
	if err = ReadTOML(filepath.Join(dir, backupFile), &b); errors.Is(err, os.ErrNotExist) {
		b, err = readDataFolder(dir)
	}
	switch {
	case errors.Is(err, os.ErrNotExist):
		return b, fmt.Errorf("%s is not a whole backup, which has a %s, nor a data folder within a replica's folder", dir, backupFile)
	case err != nil:
		return b, err
	case b.Network != identity(r.Network):
		return b, fmt.Errorf("%s is a backup of the network [%s], and this is [%s]", dir, b.Network, identity(r.Network))
	case b.Outpost != r.Network.Name(r.Home):
		return b, fmt.Errorf("%s is a backup of %s, and this replica is %s", dir, b.Outpost, r.Name())
	}
	return b, nil
}

// readDataFolder finds whose data dir holds from the replica's folder around it, since the data
// itself may not say.
func readDataFolder(dir string) (Backup, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return Backup{}, err
	}
	var secrets replicaSecrets
	if err = ReadTOML(filepath.Join(filepath.Dir(dir), secretsFile), &secrets); err == nil && (secrets.Outpost == "" || !hasFiles(dir)) {
		err = os.ErrNotExist
	}
	return Backup{Network: secrets.Network, Outpost: secrets.Outpost, Data: dir}, err
}

// Restore makes the replica the first of a new Raft group, whose log is the backup's followed by
// command. The zero Backup stands for the network's genesis. The caller must hold the folder's
// lock. Existing data is set aside, but only once the backup has proved sound.
func (r *Replica) Restore(from Backup, command []byte) (aside string, err error) {
	partial := r.DataDir + ".restoring"
	if err := os.RemoveAll(partial); err != nil {
		return "", err
	}
	defer os.RemoveAll(partial)
	err = raftgroup.Restore(vfs.Default, partial, raftgroup.Restoration{
		From: from.Data, Slot: r.Slot, Replicas: len(r.Peers()), Lineage: rand.Uint64() | 1, Entry: command,
	})
	if err != nil {
		return "", err
	}
	if aside, err = SetDataAside(r.Dir); err != nil {
		return "", err
	}
	if err := os.Rename(partial, r.DataDir); err != nil {
		return aside, err
	}
	return aside, disk.SyncDir(vfs.Default, r.Dir)
}

// HasData reports whether there is anything in the replica's data folder.
func (r *Replica) HasData() bool { return hasFiles(r.DataDir) }

func hasFiles(dir string) bool {
	names, _ := os.ReadDir(dir) // what can't be listed can't be used either
	return len(names) > 0
}

// SetDataAside renames the data in a stopped replica's folder, and gives its new
// path, or "" if there was none. It may be the last copy of something, so
// deleting it is left to the operator.
func SetDataAside(dir string) (aside string, err error) {
	data := filepath.Join(dir, DataFolder)
	if !hasFiles(data) {
		if err := os.Remove(data); err != nil && !errors.Is(err, os.ErrNotExist) {
			return "", err
		}
		return "", nil
	}
	aside = data + ".old-" + time.Now().UTC().Format("20060102T150405.000")
	if err := os.Rename(data, aside); err != nil {
		return "", err
	}
	return aside, disk.SyncDir(vfs.Default, dir)
}
