package sheaf

import (
	"errors"
	"slices"

	"meridian.example/meridian/internal/link/erasure"
	"meridian.example/meridian/internal/link/group"
)

// ErrDamaged means that a pile gave a member that fails its hash, or had a damaged record. It has been dropped.
var ErrDamaged = errors.New("a sheaf's parity is damaged")

// Holder is what a receiver has of the members.
type Holder interface {
	// Has gives how many of a member's data shards are here or could be rebuilt, and unless that is all or none, which.
	Has(member group.Name, shardSize int) (count int, which func(shard int) bool)
	// Read gives those shards, each in its place, and which they are. It gives none if the entries are held in other bytes.
	Read(member group.Name, shardSize int) (data []byte, which func(shard int) bool)
	// Give takes all of a member's data shards.
	Give(member group.Name, shardSize int, data []byte)
}

// decoding first copies what is here into a matrix, then solves each column, and then gives out the members.
type decoding struct {
	matrix
	known                 []bool // by shard
	filled, solved, given int
	rebuilder             erasure.Rebuilder
	buffer, parity        []byte
}

const matrixName = "matrix"

// Whole reports whether the pile has what it takes to give every member.
func (p *Pile) Whole(h Holder) bool {
	s := p.Sheaf
	if p.decoding != nil || s == nil {
		return s != nil
	}
	lacking, partly := 0, map[int]func(int) bool{}
	for i, m := range s.Members {
		count, which := h.Has(m, s.ShardSize)
		if p.foreign[i] {
			count, which = 0, nil
		}
		if count < m.Shards {
			lacking, partly[i] = lacking+m.Shards-count, which
		}
	}
	if lacking > p.Parity {
		return false
	}
	lacks := make([]int, s.Columns)
	for i, which := range partly {
		for shard := range s.Members[i].Shards {
			if which == nil || !which(shard) {
				lacks[(s.offsets[i]+shard)%s.Columns]++
			}
		}
	}
	return p.makesUp(lacks)
}

func (p *Pile) makesUp(lacks []int) bool {
	for c, n := range lacks {
		if n > 0 && (c >= len(p.columns) || len(p.columns[c].records) < n) {
			return false
		}
	}
	return true
}

// Giving reports whether a pile's next step may give a member.
func (p *Pile) Giving() bool { return p.decoding != nil && p.decoding.solved == p.Sheaf.Columns }

// Decoding is the pile that Decode has begun, or nil. There is only one at a time.
func (s *Store) Decoding() *Pile {
	if i := slices.IndexFunc(s.Piles, func(p *Pile) bool { return p.decoding != nil }); i >= 0 {
		return s.Piles[i]
	}
	return nil
}

// Decode does one step with a pile that is whole and flushed. It drops the pile after the last step, or an error.
func (s *Store) Decode(p *Pile, h Holder) (err error) {
	switch d := p.decoding; {
	case d == nil:
		p.decoding = &decoding{matrix: matrix{Sheaf: p.Sheaf}, known: make([]bool, p.Sheaf.Shards)}
		p.decoding.file, err = scratch(s.fs, s.dir, matrixName)
	case d.filled < len(d.Members):
		if err = p.fill(h); d.filled == len(d.Members) && !p.makesUp(d.lacks()) {
			s.stopDecoding(p)
		}
	case d.solved < d.Columns:
		err = s.solve(p)
	case d.given < len(d.Members):
		err = d.give(h)
	default:
		s.drop(p)
	}
	if err != nil {
		s.drop(p)
	}
	return err
}

func (s *Store) stopDecoding(p *Pile) {
	if p.decoding != nil && p.decoding.file != nil {
		_ = p.decoding.file.Close()
		_ = s.fs.Remove(s.fs.PathJoin(s.dir, matrixName))
	}
	p.decoding = nil
}

func (p *Pile) fill(h Holder) error {
	d := p.decoding
	i, m := d.filled, d.Members[d.filled]
	d.filled++
	data, which := h.Read(m, d.ShardSize)
	if data == nil {
		if count, _ := h.Has(m, d.ShardSize); count > 0 {
			if p.foreign == nil {
				p.foreign = map[int]bool{}
			}
			p.foreign[i] = true
		}
		return nil
	}
	for shard := range m.Shards {
		d.known[d.offsets[i]+shard] = which == nil || which(shard)
	}
	return d.put(i, data)
}

// lacks is by column.
func (d *decoding) lacks() []int {
	lacks := make([]int, d.Columns)
	for shard, known := range d.known {
		if !known {
			lacks[shard%d.Columns]++
		}
	}
	return lacks
}

func (s *Store) solve(p *Pile) error {
	d := p.decoding
	c, size := d.solved, d.ShardSize
	d.solved++
	if err := d.column(c, &d.buffer); err != nil {
		return err
	}
	var positions []int
	var shards [][]byte
	for row := range d.Rows {
		if shard := row*d.Columns + c; shard >= d.Shards || d.known[shard] {
			positions, shards = append(positions, row), append(shards, d.buffer[row*size:][:size])
		}
	}
	lacks := d.Rows - len(positions)
	if lacks == 0 {
		return nil
	}
	f, err := s.fs.Open(s.path(p))
	if err != nil {
		return err
	}
	defer f.Close()
	parity := sized(&d.parity, lacks*p.recordSize())
	for i, number := range p.columns[c].records[:lacks] {
		record := parity[i*p.recordSize():][:p.recordSize()]
		if err := readAt(f, record, int64(number)*int64(len(record))); err != nil {
			return err
		}
		place, shard, ok := readRecord(record)
		if !ok || place.Name != d.name(c) {
			return ErrDamaged
		}
		positions, shards = append(positions, place.Position), append(shards, shard)
	}
	_, err = d.file.WriteAt(d.rebuilder.Rebuild(positions, shards), d.columnAt(c))
	return err
}

func (d *decoding) give(h Holder) error {
	i, m := d.given, d.Members[d.given]
	d.given, d.rebuilder, d.parity = d.given+1, erasure.Rebuilder{}, nil
	if count, _ := h.Has(m, d.ShardSize); count == m.Shards {
		return nil
	}
	if err := d.get(i, &d.buffer); err != nil {
		return err
	}
	if group.Hash(d.buffer, d.ShardSize) != m.Hash {
		return ErrDamaged
	}
	h.Give(m, d.ShardSize, d.buffer)
	return nil
}
