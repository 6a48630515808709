// Package kept stores the shards of unfinished groups on disk, until each has enough.
//
// Shards can be sent again, so nothing here is synced, and any file may be lost or damaged. That
// only raises what its group lacks. A Store is not safe for concurrent use.
package kept

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"math/big"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/link/erasure"
	"meridian.example/meridian/internal/link/group"
)

const (
	// MaxGroups bounds the memory of a Store, at 8 KiB a group, and the size of reports.
	MaxGroups = 1024
	// recordOverhead is a shard's position and its checksum.
	recordOverhead = 2 + disk.SumSize
	version        = 1
	// A group that has had no shard for this long may have been given up by its sender. It is two of the longest round trips.
	abandoned = 160 * time.Minute
)

// ErrDamaged means that a group could not be rebuilt, and lacks shards again.
var ErrDamaged = errors.New("kept shards are damaged")

// Key is a group's name with the size of its shards.
type Key struct {
	group.Name
	ShardSize int
}

func (k Key) fileName() string {
	return hex.EncodeToString(binary.LittleEndian.AppendUint16(k.Append([]byte{version}), uint16(k.ShardSize)))
}

func parseFileName(name string) (Key, bool) {
	b, err := hex.DecodeString(name)
	if err != nil || len(b) == 0 || b[0] != version {
		return Key{}, false
	}
	n, size, ok := group.ReadName(b[1:])
	if !ok || len(size) != 2 {
		return Key{}, false
	}
	k := Key{n, int(binary.LittleEndian.Uint16(size))}
	return k, k.ShardSize > 0 && k.ShardSize%2 == 0 && k.ShardSize < 1<<11
}

// Group is what is kept of one group.
type Group struct {
	Key
	Lacks int
	Data  int // how many of its shards are not parity
	// Touched is when the last shard of use came.
	Touched time.Duration
	// Handed counts the caller's uses of the rebuilt group, the last of them at HandedAt.
	Handed   int
	HandedAt time.Duration

	have      big.Int // a bit for each position
	written   int64
	unwritten []byte
}

// Store is a folder with a file for each group.
type Store struct {
	// Groups is in the order of first arrival. The caller must not change the list.
	Groups []*Group

	fs        vfs.FS
	dir       string
	byKey     map[Key]*Group
	rebuilder erasure.Rebuilder
	buffer    []byte
	// stuck is the shards that wait for a disk that can't be written, and buffers is buffer and rebuilder.
	stuck, buffers *memory.Share
}

// Open reads what an earlier process kept. The folder is made only when it is first needed.
func Open(fs vfs.FS, dir string, budget *memory.Budget, now time.Duration) *Store {
	s := &Store{fs: fs, dir: dir, byKey: map[Key]*Group{}, stuck: budget.Share(memory.Unwritten), buffers: budget.Share(memory.Rebuilding)}
	names, _ := fs.List(dir) // a folder that can't be read keeps nothing
	slices.Sort(names)
	for _, name := range names {
		if key, ok := parseFileName(name); ok {
			s.read(s.group(key, now))
		} else {
			_ = fs.Remove(fs.PathJoin(dir, name))
		}
	}
	return s
}

func (s *Store) path(g *Group) string { return s.fs.PathJoin(s.dir, g.fileName()) }

func (s *Store) group(key Key, now time.Duration) *Group {
	g := s.byKey[key]
	if g == nil {
		g = &Group{Key: key, Lacks: key.Shards, Touched: now}
		s.byKey[key], s.Groups = g, append(s.Groups, g)
	}
	return g
}

// count notes a shard, and reports whether it is of use.
func (g *Group) count(position int) bool {
	if g.Lacks == 0 || !g.Has(position) || g.have.Bit(position) == 1 {
		return false
	}
	g.have.SetBit(&g.have, position, 1)
	if g.Lacks--; position < g.Shards {
		g.Data++
	}
	return true
}

// Holds reports whether the shard at a position has come.
func (g *Group) Holds(position int) bool { return g.have.Bit(position) == 1 }

// Find gives nil if nothing is kept of a group.
func (s *Store) Find(key Key) *Group { return s.byKey[key] }

// Add takes a copy of a shard. It stays in memory until Flush.
func (s *Store) Add(name group.Name, position int, shard []byte, now time.Duration) {
	if g := s.group(Key{name, len(shard)}, now); g.count(position) {
		record := append(binary.LittleEndian.AppendUint16(g.unwritten, uint16(position)), shard...)
		g.unwritten, g.Touched = disk.Seal(record, len(g.unwritten)), now
	}
}

// Flush writes what was added. It first drops groups until the rest fit in limit bytes and MaxGroups. What
// can't be written stays in memory, and if that is too much, more are dropped.
func (s *Store) Flush(limit int64, now time.Duration) (err error) {
	s.keepWithin(s.Groups, limit, now, (*Group).bytes)
	var stuck []*Group
	var bytes int64
	for _, g := range s.Groups {
		if failed := s.write(g); failed != nil {
			err, stuck, bytes = failed, append(stuck, g), bytes+int64(len(g.unwritten))
		}
	}
	s.keepWithin(stuck, s.stuck.Fit(bytes), now, func(g *Group) int64 { return int64(len(g.unwritten)) })
	return err
}

// keepWithin drops some groups until the rest take at most limit. The abandoned go first. Within each kind go those that are furthest
// from whole, and then the last to have come. So the same ones stay, and finish even if a sender's lap has too many.
func (s *Store) keepWithin(groups []*Group, limit int64, now time.Duration, size func(*Group) int64) {
	for _, g := range groups {
		limit -= size(g)
	}
	if limit >= 0 && len(groups) <= MaxGroups {
		return
	}
	groups = slices.Clone(groups)
	slices.Reverse(groups)
	rank := func(g *Group) int {
		if g.Touched < now-abandoned {
			return group.MaxShards + g.Lacks
		}
		return g.Lacks
	}
	slices.SortStableFunc(groups, func(a, b *Group) int { return rank(b) - rank(a) })
	dropped := map[*Group]bool{}
	for ; len(groups) > MaxGroups || len(groups) > 0 && limit < 0; groups = groups[1:] {
		limit, dropped[groups[0]] = limit+size(groups[0]), true
	}
	s.Drop(func(g *Group) bool { return dropped[g] })
}

func (g *Group) bytes() int64 { return g.written + int64(len(g.unwritten)) }

func (s *Store) write(g *Group) error {
	if len(g.unwritten) == 0 {
		g.unwritten = nil // only a group that is arriving keeps its buffer
		return nil
	}
	if g.written == 0 {
		if err := s.fs.MkdirAll(s.dir, 0o700); err != nil {
			return err
		}
	}
	f, err := s.fs.OpenReadWrite(s.path(g), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(g.unwritten, g.written)
	if err = errors.Join(err, f.Close()); err == nil {
		g.written, g.unwritten = g.written+int64(len(g.unwritten)), g.unwritten[:0]
	}
	return err
}

// Bytes is the size of all that is kept.
func (s *Store) Bytes() (bytes int64) {
	for _, g := range s.Groups {
		bytes += g.bytes()
	}
	return bytes
}

// Drop forgets the groups that meet a test.
func (s *Store) Drop(test func(*Group) bool) {
	s.Groups = slices.DeleteFunc(s.Groups, func(g *Group) bool {
		if !test(g) {
			return false
		}
		delete(s.byKey, g.Key)
		_ = s.fs.Remove(s.path(g)) // one that stays is found at the next start
		return true
	})
}

// read counts a group's shards afresh from its file and from memory, and returns those that are intact.
func (s *Store) read(g *Group) (positions []int, shards [][]byte) {
	size, n := g.ShardSize+recordOverhead, 0
	s.buffers.Hold(max(s.buffers.Held(), BufferBytes(g.Shards, g.ShardSize)))
	if f, err := s.fs.Open(s.path(g)); err == nil {
		// A file has more records than its group has shards only if some were damaged.
		s.buffer = slices.Grow(s.buffer[:0], 2*g.Shards*size)[:2*g.Shards*size]
		n, _ = io.ReadFull(f, s.buffer)
		_ = f.Close()
	}
	g.have, g.Lacks, g.Data, g.written = big.Int{}, g.Shards, 0, int64(n/size*size)
	for _, records := range [][]byte{s.buffer[:g.written], slices.Clone(g.unwritten)} { // rebuilding may change the shards
		for record := range slices.Chunk(records, size) {
			if content, err := disk.Unseal("kept shard", record); err == nil && g.count(int(binary.LittleEndian.Uint16(content))) {
				positions, shards = append(positions, int(binary.LittleEndian.Uint16(content))), append(shards, content[2:])
			}
		}
	}
	return positions, shards
}

// Rebuild gives the data of a group that lacks nothing. The data is valid until the next call.
func (s *Store) Rebuild(g *Group) ([]byte, error) {
	positions, shards := s.read(g)
	if g.Lacks == 0 {
		if data := s.rebuilder.Rebuild(positions, shards); group.Hash(data, g.ShardSize) == g.Hash {
			return data, nil
		}
	}
	if g.Lacks == 0 || g.written+int64(g.Lacks*(g.ShardSize+recordOverhead)) > int64(2*g.Shards*(g.ShardSize+recordOverhead)) {
		s.Drop(func(other *Group) bool { return other == g })
	}
	return nil, ErrDamaged
}

// DataShards gives those of an unfinished group, each in its place in the buffer.
func (s *Store) DataShards(g *Group, buffer *[]byte) []byte {
	positions, shards := s.read(g)
	*buffer = slices.Grow((*buffer)[:0], g.Shards*g.ShardSize)[:g.Shards*g.ShardSize]
	for i, at := range positions {
		if at < g.Shards {
			copy((*buffer)[at*g.ShardSize:], shards[i])
		}
	}
	return *buffer
}

// BufferBytes is the memory that it takes to read and rebuild a group.
func BufferBytes(shards, shardSize int) int64 {
	return int64(2*shards*(shardSize+recordOverhead) + 2*erasure.ParityFrom(shards)*shardSize)
}

// Rest frees the buffers.
func (s *Store) Rest() {
	s.rebuilder, s.buffer = erasure.Rebuilder{}, nil
	s.buffers.Hold(0)
}
