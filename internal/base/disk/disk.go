// Package disk holds what every on-disk format shares: the errors for damage
// and for unknown versions, the checksum, and small files written atomically.
package disk

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrCorrupt means that data is missing or is not what was written. The replica then
// mends it, or is rebuilt from its peers.
var ErrCorrupt = errors.New("damaged data")

// ErrVersion means that data is intact, but in a format that this release doesn't read.
// Nothing is rebuilt or deleted because of it.
var ErrVersion = errors.New("unknown format version")

// NoRoom reports whether a write failed because the disk is full, or the user's quota on it is spent.
func NoRoom(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// Corruptf describes damage.
func Corruptf(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrCorrupt, fmt.Sprintf(format, args...))
}

// CorruptFile describes damage to one file, which may then be mended by itself. The words follow its path.
func CorruptFile(path, format string, args ...any) error {
	return &fileDamage{path, Corruptf("%s %s", path, fmt.Sprintf(format, args...))}
}

type fileDamage struct {
	path string
	error
}

func (d *fileDamage) Unwrap() error { return d.error }

// DamagedFile gives the path that CorruptFile was given for err, or "".
func DamagedFile(err error) string {
	if d, ok := errors.AsType[*fileDamage](err); ok {
		return d.path
	}
	return ""
}

// CheckVersion refuses any version of the named format but the one wanted.
func CheckVersion(what string, got, want byte) error {
	if got != want {
		return fmt.Errorf("%w: %s has version %d and this release reads %d; run the release that wrote it, or a later one", ErrVersion, what, got, want)
	}
	return nil
}

// File is a file that a snapshot needs. Its first Size bytes never change.
type File struct {
	Name string
	Size int64
	// Cold says that the file will not grow, and that neither a start nor a step reads it. A replica may serve before it has such a file (R28).
	Cold bool
	// Archived says that a Cold file has left the disk, since two stores have it. The Raft group sets it.
	Archived bool
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// SumSize is what Seal adds.
const SumSize = 4

// Sum is the checksum of every format, CRC-32C.
func Sum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// Seal appends the checksum of buf[from:].
func Seal(buf []byte, from int) []byte {
	return binary.LittleEndian.AppendUint32(buf, Sum(buf[from:]))
}

// Unseal checks and strips what Seal added. Empty content counts as damage,
// since zeroed space would otherwise pass. For a file's content, what is its path.
func Unseal(what string, sealed []byte) ([]byte, error) {
	n := len(sealed) - SumSize
	if n <= 0 || Sum(sealed[:n]) != binary.LittleEndian.Uint32(sealed[n:]) {
		return nil, CorruptFile(what, "fails its checksum")
	}
	return sealed[:n], nil
}

// ReadSealed fills buf from offset and unseals it. A short file is damage.
func ReadSealed(f io.ReaderAt, what string, buf []byte, offset int64) ([]byte, error) {
	if n, err := f.ReadAt(buf, offset); n < len(buf) {
		if err == nil || errors.Is(err, io.EOF) {
			return nil, CorruptFile(what, "is cut short")
		}
		return nil, fmt.Errorf("read %s: %w", what, err)
	}
	return Unseal(what, buf)
}

// WriteFile durably replaces a file with a version, the parts of its data and a checksum.
func WriteFile(fs vfs.FS, path string, version byte, parts ...[]byte) error {
	return WriteLongFile(fs, path, version, parts, nil)
}

// WriteLongFile is WriteFile for data that goes on with what rest writes, unless that is nil.
func WriteLongFile(fs vfs.FS, path string, version byte, parts [][]byte, rest func(io.Writer) error) error {
	temporary := path + ".tmp"
	f, err := fs.Create(temporary, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err = writeSealed(f, append([][]byte{{version}}, parts...), rest); err == nil {
		err = f.Sync()
	}
	if err = errors.Join(err, f.Close()); err != nil {
		return err
	}
	if err := fs.Rename(temporary, path); err != nil {
		return err
	}
	return SyncDir(fs, fs.PathDir(path))
}

// writeSealed writes a large file out as it goes. Left to one fsync, it would hold up the Raft log's.
func writeSealed(f vfs.File, parts [][]byte, rest func(io.Writer) error) error {
	const buffer, writeOutEvery = 64 << 10, 1 << 20
	out := &summingWriter{to: bufio.NewWriterSize(vfs.NewSyncingFile(f, vfs.SyncingFileOptions{BytesPerSync: writeOutEvery}), buffer)}
	for _, part := range parts {
		_, _ = out.Write(part) // Flush reports any error
	}
	if rest != nil {
		if err := rest(out); err != nil {
			return err
		}
	}
	_, _ = out.Write(binary.LittleEndian.AppendUint32(nil, out.sum))
	return out.to.Flush()
}

// summingWriter keeps the checksum of what it is given.
type summingWriter struct {
	to  *bufio.Writer
	sum uint32
}

func (w *summingWriter) Write(data []byte) (int, error) {
	for piece := range slices.Chunk(data, w.to.Size()) { // a larger one would go straight to the file, which may change it
		w.sum = crc32.Update(w.sum, castagnoli, piece)
		if _, err := w.to.Write(piece); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

// ReadFile reads what WriteFile wrote. A missing file gives os.ErrNotExist.
func ReadFile(fs vfs.FS, path string, version byte) ([]byte, error) {
	got, content, err := ReadAnyVersion(fs, path)
	if err != nil {
		return nil, err
	}
	return content, CheckVersion(path, got, version)
}

// ReadAnyVersion is ReadFile for a caller that checks the version itself.
func ReadAnyVersion(fs vfs.FS, path string) (version byte, _ []byte, _ error) {
	f, err := fs.Open(path)
	if err != nil {
		return 0, nil, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return 0, nil, err
	}
	content, err := ReadSealed(f, path, make([]byte, info.Size()), 0)
	if err != nil {
		return 0, nil, err
	}
	return content[0], content[1:], nil
}

// CheckFile is ReadFile for an open file that may be too large for memory. It gives a reader of the content.
func CheckFile(f *os.File, version byte) (*io.SectionReader, error) {
	sum, first := crc32.New(castagnoli), make([]byte, 1)
	size, err := io.Copy(sum, f)
	if err != nil {
		return nil, err
	} else if size <= SumSize || sum.Sum32() != SealedSum {
		return nil, Corruptf("%s fails its checksum", f.Name())
	}
	if _, err := f.ReadAt(first, 0); err != nil {
		return nil, err
	}
	return io.NewSectionReader(f, 1, size-1-SumSize), CheckVersion(f.Name(), first[0], version)
}

// SyncDir makes the creations, renames and removals in a directory durable.
func SyncDir(fs vfs.FS, dir string) error {
	d, err := fs.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

// MakeDir creates a directory and any missing parents, durably.
func MakeDir(fs vfs.FS, dir string) error {
	parent := fs.PathDir(dir)
	if parent == dir {
		return nil
	}
	if _, err := fs.Stat(dir); err == nil {
		// A process may have been killed between making it and syncing its parent.
		if err := SyncDir(fs, parent); !errors.Is(err, os.ErrPermission) {
			return err
		}
		return nil
	}
	if err := MakeDir(fs, parent); err != nil {
		return err
	}
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return SyncDir(fs, parent)
}

// BytesUnder adds up the files at or below a path, leaving out any that it can't see.
func BytesUnder(fs vfs.FS, path string) (bytes int64) {
	if info, err := fs.Stat(path); err == nil && !info.IsDir() {
		return info.Size()
	}
	names, _ := fs.List(path)
	for _, name := range names {
		bytes += BytesUnder(fs, fs.PathJoin(path, name))
	}
	return bytes
}
