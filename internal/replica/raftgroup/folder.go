package raftgroup

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
	"meridian.example/meridian/internal/replica/raftgroup/takeover"
)

const (
	folderVersion = 1
	// termsVersion is that of a snapshot that has Terms.
	termsVersion = 2
	// extentsVersion is that of one whose files have Extents too.
	extentsVersion = 3
	// coldVersion is that of one that says which files are cold.
	coldVersion = 4

	// takeoversVersion is that of an identity that has a takeover.Record. A release that would ignore the record can't open it.
	takeoversVersion = 2

	identityName   = "identity"
	snapshotName   = "snapshot"
	logName        = "log"
	placementsName = "placements"
	statePrefix    = "state-"
	// A snapshot that is being fetched: its files, and its description.
	incomingName = "incoming"
	offeredName  = "offered"
	// linkedPrefix and a generation name the fetched files while they are linked into that generation's folder.
	linkedPrefix = "linked-"
)

// folder is the layout of a replica's directory.
type folder struct {
	fs  vfs.FS
	dir string
}

func (f folder) path(name string) string { return f.fs.PathJoin(f.dir, name) }

func (f folder) state(generation uint64) string {
	return f.path(statePrefix + strconv.FormatUint(generation, 10))
}

// identity says whose disk this is. It is written last and removed first, so a
// folder that has one is complete.
type identity struct {
	// lineage is drawn when a group is founded or restored. It is zero in a group that a release
	// before format 3 founded. Replicas of different lineages share no history, and ignore each other.
	lineage  uint64
	id       uint64
	replicas int
	// takeovers is as of when the folder was opened or written.
	takeovers takeover.Record
}

// Format makes the folder of a founding member. It is for a new outpost only, all of whose
// members must be given the same lineage.
func Format(fs vfs.FS, dir string, lineage uint64, slot network.Slot, replicas int) error {
	f := folder{fs, dir}
	if err := errors.Join(checkSlot(slot, replicas), f.checkVacant()); err != nil {
		return err
	}
	return f.format(identity{lineage: lineage, id: uint64(slot + 1), replicas: replicas})
}

func (f folder) checkVacant() error {
	for _, name := range []string{identityName, snapshotName, logName} {
		if _, err := f.fs.Stat(f.path(name)); err == nil {
			return fmt.Errorf("%s already holds a replica's data; move it away first", f.dir)
		}
	}
	return nil
}

func (f folder) format(id identity) error {
	log, err := raftlog.Create(f.fs, f.path(logName), raftlog.Point{})
	if err != nil {
		return err
	}
	if err := errors.Join(log.Close(), f.writeSnapshot(&stored{members: founders(id.replicas)})); err != nil {
		return err
	}
	return f.writeIdentity(id)
}

func (f folder) writeIdentity(id identity) error {
	if id.takeovers.IsZero() {
		return disk.WriteFile(f.fs, f.path(identityName), folderVersion, id.name())
	}
	return disk.WriteFile(f.fs, f.path(identityName), takeoversVersion, id.takeovers.Append(id.name()))
}

// name is the part that never changes.
func (id identity) name() []byte {
	return wire.Uint(wire.Uint(wire.Uint(nil, id.lineage), id.id), id.replicas)
}

// readAnyIdentity gives that of any slot.
func (f folder) readAnyIdentity() (identity, error) {
	version, in, err := f.readUpTo(f.path(identityName), takeoversVersion)
	if err != nil {
		return identity{}, err
	}
	id := identity{lineage: in.Uint(), id: in.Uint(), replicas: int(in.Below(maxReplicas + 1))}
	if version >= takeoversVersion {
		id.takeovers = takeover.ReadRecord(&in)
	}
	if in.Close() != nil {
		return id, disk.Corruptf("%s is malformed", f.path(identityName))
	}
	return id, nil
}

func (f folder) read(path string) (wire.Reader, error) {
	_, in, err := f.readUpTo(path, folderVersion)
	return in, err
}

// readUpTo reads a file of any version up to the newest.
func (f folder) readUpTo(path string, newest byte) (version byte, _ wire.Reader, _ error) {
	version, data, err := disk.ReadAnyVersion(f.fs, path)
	if err == nil {
		err = checkVersion(path, version, newest)
	}
	if errors.Is(err, os.ErrNotExist) {
		err = disk.Corruptf("%s is missing", path)
	}
	return version, wire.Reader{Rest: data}, err
}

func checkVersion(what string, version, newest byte) error {
	return disk.CheckVersion(what, version, min(max(version, folderVersion), newest))
}

// emptyFolder is handled as damage is, but every new replica begins so.
type emptyFolder string

func (dir emptyFolder) Error() string { return string(dir) + " has no data yet" }
func (emptyFolder) Unwrap() error     { return disk.ErrCorrupt }

func (f folder) readIdentity(slot network.Slot) (identity, error) {
	id, err := f.readAnyIdentity()
	if err != nil && !f.has(identityName) && !f.has(snapshotName) && !f.has(logName) {
		return identity{}, emptyFolder(f.dir)
	} else if err != nil {
		return identity{}, err
	}
	if slotOf(id.id) != slot {
		return id, fmt.Errorf("%s holds the data of slot %d, not slot %d; use this replica's own data, or an empty folder",
			f.dir, slotOf(id.id), slot)
	}
	return id, nil
}

// states lists the machine's folders. Only a crash leaves more than one.
func (f folder) states() ([]string, error) {
	names, err := f.fs.List(f.dir)
	slices.Sort(names)
	var paths []string
	for _, name := range names {
		if strings.HasPrefix(name, statePrefix) && !strings.HasPrefix(name, logEndName) {
			paths = append(paths, f.path(name))
		}
	}
	return paths, err
}

// tidy makes what the last process left durable, and then removes every machine folder but that of
// the given generation.
func (f folder) tidy(generation uint64) error {
	if err := disk.SyncDir(f.fs, f.dir); err != nil {
		return err
	}
	states, err := f.states()
	for _, path := range states {
		if path != f.state(generation) {
			err = errors.Join(err, f.fs.RemoveAll(path))
		}
	}
	if err != nil {
		return err
	}
	return errors.Join(f.settleInstall(generation), disk.MakeDir(f.fs, f.state(generation)))
}

// clear discards the replica's data. It moves the machine's files to where the next snapshot will
// be fetched, unless more is there already, so that only the chunks that differ have to be copied.
func (f folder) clear() error {
	if err := disk.MakeDir(f.fs, f.dir); err != nil {
		return err
	}
	if err := errors.Join(f.fs.RemoveAll(f.path(identityName)), f.fs.RemoveAll(f.path(logEndName)), disk.SyncDir(f.fs, f.dir)); err != nil {
		return err
	}
	states, err := f.states()
	for _, path := range states {
		if incoming := f.path(incomingName); disk.BytesUnder(f.fs, path) > disk.BytesUnder(f.fs, incoming) {
			err = errors.Join(err, f.fs.RemoveAll(incoming), f.fs.Rename(path, incoming))
		}
		err = errors.Join(err, f.fs.RemoveAll(path))
	}
	return errors.Join(err, f.dropLinked(), f.fs.RemoveAll(f.path(logName)), f.fs.RemoveAll(f.path(placementsName)), disk.SyncDir(f.fs, f.dir))
}
