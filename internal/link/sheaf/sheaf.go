// Package sheaf is parity across all the groups of a backlog. Any of it is of use until the whole backlog has
// arrived, whichever groups have come and whoever sent them (journal/sheaves.md).
//
// The data shards of a sheaf's members are dealt in turn to its columns, so an outage takes about as many from each. Each column is a
// codeword of erasure.Extend. A sheaf's name hashes the list of its members' names, so parity of other bytes is never mixed with its own.
//
// Both ends work through files, a member or a column at a time, so memory is as for one group. Nothing is
// synced, since a lost file costs only time. No type here is safe for concurrent use, but a Sheaf never changes.
package sheaf

import (
	"encoding/binary"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/spans"
	"meridian.example/meridian/internal/link/group"
)

// A sheaf has at most MaxMembers groups, in maxColumns columns. That is 2.7 GiB of the largest shards.
const MaxMembers, maxColumns = 2048, 512

// MaxShards is the most data shards in a sheaf.
const MaxShards = maxColumns * group.MaxShards

// listColumn stands for the list of members, where a shard names its column.
const listColumn = -1

// Sheaf is some groups of entries that have shards of one size.
type Sheaf struct {
	Members   []group.Name
	ShardSize int
	Hash      uint32
	// Shards is the members' data shards. Zeros follow them, to fill the last row.
	Shards, Columns, Rows int

	offsets []int  // of each member's first shard
	list    []byte // the members' names, in whole shards
}

// New makes a sheaf, and reports whether those members can be one.
func New(members []group.Name, shardSize int) (*Sheaf, bool) {
	s := &Sheaf{Members: members, ShardSize: shardSize, list: binary.LittleEndian.AppendUint16(nil, uint16(len(members)))}
	for _, m := range members {
		if m.Partial() || m.Track != (group.Track{Stream: m.Stream}) {
			return nil, false
		}
		s.offsets, s.Shards, s.list = append(s.offsets, s.Shards), s.Shards+m.Shards, m.Append(s.list)
	}
	if len(members) == 0 || len(members) > MaxMembers || s.Shards > MaxShards {
		return nil, false
	}
	s.Columns = (s.Shards + group.MaxShards - 1) / group.MaxShards
	s.Rows = (s.Shards + s.Columns - 1) / s.Columns
	s.list = append(s.list, make([]byte, shardSize-1-(len(s.list)-1)%shardSize)...)
	s.Hash = group.Hash(s.list, shardSize)
	return s, true
}

func readList(list []byte, shardSize int) (*Sheaf, bool) {
	members, rest := make([]group.Name, min(binary.LittleEndian.Uint16(list), MaxMembers+1)), list[2:]
	for i := range members {
		var ok bool
		if members[i], rest, ok = group.ReadName(rest); !ok {
			return nil, false
		}
	}
	return New(members, shardSize)
}

// Entries is what the members have of each of so many streams.
func (s *Sheaf) Entries(streams int) []spans.Set {
	sets := make([]spans.Set, streams)
	for _, m := range s.Members {
		if int(m.Stream) < streams {
			sets[m.Stream] = spans.Gather(sets[m.Stream], m.Entries())
		}
	}
	for stream, ranges := range sets {
		sets[stream] = spans.Of(ranges...)
	}
	return sets
}

// Size is how many entries the members have.
func (s *Sheaf) Size() (n entry.Number) {
	for _, m := range s.Members {
		n += m.Size()
	}
	return n
}

// name is that of a column's shards on a link.
func (s *Sheaf) name(column int) group.Name {
	n := group.Name{Cell: group.Cell{Track: group.Track{Sheaf: true}, Middle: uint32(2 * (column + 2))}, Shards: s.Rows, Hash: s.Hash}
	if column == listColumn {
		n.Shards = len(s.list) / s.ShardSize
	}
	return n
}

func columnOf(n group.Name) int { return int(n.Middle/2) - 2 }

// matrix is a file with a sheaf's data shards, column after column.
type matrix struct {
	*Sheaf
	file vfs.File
}

// eachColumn gives the indexes of a member's shards in a column, which are first, first+Columns and so on, and where they lie together.
func (m matrix) eachColumn(member int, do func(first, count int, at int64) error) error {
	shards, offset := m.Members[member].Shards, m.offsets[member]
	for first := range min(m.Columns, shards) {
		column, row := (offset+first)%m.Columns, (offset+first)/m.Columns
		if err := do(first, (shards-first+m.Columns-1)/m.Columns, int64(column*m.Rows+row)*int64(m.ShardSize)); err != nil {
			return err
		}
	}
	return nil
}

func (m matrix) put(member int, data []byte) error {
	var run []byte
	return m.eachColumn(member, func(first, count int, at int64) error {
		run = run[:0]
		for i := range count {
			run = append(run, data[(first+i*m.Columns)*m.ShardSize:][:m.ShardSize]...)
		}
		_, err := m.file.WriteAt(run, at)
		return err
	})
}

func (m matrix) get(member int, buffer *[]byte) error {
	data, run := sized(buffer, m.Members[member].Shards*m.ShardSize), []byte(nil)
	return m.eachColumn(member, func(first, count int, at int64) error {
		err := readAt(m.file, sized(&run, count*m.ShardSize), at)
		for i := range count {
			copy(data[(first+i*m.Columns)*m.ShardSize:], run[i*m.ShardSize:][:m.ShardSize])
		}
		return err
	})
}

func (m matrix) columnAt(column int) int64 { return int64(column*m.Rows) * int64(m.ShardSize) }

func (m matrix) column(column int, buffer *[]byte) error {
	return readAt(m.file, sized(buffer, m.Rows*m.ShardSize), m.columnAt(column))
}

// readAt gives zeros beyond the file's end, as it does in a hole.
func readAt(f vfs.File, data []byte, at int64) error {
	n, err := f.ReadAt(data, at)
	if clear(data[n:]); errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func sized(buffer *[]byte, size int) []byte {
	if cap(*buffer) < size {
		*buffer = make([]byte, size)
	}
	*buffer = (*buffer)[:size]
	return *buffer
}

// scratch is an empty file.
func scratch(fs vfs.FS, dir, name string) (vfs.File, error) {
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	_ = fs.Remove(fs.PathJoin(dir, name))
	return fs.OpenReadWrite(fs.PathJoin(dir, name), vfs.WriteCategoryUnspecified)
}
