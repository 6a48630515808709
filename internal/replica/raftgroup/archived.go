package raftgroup

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/replica/raftgroup/cold"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// A cold file leaves the disk once the log says that two stores have it, and this replica has just read it from both (R28). The next
// snapshot lists it as archived, and it is deleted when that snapshot is durable. Every later snapshot does so too, and so whoever
// installs or restores one inherits the pin.

// cacheName is the file of the extents that have been fetched for reads of archived files.
const cacheName = "cache"

// markArchived marks those of a new snapshot's cold files that may leave, and gives them. It runs on the files loop.
func (r *replica) markArchived(files []transfer.File) (leaving []transfer.File) {
	if r.g.config.Verified == nil {
		return nil
	}
	verified := r.g.config.Verified()
	for i := 0; len(verified) > 0 && i < len(files); i++ {
		if f := &files[i]; f.MayWait() && !f.Archived && verified[cold.Mark(r.identity.lineage, f)] {
			f.Archived = true
			leaving = append(leaving, *f)
		}
	}
	return leaving
}

// keepWhole takes back another replica's word that files have left, for those that this one has whole and so has not left for later.
// That word may be old, and this the last copy.
func keepWhole(files, later []transfer.File) {
	lacked := make(map[string]bool, len(later))
	for i := range later {
		lacked[later[i].Name] = true
	}
	for i := range files {
		files[i].Archived = files[i].Archived && lacked[files[i].Name]
	}
}

// Listing is the files of a replica's newest snapshot. It never changes.
type Listing struct {
	Lineage uint64
	Files   []transfer.File
	// Kept and Archived add up the files that belong on the disk, and those that have left it.
	Kept, Archived int64

	fs  *cold.FS
	dir string
}

func (g *Group) publishListing(lineage uint64, s *stored) {
	l := &Listing{Lineage: lineage, Files: s.files, fs: g.config.Cold, dir: g.folder.state(s.generation)}
	for _, f := range s.files {
		if f.Archived {
			l.Archived += f.Size
		} else {
			l.Kept += f.Size
		}
	}
	g.cold.listing.Store(l)
}

// Listing never blocks. It is empty until the replica has opened its folder.
func (g *Group) Listing() *Listing { return g.cold.listing.Load() }

// Read gives an extent of one of the files, which has its sum. After a disk.ErrCold, the extent has been sent for.
func (l *Listing) Read(p transfer.Part) (_ []byte, err error) {
	path := l.fs.PathJoin(l.dir, p.Name)
	file, err := l.fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	data := make([]byte, p.Size)
	if n, err := file.ReadAt(data, p.Offset); n < len(data) {
		return nil, err
	}
	if !p.Fits(data) { // the replica's scrub will come to it
		return nil, disk.CorruptFile(path, "has changed since its snapshot was saved")
	}
	return data, nil
}

// ReliesOnStores reports whether a replica's folder has files that have left the disk, and whether it has others still to fetch.
func ReliesOnStores(fs vfs.FS, dir string) (archived, lacking bool, _ error) {
	f := folder{fs, dir}
	s, err := f.readSnapshot(f.path(snapshotName))
	if err == nil && s.point.Index == 0 {
		err = emptyFolder(dir)
	}
	if err != nil {
		return false, false, err
	}
	lacked, err := cold.Lacked(fs, f.state(s.generation), s.files)
	for _, file := range lacked {
		archived, lacking = archived || file.Archived, lacking || !file.Archived
	}
	return archived, lacking, err
}
