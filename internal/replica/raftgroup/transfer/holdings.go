package transfer

import (
	"bytes"
	"errors"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
)

// longerSuffix marks a file that was in the place of a shorter one. It stays until that one has been made from it.
const longerSuffix = ".longer"

// Split divides a snapshot's files by whether another snapshot has the same content under the same name.
func Split(files, others []File) (shared, rest []File) {
	byName := make(map[string]*File, len(others))
	for i := range others {
		byName[others[i].Name] = &others[i]
	}
	for i, f := range files {
		if o := byName[f.Name]; o != nil && o.Same(&files[i]) {
			shared = append(shared, f)
		} else {
			rest = append(rest, f)
		}
	}
	return shared, rest
}

// holdings finds the bytes that a replica already has: in the files of its own state, and in what earlier fetches have left.
// None of that is trusted. Whatever it gives has been compared with an extent's sum, or must be with the source's bytes.
type holdings struct {
	fs          vfs.FS
	dir, ownDir string
	// bySum has the extents of those of the replica's own files that the snapshot doesn't share.
	bySum map[uint64]location
	// copies are the files that may have the bytes of the file being fetched. The first is that file itself.
	copies []location
}

// A location is a path with an offset: that of an extent, or the file's end.
type location struct {
	path   string
	offset int64
}

func newHoldings(fs vfs.FS, dir, ownDir string, own []File) *holdings {
	h := &holdings{fs: fs, dir: dir, ownDir: ownDir, bySum: map[uint64]location{}}
	for _, f := range own {
		path := fs.PathJoin(ownDir, f.Name)
		for i, sum := range f.Extents.Sums {
			h.bySum[sum] = location{path, int64(i) * f.Extents.Bytes}
		}
	}
	return h
}

// sizeOf gives -1 for a file that can't be seen.
func sizeOf(fs vfs.FS, path string) int64 {
	if info, err := fs.Stat(path); err == nil {
		return info.Size()
	}
	return -1
}

// begin turns to a file.
func (h *holdings) begin(f *File) error {
	path := h.fs.PathJoin(h.dir, f.Name)
	if sizeOf(h.fs, path) > f.Size {
		if err := h.fs.Rename(path, path+longerSuffix); err != nil {
			return err
		}
	}
	h.copies = h.copies[:0]
	for _, path := range []string{path, path + longerSuffix, h.fs.PathJoin(h.ownDir, f.Name)} {
		h.copies = append(h.copies, location{path, sizeOf(h.fs, path)})
	}
	return nil
}

// held is bytes that the replica has.
type held struct {
	data []byte
	// sure says that they are all that was wanted, and right. inPlace says that they need not be written.
	sure, inPlace bool
}

// find gives the bytes from one offset to another of the current file, or else the longest start of them that may be right.
// If the file has Extents, the offsets must be an extent's.
func (h *holdings) find(f *File, from, end int64) (best held) {
	for i, c := range h.copies {
		if size := min(c.offset, end) - from; size > int64(len(best.data)) || size == end-from && f.Extents.Bytes > 0 {
			data := h.read(c.path, from, from+size)
			if f.Holds(from, data) {
				return held{data, true, i == 0}
			} else if len(data) > len(best.data) {
				best = held{data, false, i == 0}
			}
		}
	}
	if f.Extents.Bytes > 0 {
		if at, ok := h.bySum[f.Extents.Sums[from/f.Extents.Bytes]]; ok {
			if data := h.read(at.path, at.offset, at.offset+end-from); f.Holds(from, data) {
				return held{data: data, sure: true}
			}
		}
	}
	return best
}

// read gives nil for what can't be read. It passes the page cache by, which may hide the very damage that a fetch is to repair.
func (h *holdings) read(path string, from, end int64) []byte {
	buf := bytes.NewBuffer(make([]byte, 0, end-from))
	if disk.CopyUncached(buf, h.fs, path, from, end) != nil {
		return nil
	}
	return buf.Bytes()
}

// prune removes from a folder all but some files, and perhaps their longer forerunners. It syncs every folder.
func prune(fs vfs.FS, dir string, files []File, keepLonger bool) error {
	wanted := make(map[string]bool, len(files))
	for _, f := range files {
		wanted[fs.PathJoin(dir, f.Name)] = true
	}
	if err := disk.MakeDir(fs, dir); err != nil {
		return err
	}
	return pruneDir(fs, dir, func(path string) bool {
		return wanted[path] || keepLonger && wanted[strings.TrimSuffix(path, longerSuffix)]
	})
}

func pruneDir(fs vfs.FS, dir string, wanted func(path string) bool) error {
	names, err := fs.List(dir)
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		path := fs.PathJoin(dir, name)
		info, err := fs.Stat(path)
		switch {
		case err != nil:
		case info.IsDir():
			err = pruneDir(fs, path, wanted)
		case !wanted(path):
			err = fs.Remove(path)
		}
		if err != nil {
			return err
		}
	}
	return disk.SyncDir(fs, dir)
}

// ErrIncomplete means that a replica no longer has a file that a fetch left out as its own.
var ErrIncomplete = errors.New("a file that the fetch relied on is gone")

// Assemble durably links a fetched snapshot's files into the new folder to: those that the fetch left in dir, and the rest from the
// replica's own. Both other folders stay as they are. Nothing may write to them any more, unless to is removed first.
// After StartHot, it gives the files that have been left for later. Of each it links the most that either folder has, right or wrong.
func Assemble(fs vfs.FS, to string, files []File, hotOnly bool, dir, ownDir string, own []File) (later []File, _ error) {
	shared, _ := Split(files, own)
	isOwn, folders := map[string]bool{}, []string{to}
	for _, f := range shared {
		isOwn[f.Name] = true
	}
	if err := disk.MakeDir(fs, to); err != nil {
		return nil, err
	}
	for _, f := range files {
		from, ownPath, path := fs.PathJoin(dir, f.Name), fs.PathJoin(ownDir, f.Name), fs.PathJoin(to, f.Name)
		fetched, ownSize, waits := sizeOf(fs, from), sizeOf(fs, ownPath), f.Waits(hotOnly)
		switch {
		case fetched == f.Size && !waits:
		case isOwn[f.Name] && ownSize >= f.Size:
			from = ownPath
		case !waits:
			return nil, ErrIncomplete
		default:
			if later = append(later, f); max(fetched, ownSize) <= 0 {
				continue
			} else if ownSize > fetched {
				from = ownPath
			}
		}
		if folder := fs.PathDir(path); !slices.Contains(folders, folder) {
			if err := disk.MakeDir(fs, folder); err != nil {
				return nil, err
			}
			folders = append(folders, folder)
		}
		if err := vfs.LinkOrCopy(fs, from, path); err != nil {
			return nil, err
		}
	}
	for _, folder := range folders {
		if err := disk.SyncDir(fs, folder); err != nil {
			return nil, err
		}
	}
	return later, nil
}
