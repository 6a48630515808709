package sheaf

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/big"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/link/erasure"
	"meridian.example/meridian/internal/link/group"
)

const (
	// MaxPiles bounds the memory of a Store, at up to 12 MiB a pile, and the size of reports.
	MaxPiles = 4
	// A record is a shard's name and position, the shard and a checksum.
	recordHead = group.NameBytes + 2
	// maxListBytes holds the names of MaxMembers.
	maxListBytes = 32 << 10
)

// Pile is the parity that has come of one sheaf.
type Pile struct {
	// Sheaf is nil until the list of members has come.
	Sheaf *Sheaf
	// Parity counts the distinct shards, and Touched is when the last came.
	Parity  int
	Touched time.Duration

	hash      uint32
	shardSize int
	parts     [][]byte // of the list
	columns   []column
	records   int // in the file and in unwritten
	unwritten []byte
	// foreign has the members that are held here in other bytes, and so are of no help.
	foreign  map[int]bool
	decoding *decoding
}

type column struct {
	have    big.Int // a bit for each position
	records []uint32
}

// Store is a folder with a file for each pile.
type Store struct {
	// Piles must not be changed by the caller.
	Piles []*Pile
	fs    vfs.FS
	dir   string
}

const fileName = "%08x-%d.v1"

func (s *Store) path(p *Pile) string {
	return s.fs.PathJoin(s.dir, fmt.Sprintf(fileName, p.hash, p.shardSize))
}

func (p *Pile) recordSize() int { return recordHead + p.shardSize + disk.SumSize }

// Open reads what an earlier process kept. The folder is made only when it is first needed.
func Open(fs vfs.FS, dir string, now time.Duration) *Store {
	s := &Store{fs: fs, dir: dir}
	names, _ := fs.List(dir) // a folder that can't be read keeps nothing
	slices.Sort(names)
	for _, name := range names {
		p := &Pile{Touched: now}
		if _, err := fmt.Sscanf(name, fileName, &p.hash, &p.shardSize); err != nil || p.shardSize <= 0 || p.shardSize >= 1<<11 || len(s.Piles) == MaxPiles {
			_ = fs.Remove(fs.PathJoin(dir, name))
		} else if f, err := fs.Open(s.path(p)); err == nil {
			s.Piles = append(s.Piles, p)
			p.scan(f)
			_ = f.Close()
		}
	}
	return s
}

func (p *Pile) scan(f io.Reader) {
	in, record := bufio.NewReaderSize(f, 1<<20), make([]byte, p.recordSize())
	for ; ; p.records++ {
		if _, err := io.ReadFull(in, record); err != nil {
			return
		}
		if place, shard, ok := readRecord(record); ok {
			p.count(place, shard)
		}
	}
}

func readRecord(record []byte) (place group.Place, shard []byte, ok bool) {
	content, err := disk.Unseal("shard of a sheaf", record)
	if err != nil {
		return place, nil, false
	}
	place.Name, _, ok = group.ReadName(content)
	place.Position = int(binary.LittleEndian.Uint16(content[group.NameBytes:]))
	return place, content[recordHead:], ok
}

// count notes a shard as the next record, and reports whether it is of use.
func (p *Pile) count(place group.Place, shard []byte) bool {
	c := columnOf(place.Name)
	if c == listColumn {
		return p.countPart(place, shard)
	}
	if c < 0 || c >= maxColumns || place.Position < erasure.ParityFrom(place.Shards) {
		return false
	}
	p.columns = append(p.columns, make([]column, max(c+1-len(p.columns), 0))...)
	col := &p.columns[c]
	if len(col.records) >= place.Shards || col.have.Bit(place.Position) == 1 {
		return false
	}
	col.have.SetBit(&col.have, place.Position, 1)
	col.records, p.Parity = append(col.records, uint32(p.records)), p.Parity+1
	return true
}

func (p *Pile) countPart(place group.Place, shard []byte) bool {
	if p.parts == nil && (place.Shards-1)*p.shardSize < maxListBytes {
		p.parts = make([][]byte, place.Shards)
	}
	if place.Position >= len(p.parts) || p.parts[place.Position] != nil {
		return false
	}
	if p.parts[place.Position] = slices.Clone(shard); !slices.ContainsFunc(p.parts, func(part []byte) bool { return part == nil }) {
		if s, ok := readList(slices.Concat(p.parts...), p.shardSize); ok && s.Hash == p.hash {
			p.Sheaf = s
		}
	}
	return true
}

// Add takes a copy of a shard. It stays in memory until Flush. A new pile takes the place of the one that was added to longest ago.
func (s *Store) Add(place group.Place, shard []byte, now time.Duration) {
	i := slices.IndexFunc(s.Piles, func(p *Pile) bool { return p.hash == place.Hash && p.shardSize == len(shard) })
	if i < 0 {
		if len(s.Piles) == MaxPiles {
			s.drop(slices.MinFunc(s.Piles, func(a, b *Pile) int { return int(a.Touched - b.Touched) }))
		}
		i, s.Piles = len(s.Piles), append(s.Piles, &Pile{hash: place.Hash, shardSize: len(shard)})
	}
	if p := s.Piles[i]; p.decoding == nil && !place.Partial() && p.count(place, shard) {
		record := append(binary.LittleEndian.AppendUint16(place.Append(p.unwritten), uint16(place.Position)), shard...)
		p.unwritten, p.records, p.Touched = disk.Seal(record, len(p.unwritten)), p.records+1, now
	}
}

// Flush writes what was added. It drops the smallest piles until the rest fit in limit bytes, and any that it can't write.
func (s *Store) Flush(limit int64) (err error) {
	for len(s.Piles) > 0 && s.Bytes() > limit {
		s.drop(slices.MinFunc(s.Piles, func(a, b *Pile) int { return a.Parity - b.Parity }))
	}
	s.Drop(func(p *Pile) bool {
		failed := s.write(p)
		err = errors.Join(err, failed)
		return failed != nil
	})
	return err
}

func (s *Store) write(p *Pile) error {
	if len(p.unwritten) == 0 {
		p.unwritten = nil // only a pile that is arriving keeps its buffer
		return nil
	}
	if err := s.fs.MkdirAll(s.dir, 0o700); err != nil {
		return err
	}
	f, err := s.fs.OpenReadWrite(s.path(p), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(p.unwritten, int64(p.records)*int64(p.recordSize())-int64(len(p.unwritten)))
	p.unwritten = p.unwritten[:0]
	return errors.Join(err, f.Close())
}

// Bytes is the size of all the parity, with the room that it takes to decode the largest sheaf.
func (s *Store) Bytes() (bytes int64) {
	var room int64
	for _, p := range s.Piles {
		if bytes += int64(p.records) * int64(p.recordSize()); p.Sheaf != nil {
			room = max(room, p.Sheaf.bytes(p.Sheaf.Rows))
		}
	}
	return bytes + room
}

func (s *Store) drop(p *Pile) { s.Drop(func(other *Pile) bool { return other == p }) }

// Drop forgets the piles that meet a test.
func (s *Store) Drop(test func(*Pile) bool) {
	s.Piles = slices.DeleteFunc(s.Piles, func(p *Pile) bool {
		if !test(p) {
			return false
		}
		s.stopDecoding(p)
		_ = s.fs.Remove(s.path(p)) // one that stays is found at the next start
		return true
	})
}
