package transfer

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
)

const copyBuffer = 256 << 10

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// File is a snapshot's file, with the checksum that it had when it was saved.
// Without that, a replica's undiscovered damage would spread with its snapshot.
type File struct {
	disk.File
	Sum     uint32
	Extents Extents
}

// Valid reports whether a snapshot may list a file: it must stay within its folder.
func Valid(f disk.File) bool { return f.Size >= 0 && filepath.IsLocal(f.Name) }

// MayWait reports whether a replica can serve without the file, and fetch it from anywhere later.
func (f *File) MayWait() bool { return f.Cold && f.Size > 0 && f.Extents.Bytes > 0 }

// Waits reports whether a fetch leaves the file out.
func (f *File) Waits(hotOnly bool) bool { return f.MayWait() && (hotOnly || f.Archived) }

// Bytes adds up the sizes of some files.
func Bytes(files []File) (total int64) {
	for _, f := range files {
		total += f.Size
	}
	return total
}

// Write extends the file's size and Sum, but not its Extents.
func (f *File) Write(data []byte) (int, error) {
	f.Size, f.Sum = f.Size+int64(len(data)), crc32.Update(f.Sum, castagnoli, data)
	return len(data), nil
}

func open(fs vfs.FS, path string) (vfs.File, error) {
	handle, err := fs.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, disk.CorruptFile(path, "is missing")
	}
	return handle, err
}

// readAt fills buf. A file that is too short is damaged.
func readAt(file io.ReaderAt, name string, buf []byte, offset int64) error {
	if len(buf) == 0 {
		return nil
	}
	n, err := file.ReadAt(buf, offset)
	switch {
	case n == len(buf):
		return nil
	case errors.Is(err, io.EOF):
		return disk.CorruptFile(name, "is cut short")
	}
	return fmt.Errorf("read %s: %w", name, err)
}

func copyRange(to io.Writer, file io.ReaderAt, name string, from, end int64) error {
	buf := make([]byte, min(end-from, copyBuffer))
	for ; from < end; from += copyBuffer {
		part := buf[:min(end-from, copyBuffer)]
		if err := readAt(file, name, part, from); err != nil {
			return err
		}
		if _, err := to.Write(part); err != nil {
			return err
		}
	}
	return nil
}

// Pinned is a set of files that stay readable if the machine deletes them. Cold files are the exception, and are opened only when they
// are read. They are hardly ever deleted, and ten years have more of them than a process may have open.
type Pinned struct {
	files   []File
	paths   []string
	handles []*disk.Handle
	all     *disk.Handles
}

// Pin takes files that are relative to dir.
func Pin(fs vfs.FS, dir string, files []File) (*Pinned, error) {
	p := &Pinned{all: &disk.Handles{FS: fs, Most: 1}}
	for _, f := range files {
		path := fs.PathJoin(dir, f.Name)
		handle, err := p.all.Resting(path, 0)
		if err == nil && !f.Cold {
			err = handle.Keep()
		}
		if err != nil {
			return nil, errors.Join(err, p.Close())
		}
		p.files, p.paths, p.handles = append(p.files, f), append(p.paths, path), append(p.handles, handle)
	}
	return p, nil
}

// addHead pins the whole of one more file, in first place.
func (p *Pinned) addHead(fs vfs.FS, path string) error {
	handle, err := open(fs, path)
	if err != nil {
		return err
	}
	p.paths, p.handles = slices.Insert(p.paths, 0, path), slices.Insert(p.handles, 0, p.all.Kept(path, handle))
	info, err := handle.Stat()
	if err == nil {
		p.files = slices.Insert(p.files, 0, File{File: disk.File{Name: path, Size: info.Size()}, Sum: disk.SealedSum})
	}
	return err
}

// CopyTo checks the files and copies them, durably, under dir.
func (p *Pinned) CopyTo(fs vfs.FS, dir string) error {
	for i, f := range p.files {
		path := fs.PathJoin(dir, f.Name)
		out, err := create(fs, path)
		if err != nil {
			return err
		}
		if err := errors.Join(p.read(i, out), out.Sync(), out.Close(), disk.SyncDir(fs, fs.PathDir(path))); err != nil {
			return err
		}
	}
	return nil
}

// Verify checks the files.
func (p *Pinned) Verify() error {
	for i := range p.files {
		if err := p.read(i, io.Discard); err != nil {
			return err
		}
	}
	return nil
}

// read checks file i as it writes it to out.
func (p *Pinned) read(i int, out io.Writer) error {
	return copyRange(io.MultiWriter(checking(&p.files[i], p.paths[i], 0), out), p.handles[i], p.paths[i], 0, p.files[i].Size)
}

func create(fs vfs.FS, path string) (vfs.File, error) {
	if err := disk.MakeDir(fs, fs.PathDir(path)); err != nil {
		return nil, err
	}
	return fs.Create(path, vfs.WriteCategoryUnspecified)
}

// Close lets go of the files.
func (p *Pinned) Close() (err error) {
	for _, handle := range p.handles {
		err = errors.Join(err, handle.Close())
	}
	p.handles = nil
	return err
}
