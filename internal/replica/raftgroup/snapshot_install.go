package raftgroup

import (
	"errors"
	"slices"
	"strconv"
	"strings"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/replica/raftgroup/cold"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// install switches to the snapshot that has been fetched, unless the replica no longer has a file that the fetch left out.
// The new folder is made of hard links, so a crash at any point leaves both the old state and what was fetched. The load that
// follows removes whichever is not needed.
// After a fetch of the hot files, the list of those that the new folder lacks is durable before the switch.
func (f folder) install(hotOnly, retains bool, whole func(dir string, files []transfer.File) []transfer.File) error {
	own, err := f.readSnapshot(f.path(snapshotName))
	if err != nil {
		return err
	}
	s, err := f.readSnapshot(f.path(offeredName))
	if err != nil {
		return err
	}
	s.generation = own.generation + 1
	// A fetch writes to the files under incomingName, so none of those may ever be a link to one in use.
	fetched := f.path(linkedPrefix + strconv.FormatUint(s.generation, 10))
	if err := f.fs.Rename(f.path(incomingName), fetched); err != nil {
		return err
	}
	if err := disk.SyncDir(f.fs, f.dir); err != nil {
		return err
	}
	ownDir := f.state(own.generation)
	later, err := transfer.Assemble(f.fs, f.state(s.generation), s.files, hotOnly, fetched, ownDir, whole(ownDir, own.files))
	if err == nil && len(later) > 0 {
		err = cold.Defer(f.fs, f.state(s.generation), later)
	}
	if err == nil && retains {
		err = f.retainReplaced(ownDir, own.files, s.files)
	}
	if errors.Is(err, transfer.ErrIncomplete) {
		return nil
	} else if err != nil {
		return err
	}
	keepWhole(s.files, later)
	return f.writeSnapshot(s)
}

// settleInstall drops the fetched files if they are installed as the given generation, and otherwise leaves them to the next fetch.
// No other generation's folder may exist.
func (f folder) settleInstall(generation uint64) error {
	names, err := f.fs.List(f.dir)
	slices.Sort(names)
	for _, name := range names {
		switch of, linked := strings.CutPrefix(name, linkedPrefix); {
		case !linked:
		case of == strconv.FormatUint(generation, 10) || f.has(incomingName):
			err = errors.Join(err, f.fs.RemoveAll(f.path(offeredName)), f.fs.RemoveAll(f.path(name)))
		default:
			err = errors.Join(err, f.fs.Rename(f.path(name), f.path(incomingName)))
		}
	}
	return err
}

// dropLinked removes what an unfinished installation has left. Those files may be links to data that has been set aside.
func (f folder) dropLinked() error {
	names, err := f.fs.List(f.dir)
	slices.Sort(names)
	for _, name := range names {
		if strings.HasPrefix(name, linkedPrefix) {
			err = errors.Join(err, f.fs.RemoveAll(f.path(name)))
		}
	}
	return err
}

func (f folder) dropIncoming() error {
	return errors.Join(f.fs.RemoveAll(f.path(incomingName)), f.fs.RemoveAll(f.path(offeredName)))
}
