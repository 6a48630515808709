package link

import (
	"io"
	"maps"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// pagedDisk is a disk in memory whose files grow by pages. vfs.MemFS, which keeps the names, lengthens a file
// a byte at a time and moves it as it grows. A sheaf's files have gigabytes.
type pagedDisk struct {
	vfs.FS
	contents map[string]*pages
}

const pageBytes = 32 << 10

type pages struct {
	all  [][]byte // a page is nil until it is written
	size int64
}

type pagedFile struct {
	vfs.File
	*pages
	next int64
}

func newDisk() vfs.FS { return pagedDisk{vfs.NewMem(), map[string]*pages{}} }

func (d pagedDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.Open(name, options...)
	return d.opened(name, f), err
}

func (d pagedDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.OpenReadWrite(name, category, options...)
	return d.opened(name, f), err
}

func (d pagedDisk) opened(name string, f vfs.File) vfs.File {
	if f == nil {
		return nil
	}
	if d.contents[name] == nil {
		d.contents[name] = &pages{}
	}
	return &pagedFile{File: f, pages: d.contents[name]}
}

func (d pagedDisk) Remove(name string) error {
	delete(d.contents, name)
	return d.FS.Remove(name)
}

func (d pagedDisk) RemoveAll(name string) error {
	maps.DeleteFunc(d.contents, func(path string, _ *pages) bool { return path == name || strings.HasPrefix(path, name+"/") })
	return d.FS.RemoveAll(name)
}

func (f *pagedFile) WriteAt(data []byte, at int64) (n int, _ error) {
	f.size = max(f.size, at+int64(len(data)))
	f.all = append(f.all, make([][]byte, int(f.size/pageBytes)+1-len(f.all))...)
	for n < len(data) {
		page, from := &f.all[(at+int64(n))/pageBytes], int((at+int64(n))%pageBytes)
		if end := min(from+len(data)-n, pageBytes); end > len(*page) {
			*page = append(*page, make([]byte, end-len(*page))...)
		}
		n += copy((*page)[from:], data[n:])
	}
	return n, nil
}

func (f *pagedFile) ReadAt(data []byte, at int64) (n int, err error) {
	if left := max(f.size-at, 0); left < int64(len(data)) {
		data, err = data[:left], io.EOF
	}
	for n < len(data) {
		page, from := f.all[(at+int64(n))/pageBytes], int((at+int64(n))%pageBytes)
		part := data[n:min(n+pageBytes-from, len(data))]
		clear(part[copy(part, page[min(from, len(page)):]):])
		n += len(part)
	}
	return n, err
}

func (f *pagedFile) Read(data []byte) (int, error) {
	n, err := f.ReadAt(data, f.next)
	f.next += int64(n)
	return n, err
}
