package transfer

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// cachedFS stands in for a page cache that still has the good bytes. It answers the reads of files
// that are open for writing, which never bypass the cache.
type cachedFS struct {
	vfs.FS
	good []byte
}

type cachedFile struct {
	vfs.File
	good []byte
}

func (fs cachedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.OpenReadWrite(name, category, options...)
	return cachedFile{f, fs.good}, err
}

func (f cachedFile) ReadAt(p []byte, offset int64) (int, error) {
	return bytes.NewReader(f.good).ReadAt(p, offset)
}

func TestRepairSeesPastThePageCache(t *testing.T) {
	r := newRig(t)
	good := r.content["sub/large"]
	r.write("/to/sub/large", append([]byte{^good[0]}, good[1:]...))
	r.fetcher.config.FS = cachedFS{r.fs, good}
	r.expectCopy(3 * chunkBytes)
}
