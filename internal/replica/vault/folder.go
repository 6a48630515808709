package vault

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
)

const (
	// partialDir holds objects while they are written, so that no listing shows one that is cut short.
	partialDir = "partial"
	// partialLife is the age at which a partial object is taken to be a dead writer's. A wrong guess only fails that writer's Put.
	partialLife = time.Hour
)

// folder is a Store in a folder, which may be a mounted share.
type folder struct {
	fs   vfs.FS
	root string
	// durable has the sub-folders that this process has made or synced.
	durable sync.Map
	swept   sync.Once
}

// Folder is the store in dir. Only a marker's Put makes the folder. Any other fails without the
// marker, because a share that is not mounted looks like an empty folder.
func Folder(fs vfs.FS, dir string) Store { return &folder{fs: fs, root: dir} }

func (f *folder) String() string { return f.root }

func (f *folder) path(name string) string { return f.fs.PathJoin(f.root, name) }

func (f *folder) Put(name string, data []byte) error { return f.put(name, data, f.fs.Rename) }

// Create makes a hard link, which unlike a rename fails if the name is taken, on NFS too.
func (f *folder) Create(name string, data []byte) error {
	return f.put(name, data, func(partial, to string) error {
		if err := f.fs.Link(partial, to); err != nil {
			return err
		}
		return f.fs.Remove(partial)
	})
}

func (f *folder) put(name string, data []byte, place func(partial, to string) error) error {
	if name == markerName {
		if err := f.makeRoot(); err != nil {
			return err
		}
	} else if err := f.checkMounted(); err != nil {
		return err
	}
	if err := errors.Join(f.makeDir(partialDir), f.makeDir(path.Dir(name))); err != nil {
		return err
	}
	partial := f.path(path.Join(partialDir, rand.Text()))
	err := f.write(partial, data)
	if err == nil {
		err = place(partial, f.path(name))
	}
	if err != nil {
		f.durable.Clear() // somebody may have removed a sub-folder
		_ = f.fs.Remove(partial)
		return err
	}
	f.swept.Do(f.sweep)
	return f.syncDir(f.path(path.Dir(name)))
}

func (f *folder) checkMounted() error {
	_, err := f.fs.Stat(f.path(markerName))
	if errors.Is(err, os.ErrNotExist) {
		return missing(f)
	}
	return err
}

// write writes a large object out as it goes. Left to one fsync, it would hold up the Raft log's on a disk that they share.
func (f *folder) write(to string, data []byte) error {
	const piece = 256 << 10
	file, err := f.fs.Create(to, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: 4 * piece})
	buf := make([]byte, 0, min(len(data), piece))
	for part := range slices.Chunk(data, piece) {
		if _, err = file.Write(append(buf, part...)); err != nil { // a copy, since a file may change what it is given
			break
		}
	}
	if err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

func (f *folder) makeRoot() error {
	if err := disk.MakeDir(f.fs, f.root); !refused(err) {
		return err
	}
	return f.fs.MkdirAll(f.root, 0o700)
}

func (f *folder) makeDir(name string) error {
	if _, done := f.durable.Load(name); done || name == "." {
		return nil
	}
	parent := path.Dir(name)
	if err := f.makeDir(parent); err != nil {
		return err
	}
	if err := f.fs.MkdirAll(f.path(name), 0o700); err != nil {
		return err
	}
	f.giveAway(f.path(name))
	if err := f.syncDir(f.path(parent)); err != nil {
		return err
	}
	f.durable.Store(name, true)
	return nil
}

// giveAway has root give a sub-folder to the owner of the vault, so that the replicas can write there.
// A share may refuse, and then decides the owner itself.
func (f *folder) giveAway(dir string) {
	if info, err := f.fs.Stat(f.root); err == nil && os.Geteuid() == 0 {
		if owner, onDisk := info.Sys().(*syscall.Stat_t); onDisk {
			_ = os.Lchown(dir, int(owner.Uid), int(owner.Gid))
		}
	}
}

// syncDir tolerates a share that can't sync a folder. Its server makes a rename durable before it answers.
func (f *folder) syncDir(dir string) error {
	if err := disk.SyncDir(f.fs, dir); !refused(err) {
		return err
	}
	return nil
}

func refused(err error) bool {
	return errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.EINVAL)
}

// sweep removes what writers left when they died. That only frees space, so its failures don't matter.
func (f *folder) sweep() {
	names, _ := f.fs.List(f.path(partialDir))
	for _, name := range names {
		partial := f.path(path.Join(partialDir, name))
		if info, err := f.fs.Stat(partial); err == nil && info.Sys() != nil && time.Since(info.ModTime()) > partialLife {
			_ = f.fs.Remove(partial)
		}
	}
}

func (f *folder) Get(name string) ([]byte, error) {
	return getOrBlame(name, f.get, func(err error) bool { return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) })
}

func (f *folder) get(name string) ([]byte, error) {
	file, err := f.fs.Open(f.path(name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if info.Size() > maxObject {
		return nil, disk.Corruptf("%s is larger than any object", f.path(name))
	}
	data := make([]byte, info.Size())
	if _, err := io.ReadFull(file, data); err != nil {
		return nil, fmt.Errorf("read %s: %w", f.path(name), err)
	}
	return data, nil
}

func (f *folder) Probe(name string) error {
	file, err := f.fs.Open(f.path(name)) // NFS may answer a stat from its cache, but asks its server as it opens
	if err != nil {
		return err
	}
	return file.Close()
}

func (f *folder) List(prefix, after string, _ func()) (names []string, err error) {
	dir, _ := path.Split(prefix)
	all, err := f.fs.List(f.path(dir))
	if errors.Is(err, os.ErrNotExist) {
		return nil, f.checkMounted()
	}
	for _, base := range all {
		if name := dir + base; strings.HasPrefix(name, prefix) && name > after {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names, err
}

func (f *folder) Delete(name string) error {
	if err := f.fs.Remove(f.path(name)); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}
