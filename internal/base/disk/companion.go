package disk

import (
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Companion is a file of less than a sector that is overwritten along with each write of a main file, and is as durable.
//
// Where it can, it saves its own sync. An overwrite that stays in its block changes nothing that is needed to find it. So once
// the device has taken the block, the flush that ends the main file's sync covers it too. journal/one-flush.md has the argument.
type Companion struct {
	file vfs.File
	// main is the last main file, and shares says that a sync of it flushes this file's device.
	main   vfs.File
	shares bool
	// block is where the device had the file at its last sync, or 0 if that is not known.
	block uint64
}

// NewCompanion takes over an open file.
func NewCompanion(file vfs.File) *Companion { return &Companion{file: file} }

// WriteWith overwrites the file with content, writes data to main, and makes both durable. content must be as long as the file.
func (c *Companion) WriteWith(content []byte, main vfs.File, data []byte, offset int64) error {
	if main != c.main {
		c.main, c.shares = main, c.file.Fd() != vfs.InvalidFd && sharesFlush(c.file.Fd(), main.Fd())
	}
	if _, err := c.file.WriteAt(content, 0); err != nil {
		return err
	}
	write := c.writeApart
	if c.SharesFlush() {
		write = c.writeTogether
	}
	durable, err := write(main, data, offset)
	if err != nil || durable {
		return err
	}
	if c.shares { // before the sync, since the block could move after it
		c.block = blockOf(c.file.Fd())
	}
	return c.file.SyncData()
}

// writeTogether has the device write both files at once, and then flush. It reports false if the overwrite
// went to another block, as it does on XFS after `cp` has copied the file.
func (c *Companion) writeTogether(main vfs.File, data []byte, offset int64) (durable bool, err error) {
	if err := startWriting(c.file.Fd()); err != nil {
		return false, err
	}
	if _, err := main.WriteAt(data, offset); err != nil {
		return false, err
	}
	if err := startWriting(main.Fd()); err != nil {
		return false, err
	}
	if err := finishWriting(c.file.Fd()); err != nil {
		return false, err
	}
	if err := main.SyncData(); err != nil {
		return false, err
	}
	return blockOf(c.file.Fd()) == c.block, nil
}

// writeApart begins this file's sync, and makes the main file's write meanwhile. Some systems can only do the whole sync at once.
func (c *Companion) writeApart(main vfs.File, data []byte, offset int64) (durable bool, err error) {
	const sector = 512
	if durable, err = c.file.SyncTo(sector); err != nil {
		return false, err
	}
	if _, err := main.WriteAt(data, offset); err != nil {
		return false, err
	}
	return durable && !c.shares, main.SyncData()
}

// SharesFlush reports whether the next write is expected to take one flush.
func (c *Companion) SharesFlush() bool { return c.shares && c.block != 0 }

// Close closes the file.
func (c *Companion) Close() error { return c.file.Close() }
