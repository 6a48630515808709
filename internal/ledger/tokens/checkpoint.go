package tokens

import (
	"slices"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/wire"
)

// firstCheckpoint numbers the checkpoint that a table was opened at.
const firstCheckpoint = 1

// Checkpoint is a table at one moment, for a snapshot. Its files are durable already.
type Checkpoint struct {
	table     *Table
	number    uint64
	memtables []*memtable
	files     []*file
	changes   uint64
}

// Checkpoint captures the table. Only the goroutine that changes it may call this.
func (ts *Table) Checkpoint() *Checkpoint {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ls := ts.layers()
	ts.checkpoints++
	c := &Checkpoint{table: ts, number: firstCheckpoint + ts.checkpoints, memtables: slices.Clone(ls.memtables), files: ls.disk.list(), changes: ts.changes}
	if len(c.memtables) > 0 {
		c.memtables[0] = c.memtables[0].clone()
	}
	for _, f := range c.files {
		f.listed = c.number
	}
	return c
}

// Save gives the records that are in no file, for Read, and the manifest of the files, for Open.
// It fails if anything has changed in memory that no command changed, as by a flipped bit.
func (c *Checkpoint) Save() (records, manifest []byte, files []disk.File, _ error) {
	for all := unionOf(nil, c.memtables, 0, lastID); ; {
		r, err := all.next()
		if err != nil {
			return nil, nil, nil, err
		} else if r == nil {
			break
		}
		records = append(records, r...)
	}
	if c.changes != 0 || len(c.files) > 0 {
		manifest = wire.Uint(nil, c.changes)
	}
	for _, f := range c.files {
		if err := f.verify(); err != nil {
			return nil, nil, nil, err
		}
		for _, v := range [...]uint64{f.id, uint64(f.size), uint64(f.pages), uint64(f.indexSum)} {
			manifest = wire.Uint(manifest, v)
		}
		files = append(files, disk.File{Name: f.name(), Size: f.size})
	}
	return records, manifest, files, nil
}

// Release deletes the files that only earlier checkpoints list. Call it once the snapshot is durable.
func (c *Checkpoint) Release() error { return c.table.deleteRetired(c.number) }

func (ts *Table) readManifest(manifest []byte) (extents []extent, _ error) {
	in := wire.Reader{Rest: manifest}
	if len(manifest) > 0 {
		ts.changes = in.Uint()
	}
	for len(in.Rest) > 0 && in.Err() == nil {
		extents = append(extents, extent{id: in.Uint(), size: int64(in.Below(1 << 62)), pages: int64(in.Below(1 << 31)), indexSum: uint32(in.Below(1 << 32))})
	}
	if err := in.Err(); err != nil {
		return nil, disk.Corruptf("the list of the tokens' files: %v", err)
	}
	return extents, nil
}
