package transfer

import (
	"errors"
	"hash/crc32"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/wire"
)

// Extents names a file's content: it has the XXH3 of each run of so many Bytes, and of what is left at the end.
// The file's CRC can't do that, since in a file of sealed records it depends only on their lengths.
// The zero value is that of a file that has only its CRC.
type Extents struct {
	Bytes int64
	Sums  []uint64
}

// Append encodes the extents.
func (e Extents) Append(dst []byte) []byte {
	return wire.Words(wire.Uint(dst, uint64(e.Bytes)), e.Sums...)
}

// ReadExtents decodes those of a file of some size.
func ReadExtents(in *wire.Reader, size int64) (e Extents) {
	if e.Bytes = int64(in.Below(maxChunk + 1)); e.Bytes == 0 {
		return e
	}
	for left := size; left > 0 && in.Err() == nil; left -= e.Bytes {
		if sum := in.Fixed(8); len(sum) == 8 {
			e.Sums = append(e.Sums, le.Uint64(sum))
		}
	}
	return e
}

// Same reports whether two files are sure to have the same content.
func (f *File) Same(o *File) bool {
	return f.Extents.Bytes > 0 && f.Extents.Bytes == o.Extents.Bytes && f.Size == o.Size && slices.Equal(f.Extents.Sums, o.Extents.Sums)
}

// extentAt gives the bounds of the extent that has an offset. A file with no Extents is one extent.
func (f *File) extentAt(offset int64) (from, end int64) {
	if f.Extents.Bytes == 0 {
		return 0, f.Size
	}
	from = offset - offset%f.Extents.Bytes
	return from, min(from+f.Extents.Bytes, f.Size)
}

// Extent names one of the file's Extents.
func (f *File) Extent(i int) Part {
	from, end := f.extentAt(int64(i) * f.Extents.Bytes)
	return Part{Name: f.Name, Offset: from, Size: end - from, Sum: f.Extents.Sums[i]}
}

// Holds reports whether data is sure to be the extent that begins at an offset.
func (f *File) Holds(offset int64, data []byte) bool {
	_, end := f.extentAt(offset)
	return f.Extents.Bytes > 0 && int64(len(data)) == end-offset && xxh3.Hash(data) == f.Extents.Sums[offset/f.Extents.Bytes]
}

// A checker checks every extent whose bytes it is given in order. The zero value is ready for use.
type checker struct {
	file *File
	next int64
	crc  uint32
	hash xxh3.Hasher
}

// add takes some bytes of the file at a path.
func (c *checker) add(f *File, path string, offset int64, data []byte) error {
	for len(data) > 0 {
		from, end := f.extentAt(offset)
		part := data[:min(int64(len(data)), end-offset)]
		if offset == from {
			c.file, c.next, c.crc = f, from, 0
			c.hash.Reset()
		}
		if c.file == f && c.next == offset && !c.extend(part, end) {
			return disk.CorruptFile(path, "has changed since its snapshot was saved")
		}
		offset, data = offset+int64(len(part)), data[len(part):]
	}
	return nil
}

// extend reports whether the extent is as it should be, as far as can be told yet.
func (c *checker) extend(part []byte, end int64) bool {
	c.next += int64(len(part))
	e := c.file.Extents
	if e.Bytes == 0 {
		c.crc = crc32.Update(c.crc, castagnoli, part)
		return c.next < end || c.crc == c.file.Sum
	}
	_, _ = c.hash.Write(part) // never fails
	return c.next < end || c.hash.Sum64() == e.Sums[(end-1)/e.Bytes]
}

// checking gives a writer that checks a file from the start of an extent on.
func checking(f *File, path string, offset int64) io.Writer {
	var c checker
	return writerFunc(func(data []byte) error {
		offset += int64(len(data))
		return c.add(f, path, offset-int64(len(data)), data)
	})
}

// summing gives a writer that adds extents to e, which must end with a whole one.
func summing(e *Extents) io.Writer {
	var hash xxh3.Hasher
	filled := e.Bytes
	return writerFunc(func(data []byte) error {
		for len(data) > 0 && e.Bytes > 0 {
			if filled == e.Bytes {
				hash.Reset()
				e.Sums, filled = append(e.Sums, 0), 0
			}
			n := min(int64(len(data)), e.Bytes-filled)
			_, _ = hash.Write(data[:n]) // never fails
			e.Sums[len(e.Sums)-1], filled, data = hash.Sum64(), filled+n, data[n:]
		}
		return nil
	})
}

type writerFunc func([]byte) error

func (w writerFunc) Write(data []byte) (int, error) { return len(data), w(data) }

// oldExtents is how many extents one call of Summarize may read of files from before there were Extents, though it finishes a
// file that it has begun. That spreads the work on years of history over many snapshots.
const oldExtents = 256

// Summarize checksums files in dir, and gives them Extents of a size unless that is zero. It reads little but what the previous snapshot didn't cover.
func Summarize(fs vfs.FS, dir string, files []disk.File, previous []File, extentBytes int64) ([]File, error) {
	known := make(map[string]File, len(previous))
	for _, f := range previous {
		known[f.Name] = f
	}
	summed, budget := make([]File, len(files)), oldExtents*extentBytes
	for i, want := range files {
		old := known[want.Name]
		if old.Size > want.Size {
			old = File{}
		}
		f := &summed[i]
		*f = old
		f.Name, f.Cold = want.Name, want.Cold
		if old.Extents.Bytes == 0 && (old.Size == 0 || budget > 0) {
			f.Extents.Bytes, budget = min(extentBytes, maxChunk), budget-old.Size
		}
		if f.Size == want.Size && (f.Size == 0 || f.Extents.Bytes == old.Extents.Bytes) {
			continue
		}
		if err := f.grow(fs, fs.PathJoin(dir, f.Name), &old, want.Size); err != nil {
			return nil, err
		}
	}
	return summed, nil
}

// grow extends f's sums. The bytes that it must read again are checked against old's.
func (f *File) grow(fs vfs.FS, path string, old *File, size int64) error {
	handle, err := open(fs, path)
	if err != nil {
		return err
	}
	from := old.Size
	if f.Extents.Bytes > 0 {
		from, _ = old.extentAt(old.Size)
		f.Extents.Sums = slices.Clone(old.Extents.Sums[:from/f.Extents.Bytes])
	}
	extents := summing(&f.Extents)
	if err = copyRange(io.MultiWriter(checking(old, path, from), extents), handle, path, from, old.Size); err == nil {
		err = copyRange(io.MultiWriter(f, extents), handle, path, old.Size, size)
	}
	return errors.Join(err, handle.Close())
}
