package transfer

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// syncEvery is how many writes a power cut can undo. Each is handed to the disk at once, since a large sync would stall the Raft log's.
const syncEvery = 16

// output is a file that is being fetched.
type output struct {
	fs     vfs.FS
	path   string
	file   vfs.File
	writes int
}

// openOutput keeps what the file has. Its name is not durable before the folder is synced.
func openOutput(fs vfs.FS, path string) (o *output, err error) {
	o = &output{fs: fs, path: path}
	if sizeOf(fs, fs.PathDir(path)) < 0 {
		o.file, err = create(fs, path)
	} else {
		o.file, err = fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return nil, err
	}
	return o, nil
}

func (o *output) write(data []byte, offset int64) error {
	if _, err := o.file.WriteAt(data, offset); err != nil {
		return err
	}
	if o.writes++; o.writes%syncEvery == 0 {
		return o.sync()
	}
	_, err := o.file.SyncTo(offset + int64(len(data)))
	return o.dropAfter(err)
}

func (o *output) sync() error { return o.dropAfter(o.file.Sync()) }

// dropAfter removes the file after a failed sync, since the page cache may then hold bytes that the disk never will.
func (o *output) dropAfter(err error) error {
	if err != nil {
		return errors.Join(err, o.fs.Remove(o.path))
	}
	return nil
}

func (o *output) close() error {
	if o == nil {
		return nil
	}
	return o.file.Close()
}
