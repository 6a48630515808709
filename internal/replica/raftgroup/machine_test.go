package raftgroup_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/replica/raftgroup"
)

// machine keeps the list of values applied. Its snapshots hold them in files
// of a few values each, and it checks everything that it sees against the one
// history that the cluster has agreed on.
type machine struct {
	c     *cluster
	n     *node
	group *raftgroup.Group

	dir        string
	open       bool
	leading    bool
	saving     bool
	neverSaves bool
	index      uint64
	values     []uint64
	// parts are the files of the last snapshot.
	parts []disk.File
	saved int
	opens int
	// openedWith is how many values the snapshot had that it was last opened with.
	openedWith int
}

func (m *machine) Open(dir string, snap *raftgroup.Snapshot) error {
	m.c.require(!m.open, "slot %d: Open without Close", m.n.slot)
	m.dir, m.index, m.values, m.parts = dir, 0, nil, nil
	if snap != nil {
		m.index, m.parts = snap.Index, snap.Files
		for _, part := range snap.Files {
			data, err := disk.ReadFile(m.n.fs, m.n.fs.PathJoin(dir, part.Name), 1)
			if errors.Is(err, os.ErrNotExist) {
				err = disk.Corruptf("%s is missing", part.Name)
			}
			if err != nil {
				return err
			}
			for value := range slices.Chunk(data, 8) {
				m.add(binary.LittleEndian.Uint64(value))
			}
		}
		m.c.require(string(snap.State) == fmt.Sprint(len(m.values)), "slot %d: state %q with %d values", m.n.slot, snap.State, len(m.values))
	}
	m.open, m.saved, m.saving = true, len(m.values), false
	m.opens, m.openedWith = m.opens+1, len(m.values)
	return nil
}

func (m *machine) Close() {
	m.c.require(m.open && !m.leading, "slot %d: Close while open=%v, leading=%v", m.n.slot, m.open, m.leading)
	m.open = false
}

func (*machine) Layout(string) disk.Layout { return nil }

func (m *machine) SetLeading(leading bool) {
	m.c.require(m.open && leading != m.leading, "slot %d: SetLeading(%v) out of turn", m.n.slot, leading)
	m.leading = leading
}

func (m *machine) Apply(entries []raftgroup.Committed) error {
	m.c.require(m.open, "slot %d: Apply while closed", m.n.slot)
	for _, e := range entries {
		m.c.require(e.Index > m.index, "slot %d: entry %d after %d", m.n.slot, e.Index, m.index)
		m.index = e.Index
		value := binary.LittleEndian.Uint64(e.Data)
		m.add(value)
		if p, ok := e.Tag.(*proposal); ok {
			m.c.require(p.value == value, "value %d came with the tag of %d", value, p.value)
			m.c.settle(p, nil)
			m.c.acknowledged = max(m.c.acknowledged, len(m.values))
		}
	}
	if !m.saving && !m.neverSaves && m.c.snapshotEvery > 0 && len(m.values)-m.saved >= m.c.snapshotEvery {
		return m.snapshot()
	}
	return nil
}

func (m *machine) add(value uint64) {
	c, at := m.c, len(m.values)
	m.values = append(m.values, value)
	if at < len(c.history) {
		c.require(c.history[at] == value, "slot %d has %d at position %d, where %d was applied", m.n.slot, value, at, c.history[at])
		return
	}
	p := c.proposals[value]
	c.require(!p.applied && !p.refused(), "value %d applied twice or after %v", value, p.err)
	p.applied = true
	c.history = append(c.history, value)
}

// snapshot adds one file, or now and then replaces them all. Names repeat
// between replicas with different contents, as the real machine's do.
func (m *machine) snapshot() error {
	const maxParts = 4
	parts, from, fs := slices.Clone(m.parts), m.saved, m.n.fs
	var obsolete []disk.File
	if len(parts) == maxParts {
		parts, obsolete, from = nil, parts, 0
	}
	var data []byte
	for _, value := range m.values[from:] {
		data = binary.LittleEndian.AppendUint64(data, value)
	}
	part := disk.File{Size: int64(1 + len(data) + disk.SumSize)}
	for i := 0; part.Name == "" || slices.ContainsFunc(m.parts, func(f disk.File) bool { return f.Name == part.Name }); i++ {
		part.Name = fmt.Sprintf("parts/%d", i)
	}
	if err := writePart(fs, fs.PathJoin(m.dir, part.Name), data); err != nil {
		return err
	}
	parts = append(parts, part)
	m.saving = true
	count, opens := len(m.values), m.opens
	m.group.SaveSnapshot(raftgroup.Snapshot{Index: m.index, State: fmt.Append(nil, count), Files: parts}, func(err error) {
		if err != nil || !m.open || m.opens != opens {
			return
		}
		m.saving, m.saved, m.parts = false, count, parts
		for _, f := range obsolete {
			_ = fs.Remove(fs.PathJoin(m.dir, f.Name))
		}
	})
	return nil
}

func writePart(fs vfs.FS, path string, data []byte) error {
	if err := disk.MakeDir(fs, fs.PathDir(path)); err != nil {
		return err
	}
	return disk.WriteFile(fs, path, 1, data)
}
