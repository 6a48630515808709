package raftgroup

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/raftgroup/cold"
	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// exportAttempts bounds how often Export starts over because a running replica
// saved a snapshot or wrote its log at the wrong moment.
const exportAttempts = 20

// Export copies a replica's newest snapshot, and the later entries that its
// disk knows to be committed, to the new folder to. It only reads dir, and the
// replica may be running. It returns the index of the last entry copied.
func Export(fs vfs.FS, dir, to string) (index uint64, err error) {
	return export(fs, dir, to, copying{})
}

// Salvage is Export for a replica that may be the last of its group. It copies the whole log,
// because the leader may have acknowledged entries that this disk has not yet marked as committed.
// The copy can therefore end in entries that the group never committed. It remembers where those
// begin, for Restoration.Mark.
func Salvage(fs vfs.FS, dir, to string) (index uint64, err error) {
	return export(fs, dir, to, copying{wholeLog: true})
}

func export(fs vfs.FS, dir, to string, c copying) (index uint64, err error) {
	target := folder{fs, to}
	if err := target.checkVacant(); err != nil {
		return 0, err
	}
	for range exportAttempts {
		index, err = c.copy(folder{fs, dir}, target)
		// A segment of the log can be listed, and gone by the time that it is opened.
		if !errors.Is(err, disk.ErrCorrupt) && !errors.Is(err, os.ErrNotExist) {
			break
		}
	}
	return index, err
}

// Restoration says how to start an outpost again from a backup.
type Restoration struct {
	// From is what Export or Salvage wrote, or the folder of a stopped replica,
	// which is salvaged. If it is empty, the new group starts from genesis.
	From     string
	Slot     network.Slot
	Replicas int
	// Vacant has those of the slots whose replicas have been removed.
	Vacant network.SlotSet
	// Lineage must not be zero, nor that of an earlier restoration of this outpost.
	Lineage uint64
	// Entry, if any, is committed after the backup's entries. Every replica
	// applies it before anything new, so it can tell the machine of the restoration.
	Entry []byte
	// Mark, if any, is put before the first entry that From doesn't know to be committed.
	Mark []byte
	// Doubt, unless it is 0, is the first entry that may not have been committed, whatever From says.
	Doubt uint64
	// Sources have what From lacks of its files, because they are damaged or its replica was still filling them in. A copy that is taken may go on lacking them.
	Sources []cold.Source
	// Stored, if set, reports whether the new group's stores have an archived file. Any other is copied from the Sources, and is archived no more.
	Stored func(transfer.File) bool
	// MayLack, if set, reports whether the new group may go without what no source has of a cold file.
	MayLack func(transfer.File) bool
	// Take moves the snapshot's files out of From, unread, where they would be checked and copied. It is for a copy that was just made on the same disk.
	Take bool
}

// Restore makes dir the only voter of a new group. The other replicas must be started with empty
// folders, and the group takes proposals once enough of them have joined. Replicas of the old
// group neither follow the new one nor lose their data to it.
func Restore(fs vfs.FS, dir string, r Restoration) error {
	target := folder{fs, dir}
	if err := errors.Join(checkSlot(r.Slot, r.Replicas), target.checkVacant()); err != nil {
		return err
	}
	if r.Vacant.Has(r.Slot) {
		return errors.New("this replica has been removed; restore another")
	}
	if r.Lineage == 0 {
		return errors.New("a restoration needs a lineage")
	}
	ms := founders(r.Replicas)
	for slot := range network.Slotted(ms) {
		ms[slot].learner, ms[slot].vacant = slot != r.Slot, r.Vacant.Has(slot)
	}
	c := copying{wholeLog: true, members: ms, doubt: r.Doubt, mark: r.Mark, extra: r.Entry, take: r.Take, sources: r.Sources, stored: r.Stored, mayLack: r.MayLack}
	if r.From == "" {
		if err := c.fromGenesis(target); err != nil {
			return err
		}
	} else if err := c.copyOrMend(folder{fs, r.From}, target); err != nil {
		return fmt.Errorf("restore from %s: %w", r.From, err)
	}
	return target.writeIdentity(identity{lineage: r.Lineage, id: ms[r.Slot].id, replicas: r.Replicas})
}

// Replay gives a machine all that Salvage would save of dir, and leaves it
// open. The machine works in a copy, in the new folder scratch. The sources have what dir lacks of its cold files.
func Replay(fs vfs.FS, dir, scratch string, open func(dir string, s *Snapshot) error, apply func(index uint64, data []byte) error, sources ...cold.Source) error {
	if _, err := export(fs, dir, scratch, copying{wholeLog: true, asItIs: true, sources: sources}); err != nil {
		return err
	}
	return Scan(fs, scratch, open, apply)
}

// copying says how a copy differs from its source.
type copying struct {
	wholeLog bool
	// asItIs takes a log that lacks its end, for a copy that is only read.
	asItIs          bool
	take            bool
	sources         []cold.Source
	stored, mayLack func(transfer.File) bool
	// mends checks each extent by itself, and takes the damaged ones from the sources.
	mends bool
	// members is nil to keep those of the source. Otherwise the copy begins a new group, for which all of it is committed.
	members     members
	doubt       uint64
	mark, extra []byte // entries to add after the source's commit index, and at the end
}

func (c copying) fromGenesis(to folder) error {
	log, err := raftlog.Create(to.fs, to.path(logName), raftlog.Point{})
	if err != nil {
		return err
	}
	if err := errors.Join(c.addExtra(log), log.Close()); err != nil {
		return err
	}
	return to.writeSnapshot(&stored{members: c.members})
}

// copyOrMend gives the first damage if the sources can't make up for it.
func (c copying) copyOrMend(from, to folder) error {
	_, damage := c.copy(from, to)
	if within(from.dir, damagedFile(damage)) == "" || c.take {
		return damage
	}
	c.mends = true
	if _, err := c.copy(from, to); !errors.Is(err, disk.ErrCold) {
		return err
	}
	return damage
}

// copy writes the snapshot last, so an interrupted copy is never mistaken for a complete one.
func (c copying) copy(from, to folder) (index uint64, err error) {
	s, err := from.readSnapshot(from.path(snapshotName))
	if err != nil {
		return 0, err
	}
	lacked, err := cold.Lacked(from.fs, from.state(s.generation), s.files)
	if err != nil {
		return 0, err
	}
	if c.mends {
		lacked = slices.DeleteFunc(slices.Clone(s.files), func(f transfer.File) bool { return f.Extents.Bytes == 0 })
	}
	_, whole := transfer.Split(s.files, lacked)
	files, err := transfer.Pin(from.fs, from.state(s.generation), whole)
	if err != nil {
		return 0, err
	}
	defer func() {
		if err = errors.Join(err, files.Close()); err != nil {
			err = errors.Join(err, to.fs.RemoveAll(to.path(logName)), to.fs.RemoveAll(to.state(0)))
		}
	}()
	if index, err = c.copyLog(from, to, s.point); err != nil {
		return 0, err
	}
	if c.take && len(s.files) > 0 {
		err = to.fs.Rename(from.state(s.generation), to.state(0))
	} else {
		if err = files.CopyTo(to.fs, to.state(0)); err == nil {
			err = c.complete(from, to, s, lacked)
		}
	}
	if err != nil {
		return 0, err
	}
	if s.generation = 0; c.members != nil {
		s.members = c.members
	}
	return index, to.writeSnapshot(s)
}

// complete copies the files that the source lacks, but for those that may stay archived.
func (c copying) complete(from, to folder, s *stored, lacked []transfer.File) (err error) {
	left := map[string]bool{}
	var partial []transfer.File
	for _, f := range lacked {
		if left[f.Name] = f.Archived && c.stored != nil && c.stored(f); left[f.Name] {
			err = cold.Place(to.fs, to.state(0), []transfer.File{f})
		} else {
			err = cold.Complete(from.fs, from.state(s.generation), to.state(0), f, c.sources)
		}
		if errors.Is(err, disk.ErrCold) && f.MayWait() && c.mayLack != nil && c.mayLack(f) {
			f.Archived = false
			partial = append(partial, f)
		} else if err != nil {
			return err
		}
	}
	for i, f := range s.files {
		s.files[i].Archived = left[f.Name]
	}
	return cold.Defer(to.fs, to.state(0), partial)
}

func (c copying) copyLog(from, to folder, snapshot raftlog.Point) (index uint64, err error) {
	recorded, _ := from.readLogEnd() // first, since the replica may be writing; a backup has none
	in, err := raftlog.Inspect(from.fs, from.path(logName))
	if err != nil {
		return 0, err
	}
	defer in.Close()
	if err := from.checkLogEnd(recorded, in); err != nil && !c.asItIs {
		return 0, err
	}
	commit, end, err := logEnds(in, snapshot)
	if err != nil {
		return 0, err
	}
	if !c.wholeLog {
		end = commit
	}
	if c.doubt > snapshot.Index {
		commit = min(end, c.doubt-1)
	}
	out, err := raftlog.Create(to.fs, to.path(logName), snapshot)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, out.Close()) }()
	for copied := snapshot.Index; copied < end; {
		last := end
		if copied < commit {
			last = commit
		}
		entries, err := in.Entries(copied+1, last+1, maxApplyingBytes)
		if err == nil && copied == commit && c.mark != nil {
			err = c.append(out, []*pb.Entry{{Term: entries[0].Term, Data: c.mark}}, commit)
		}
		if err == nil {
			err = c.append(out, entries, commit)
		}
		if err != nil {
			return 0, err
		}
		copied += uint64(len(entries))
	}
	return end, c.addExtra(out)
}

func (c copying) addExtra(log *raftlog.Log) error {
	if len(c.extra) == 0 {
		return nil
	}
	return c.append(log, []*pb.Entry{{Term: new(log.Last().Term + 1), Data: c.extra}}, 0)
}

// append blanks changes of members, which mean nothing to a new group. commit is the source's.
func (c copying) append(log *raftlog.Log, entries []*pb.Entry, commit uint64) error {
	record := &raftlog.Record{Prev: log.Last(), Entries: slices.Clone(entries)}
	for i, e := range entries {
		if e.GetType() != pb.EntryNormal {
			record.Entries[i] = &pb.Entry{Term: e.Term}
		}
		record.State = raftlog.State{Term: e.GetTerm(), Commit: record.Prev.Index + uint64(i) + 1}
	}
	if c.members == nil {
		record.State.Commit = min(record.State.Commit, commit)
	}
	return log.Append(record)
}

// Outline gives open the snapshot in dir, which is nil at genesis, and the term of its last entry. It then gives each every
// later entry, whose command is empty if the entry is the group's own. It returns the last index that dir knows to be
// committed. It reads none of the snapshot's files, and fails wherever Salvage would on the rest.
func Outline(fs vfs.FS, dir string, open func(term uint64, s *Snapshot) error, each func(term uint64, command []byte) error) (committed uint64, err error) {
	f := folder{fs, dir}
	recorded, _ := f.readLogEnd() // a backup has none
	err = f.inspect(func(s *stored, log *raftlog.Log, commit, end uint64) error {
		if err := f.checkLogEnd(recorded, log); err != nil {
			return err
		}
		if err := open(s.point.Term, s.forMachine()); err != nil {
			return err
		}
		committed = commit
		return eachEntry(log, s.point.Index, end, func(_ uint64, term uint64, command []byte) error { return each(term, command) })
	})
	return committed, err
}
