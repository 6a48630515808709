package raftgroup

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
	"meridian.example/meridian/internal/replica/raftgroup/witness"
)

// This file reads a replica's folder or a backup where it lies, and changes nothing.

// inspect calls read with the folder's snapshot and log, and their logEnds.
func (f folder) inspect(read func(s *stored, log *raftlog.Log, commit, end uint64) error) error {
	s, err := f.readSnapshot(f.path(snapshotName))
	if err != nil {
		return err
	}
	log, err := raftlog.Inspect(f.fs, f.path(logName))
	if err != nil {
		return err
	}
	defer log.Close()
	commit, end, err := logEnds(log, s.point)
	if err != nil {
		return err
	}
	return read(s, log, commit, end)
}

// logEnds gives the last index that a snapshot and its log know to be committed, and the last that they hold.
func logEnds(log *raftlog.Log, snapshot raftlog.Point) (commit, end uint64, err error) {
	switch {
	case log.Has(snapshot):
		return max(snapshot.Index, log.State().Commit), log.Last().Index, nil
	case snapshot.Index < log.Base().Index:
		return 0, 0, disk.Corruptf("the log doesn't reach back to the snapshot")
	}
	return snapshot.Index, snapshot.Index, nil
}

// Vacant reports whether dir has no log of a replica's: it is empty, or its replica had given its data up to rejoin.
func Vacant(fs vfs.FS, dir string) bool {
	_, identity := fs.Stat(fs.PathJoin(dir, identityName))
	_, log := fs.Stat(fs.PathJoin(dir, logName))
	return errors.Is(identity, os.ErrNotExist) && errors.Is(log, os.ErrNotExist)
}

// LastCommitted is the index up to which Export would copy dir.
func LastCommitted(fs vfs.FS, dir string) (index uint64, err error) {
	err = folder{fs, dir}.inspect(func(_ *stored, _ *raftlog.Log, commit, _ uint64) error {
		index = commit
		return nil
	})
	return index, err
}

// CommittedTerms outlines what dir knows to be committed.
func CommittedTerms(fs vfs.FS, dir string) (terms Terms, err error) {
	err = folder{fs, dir}.inspect(func(s *stored, log *raftlog.Log, commit, _ uint64) error {
		terms = s.outline().through(log, commit)
		return nil
	})
	return terms, err
}

// LastHeld is the last entry that Salvage would copy of dir. Of two logs of one group, the one that ends later has all that the other has committed.
func LastHeld(fs vfs.FS, dir string) (last raftlog.Point, err error) {
	err = folder{fs, dir}.inspect(func(s *stored, log *raftlog.Log, _, end uint64) error {
		if last = s.point; end > last.Index {
			last = log.Last()
		}
		return nil
	})
	return last, err
}

// StateOf gives the state of a stopped replica's disk, as its witness would have it. If the error
// wraps disk.ErrCorrupt, a replica that starts from dir uses none of it, and rejoins.
func StateOf(fs vfs.FS, dir string, slot network.Slot) (state witness.DiskState, err error) {
	f := folder{fs, dir}
	id, err := f.readIdentity(slot)
	if err != nil {
		return state, err
	}
	if _, err := f.readSnapshot(f.path(snapshotName)); err != nil {
		return state, err
	}
	log, err := raftlog.Inspect(fs, f.path(logName))
	if err != nil {
		return state, err
	}
	return id.diskState(log), log.Close()
}

// SameReplica reports whether two folders hold the data of one member of one group, as a folder and its copy do.
func SameReplica(fs vfs.FS, a, b string) bool {
	var identities [2]string
	for i, f := range []folder{{fs, a}, {fs, b}} {
		id, err := f.readAnyIdentity()
		if err != nil {
			return false
		}
		identities[i] = string(id.name())
	}
	return identities[0] == identities[1]
}

// Verify reads all of a copy for which Export or Salvage returned index. Unless the copy is whole,
// the error wraps disk.ErrCorrupt. The checksums alone can't tell, because a log that was cut
// short looks like one whose last write was torn.
func Verify(fs vfs.FS, dir string, index uint64) error {
	f := folder{fs, dir}
	return f.inspect(func(s *stored, _ *raftlog.Log, _, end uint64) error {
		if end != index {
			return disk.Corruptf("its log ends at entry %d, and should end at %d", end, index)
		}
		files, err := transfer.Pin(fs, f.state(s.generation), s.files)
		if err != nil {
			return err
		}
		return errors.Join(files.Verify(), files.Close())
	})
}

// Scan gives open the snapshot in dir, which is nil at genesis, and then gives apply every later
// command, committed or not. No replica may be running from dir.
func Scan(fs vfs.FS, dir string, open func(dir string, s *Snapshot) error, apply func(index uint64, data []byte) error) error {
	f := folder{fs, dir}
	return f.inspect(func(s *stored, log *raftlog.Log, _, end uint64) error {
		if err := open(f.state(s.generation), s.forMachine()); err != nil {
			return err
		}
		return eachEntry(log, s.point.Index, end, func(index, _ uint64, command []byte) error {
			if len(command) == 0 {
				return nil
			}
			return apply(index, command)
		})
	})
}

// eachEntry visits the entries after an index, up to end. The group's own have no command.
func eachEntry(log *raftlog.Log, index, end uint64, visit func(index, term uint64, command []byte) error) error {
	for index < end {
		entries, err := log.Entries(index+1, end+1, maxApplyingBytes)
		if err != nil {
			return err
		}
		for _, e := range entries {
			var command []byte
			if index++; e.GetType() == pb.EntryNormal {
				command = e.Data
			}
			if err := visit(index, e.GetTerm(), command); err != nil {
				return err
			}
		}
	}
	return nil
}
