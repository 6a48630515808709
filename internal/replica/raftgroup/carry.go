package raftgroup

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/replica/raftgroup/cold"
	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// This file takes a replica's folder apart for storage elsewhere, and puts such parts together again.

// LineageOf gives the lineage of a replica's folder. A copy that Export or a Layer made has none.
func LineageOf(fs vfs.FS, dir string) (uint64, error) {
	id, err := folder{fs, dir}.readAnyIdentity()
	return id.lineage, err
}

// ReadPart gives what a stopped replica's folder has of part of a file, or has retained of it, right or wrong.
func ReadPart(fs vfs.FS, dir string, p transfer.Part) []byte {
	states, _ := folder{fs, dir}.states()
	if len(states) == 0 {
		return nil
	}
	if data := transfer.ReadPart(fs, states[0], p, nil); p.Fits(data) {
		return data
	}
	return transfer.ReadPart(fs, fs.PathJoin(dir, retainedName), p, nil)
}

// CommittedIn gives the entries from first to last if the copy in dir knows them all to be committed, and otherwise nil.
func CommittedIn(fs vfs.FS, dir string, first, last uint64) (entries []*pb.Entry) {
	_ = folder{fs, dir}.inspect(func(_ *stored, log *raftlog.Log, commit, _ uint64) error { // a copy that can't be read has none
		for log.Base().Index < first && first <= last && last <= commit {
			some, err := log.Entries(first, last+1, maxApplyingBytes)
			if err != nil {
				return err
			}
			entries, first = append(entries, some...), first+uint64(len(some))
		}
		return nil
	})
	if first <= last {
		return nil
	}
	return entries
}

// ArchivedIn lists the files that have left a replica's disk. A folder with no snapshot has none.
func ArchivedIn(fs vfs.FS, dir string) []transfer.File {
	f := folder{fs, dir}
	s, err := f.readSnapshot(f.path(snapshotName))
	if err != nil {
		return nil
	}
	return slices.DeleteFunc(s.files, func(file transfer.File) bool { return !file.Archived })
}

// HeldSnapshot is a folder's newest snapshot. Its files stay readable until Close, even if the replica deletes them.
// Cold files are the exception: they are many, seldom read and hardly ever deleted, so each is opened only when it is read.
type HeldSnapshot struct {
	Point raftlog.Point
	// Description has all of the snapshot but its Files. It has no name.
	Description HeldFile
	Files       []HeldFile
	// Origin names the copy of the files. Snapshots of one origin agree on every byte that both list under one name.
	// It is empty if the folder is not a replica's.
	Origin string
}

// HeldFile is an open file of a snapshot. The reader must compare it with its checksum.
type HeldFile struct {
	transfer.File
	Content interface {
		io.ReaderAt
		io.Closer
	}
}

// HoldSnapshot opens the newest snapshot in dir. If a running replica replaces it meanwhile, the
// error wraps disk.ErrCorrupt or os.ErrNotExist, and another try will do.
// If the replica lacks cold files, fs must be its disk.Partial, or there must be sources. Reads of those files may fail.
func HoldSnapshot(fs vfs.FS, dir string, sources ...cold.Source) (_ *HeldSnapshot, err error) {
	f, h := folder{fs, dir}, new(HeldSnapshot)
	defer func() {
		if err != nil {
			err = errors.Join(err, h.Close())
		}
	}()
	before, _ := f.readAnyIdentity()
	description, err := fs.Open(f.path(snapshotName))
	if err != nil {
		return nil, err
	}
	s, err := h.describe(description)
	if err != nil {
		return nil, err
	}
	_, guarded := fs.(disk.Partial)
	lacked, _ := cold.Lacked(fs, f.state(s.generation), s.files)
	if !guarded && sources == nil && slices.ContainsFunc(lacked, func(f transfer.File) bool { return !f.Archived }) {
		return nil, fmt.Errorf("%w: this replica is still fetching the history; use another, or wait until `meridian status` no longer says so", disk.ErrCold)
	}
	rested := &disk.Handles{FS: fs, Most: 1}
	for _, file := range s.files {
		if !guarded && file.Waits(sources != nil) { // any cold file may leave while it is read
			h.Files = append(h.Files, HeldFile{file, &cold.Reader{FS: fs, Dir: f.state(s.generation), File: file, Sources: sources}})
			continue
		} else if file.Cold {
			h.Files = append(h.Files, HeldFile{file, rested.Unopened(fs.PathJoin(f.state(s.generation), file.Name))})
			continue
		}
		content, err := fs.Open(fs.PathJoin(f.state(s.generation), file.Name))
		if errors.Is(err, os.ErrNotExist) {
			err = disk.Corruptf("%s of the snapshot in %s is missing", file.Name, dir)
		}
		if err != nil {
			return nil, err
		}
		h.Files = append(h.Files, HeldFile{file, content})
	}
	if after, err := f.readAnyIdentity(); err == nil && string(after.name()) == string(before.name()) {
		h.Origin = string(wire.Uint(after.name(), s.generation))
	}
	return h, nil
}

// describe reads only the start of the description, since the machine's state can be large.
func (h *HeldSnapshot) describe(content vfs.File) (*stored, error) {
	d := &h.Description
	d.Content = content
	info, err := content.Stat()
	if err != nil {
		return nil, err
	}
	d.Size, d.Sum = info.Size(), disk.SealedSum
	for size := int64(64 << 10); ; size *= 4 {
		start := make([]byte, min(size, d.Size))
		if _, err := io.ReadFull(io.NewSectionReader(d.Content, 0, d.Size), start); err != nil {
			return nil, err
		}
		in := wire.Reader{Rest: start}
		if s, err := decodeSnapshot(in.Byte(), &in); err == nil { // the replica has checked the version
			h.Point = s.point
			return s, nil
		}
		if size >= d.Size {
			return nil, disk.Corruptf("the snapshot is malformed")
		}
	}
}

// Close lets go of the files.
func (h *HeldSnapshot) Close() (err error) {
	for _, f := range append(h.Files, h.Description) {
		if f.Content != nil {
			err = errors.Join(err, f.Content.Close())
		}
	}
	h.Files, h.Description.Content = nil, nil
	return err
}

// ReadLog calls read with the log that follows a snapshot of dir, the last index that it knows to be
// committed, and the last that it holds. The replica may be running, as for HoldSnapshot.
func ReadLog(fs vfs.FS, dir string, snapshot raftlog.Point, read func(log *raftlog.Log, commit, end uint64) error) error {
	f := folder{fs, dir}
	recorded, _ := f.readLogEnd() // first, since the replica may be writing; a backup has none
	log, err := raftlog.Inspect(fs, f.path(logName))
	if err != nil {
		return err
	}
	defer log.Close()
	if err := f.checkLogEnd(recorded, log); err != nil {
		return err
	}
	commit, end, err := logEnds(log, snapshot)
	if err != nil {
		return err
	}
	return read(log, commit, end)
}

// Layer builds a folder like the one that Export or Salvage writes. The folder counts as a copy only after Finish.
type Layer struct {
	to  folder
	log *raftlog.Log
	// left has the files that the copy goes without.
	left map[string]bool
	// folders has those that Create has made, under mu. Finish syncs each once, for all its files.
	mu      sync.Mutex
	folders []string
}

// NewLayer begins a copy, in a folder that holds none, of the snapshot at a point.
func NewLayer(fs vfs.FS, dir string, snapshot raftlog.Point) (*Layer, error) {
	l := &Layer{to: folder{fs, dir}}
	if err := l.to.checkVacant(); err != nil {
		return nil, err
	}
	var err error
	l.log, err = raftlog.Create(fs, l.to.path(logName), snapshot)
	return l, err
}

// Create makes one of the snapshot's files, which must be closed before Finish. Calls may overlap.
func (l *Layer) Create(name string) (io.WriteCloser, error) {
	if !transfer.Valid(disk.File{Name: name}) {
		return nil, disk.Corruptf("a snapshot can't list %q", name)
	}
	fs := l.to.fs
	path := fs.PathJoin(l.to.state(0), name)
	if err := l.makeFolder(fs.PathDir(path)); err != nil {
		return nil, err
	}
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	return laidFile{file}, err
}

func (l *Layer) makeFolder(dir string) (err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !slices.Contains(l.folders, dir) {
		if err = disk.MakeDir(l.to.fs, dir); err == nil {
			l.folders = append(l.folders, dir)
		}
	}
	return err
}

type laidFile struct{ vfs.File }

func (f laidFile) Close() error { return errors.Join(f.Sync(), f.File.Close()) }

// Append adds the next entries. The committed ones must come first.
func (l *Layer) Append(entries []*pb.Entry, committed bool) error {
	record := &raftlog.Record{Prev: l.log.Last(), Entries: entries, State: l.log.State()}
	if record.State.Term = entries[len(entries)-1].GetTerm(); committed {
		record.State.Commit = record.Prev.Index + uint64(len(entries))
	}
	return l.log.Append(record)
}

// StateIn gives the Snapshot.State in the content of a HeldSnapshot's Description.
func StateIn(description []byte) ([]byte, error) {
	s, err := decodeDescription(description)
	if err != nil {
		return nil, err
	}
	return s.state, nil
}

// FilesIn gives the files in the content of a HeldSnapshot's Description.
func FilesIn(description []byte) ([]transfer.File, error) {
	s, err := decodeDescription(description)
	if err != nil {
		return nil, err
	}
	return s.files, nil
}

func (l *Layer) decode(description []byte) (*stored, error) {
	s, err := decodeDescription(description)
	if err == nil && s.point != l.log.Base() {
		return nil, disk.Corruptf("the snapshot is malformed")
	}
	return s, err
}

func decodeDescription(description []byte) (*stored, error) {
	content, err := disk.Unseal("the snapshot", description)
	if err == nil {
		err = checkVersion("the snapshot", content[0], coldVersion)
	}
	if err != nil {
		return nil, err
	}
	s, err := decodeSnapshot(content[0], &wire.Reader{Rest: content[1:]})
	if err != nil {
		return nil, disk.Corruptf("the snapshot is malformed")
	}
	return s, nil
}

// Defer leaves out those of a Description's cold files that may accepts, and names them. The replica that is restored from the copy fetches them.
func (l *Layer) Defer(description []byte, may func(transfer.File) bool) (left map[string]bool, _ error) {
	s, err := l.decode(description)
	if err != nil {
		return nil, err
	}
	left = map[string]bool{}
	later := slices.DeleteFunc(s.files, func(f transfer.File) bool { return !f.MayWait() || !may(f) })
	for _, f := range later {
		left[f.Name] = true
	}
	l.left = left
	return left, errors.Join(disk.MakeDir(l.to.fs, l.to.state(0)), cold.Defer(l.to.fs, l.to.state(0), later))
}

// Lack notes that some cold files have been written only in part. The replica that is restored from the copy keeps asking for the rest.
func (l *Layer) Lack(description []byte, names []string) error {
	s, err := l.decode(description)
	if err != nil {
		return err
	}
	var lacked []transfer.File
	for _, f := range s.files {
		if f.Archived = f.Archived && l.left[f.Name]; l.left[f.Name] || slices.Contains(names, f.Name) {
			lacked = append(lacked, f)
		}
	}
	return cold.Defer(l.to.fs, l.to.state(0), lacked)
}

// Finish ends the copy with the content of a HeldSnapshot's Description.
func (l *Layer) Finish(description []byte) error {
	s, err := l.decode(description)
	if err != nil {
		return errors.Join(err, l.Abandon())
	}
	s.generation = 0
	for i, f := range s.files { // a file that has been laid may be its last copy, so it must be verified again before it leaves
		s.files[i].Archived = f.Archived && l.left[f.Name]
	}
	err = errors.Join(l.log.Close(), disk.MakeDir(l.to.fs, l.to.state(0)))
	for _, dir := range l.folders {
		err = errors.Join(err, disk.SyncDir(l.to.fs, dir))
	}
	if err != nil {
		return err
	}
	return l.to.writeSnapshot(s)
}

// Abandon removes what has been written.
func (l *Layer) Abandon() error {
	return errors.Join(l.log.Close(), l.to.fs.RemoveAll(l.to.path(logName)), l.to.fs.RemoveAll(l.to.state(0)))
}
