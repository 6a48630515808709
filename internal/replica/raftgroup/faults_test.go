package raftgroup_test

import (
	"bytes"
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/replica/raftgroup/witness"
)

// files lists the files under dir that hold anything.
func (c *cluster) files(fs vfs.FS, dir string) (paths []string) {
	names, _ := fs.List(dir)
	slices.Sort(names)
	for _, name := range names {
		path := fs.PathJoin(dir, name)
		info, err := fs.Stat(path)
		c.must(err)
		if info.IsDir() {
			paths = append(paths, c.files(fs, path)...)
		} else if info.Size() > 0 {
			paths = append(paths, path)
		}
	}
	return paths
}

func (c *cluster) content(fs vfs.FS, path string) []byte {
	f, err := fs.Open(path)
	c.must(err)
	defer f.Close()
	data, err := io.ReadAll(f)
	c.must(err)
	return data
}

// overwrite changes a file in place, so that a running replica sees the change.
func (c *cluster) overwrite(fs vfs.FS, path string, data []byte) {
	f, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	c.must(err)
	_, err = f.WriteAt(data, 0)
	c.must(err)
	c.must(f.Sync())
	c.must(f.Close())
}

func (c *cluster) flipBit(fs vfs.FS, path string) {
	data := c.content(fs, path)
	data[c.rand.IntN(max(1, len(bytes.TrimRight(data, "\x00"))))] ^= 1 << c.rand.IntN(8)
	c.overwrite(fs, path, data)
}

func (c *cluster) truncate(fs vfs.FS, path string) {
	data := c.content(fs, path)
	c.must(fs.Remove(path))
	c.overwrite(fs, path, data[:c.rand.IntN(len(data))])
}

// tearPower is cutPower, but random parts of the log's unsynced writes survive.
// MemFS can do that too, but not repeatably.
func (c *cluster) tearPower(n *node) {
	const sector = 32
	written := c.copyDisk(n)
	c.cutPower(n)
	for _, path := range c.files(n.disk, dataDir) {
		if _, err := written.Stat(path); err != nil || !strings.HasSuffix(path, ".log") {
			continue
		}
		data, later := c.content(n.disk, path), c.content(written, path)
		data = append(data, make([]byte, max(0, len(later)-len(data)))...)
		for at := 0; at < len(later); at += sector {
			if c.rand.IntN(4) > 0 {
				copy(data[at:], later[at:min(at+sector, len(later))])
			}
		}
		c.overwrite(n.disk, path, data)
	}
}

func (n *node) wipe() { n.disk = vfs.NewCrashableMem() }

func (n *node) reboot() { n.witness = &witness.Memory{} }
