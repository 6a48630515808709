package transfer

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
)

// descriptors counts the files that are open for reading.
type descriptors struct {
	vfs.FS
	open, most int
}

type counted struct {
	vfs.File
	in *descriptors
}

func (d *descriptors) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	d.open++
	d.most = max(d.most, d.open)
	return counted{f, d}, nil
}

func (c counted) Close() error {
	c.in.open--
	return c.File.Close()
}

func TestDescriptorsDoNotGrowWithColdFiles(t *testing.T) {
	r := newRig(t)
	var listed []disk.File
	for i := range 200 {
		listed = append(listed, disk.File{Name: fmt.Sprint("cold-", i), Size: 3, Cold: true})
		r.write("/from/"+listed[i].Name, []byte("old"))
	}
	files, err := Summarize(r.fs, "/from", listed, nil, chunkBytes)
	r.must(err)
	fs := &descriptors{FS: r.fs}
	pinned, err := Pin(fs, "/from", files)
	r.must(err)
	r.must(errors.Join(pinned.Verify(), pinned.CopyTo(r.fs, "/copy"), pinned.Close()))
	if fs.most > 2 || fs.open != 0 {
		t.Errorf("%d files were open at once, and %d still are", fs.most, fs.open)
	}
}

func TestAMissingColdFileIsDamageOnlyWhileItIsListed(t *testing.T) {
	for _, listed := range []bool{false, true} {
		r := newRigOf(t, chunkBytes)
		r.files[1].Cold = true
		_, err := r.source.Serve(0, nil, (&ask{size: 1}).encode())
		r.must(errors.Join(err, r.fs.Remove("/from/sub/large")))
		if !listed {
			r.source.Publish(10, "/head", "/from", r.files[:1])
		}
		answer, err := r.source.Serve(0, nil, (&ask{snapshot: 9, file: 2, size: 1}).encode())
		if c, _ := decodeChunk(answer); c.verdict != verdictGone || errors.Is(err, disk.ErrCorrupt) != listed || !listed && err != nil {
			t.Errorf("listed %v: got the verdict %d, and %v", listed, c.verdict, err)
		}
	}
}
