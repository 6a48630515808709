package group

import (
	"errors"
	"slices"
	"sort"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/link/erasure"
)

// Why a group can't be read, besides the errors of its Source.
var (
	ErrOversize = errors.New("the cell is too large for a group")
	// ErrChanged means that the same entries are now stored in other bytes, which make another group.
	ErrChanged = errors.New("the group's bytes have changed")
)

// Source is where a sender reads groups from. One goroutine may use it at a time.
type Source struct {
	// Record appends the record of a piece that has entry first, and gives its last entry.
	Record    func(dst []byte, stream entry.Outpost, first, last entry.Number) ([]byte, entry.Number, error)
	Trailer   []byte  // ends every group
	ShardSize int     // the most that a datagram has room for beside the name of a whole cell
	Buffer    *[]byte // kept from one call to the next
}

// Layout is a group that has been read once. It never changes.
type Layout struct {
	Name
	shardSize int
	// records lets data shards be read without the rest of the group. Its last item is the trailer.
	// It may be nil, and shardSize is then unknown.
	records []record
}

// Bytes is the size of the group's data shards.
func (l *Layout) Bytes() int { return l.Shards * l.shardSize }

type record struct {
	first  entry.Number
	offset int
}

// Survey reads the group in a cell.
func (s Source) Survey(c Cell) (*Layout, error) {
	l, data, all := &Layout{shardSize: s.ShardSize - c.extraBytes()}, (*s.Buffer)[:0], c.Entries()
	for next := all.First; next <= all.Last; next++ {
		l.records = append(l.records, record{next, len(data)})
		var err error
		if data, next, err = s.Record(data, c.Stream, next, all.Last); err != nil {
			return nil, err
		}
		if len(data)+len(s.Trailer) > MaxShards*l.shardSize {
			return nil, ErrOversize
		}
	}
	l.records = append(l.records, record{all.Last + 1, len(data)})
	if c.Partial() || c.Parcels { // a few entries or details need no full datagrams
		l.shardSize = min(l.shardSize, (len(data)+len(s.Trailer)+1)&^1)
	}
	data = s.finish(data, 0, l.shardSize)
	l.Name, *s.Buffer = Name{c, len(data) / l.shardSize, Hash(data, l.shardSize)}, data
	return l, nil
}

// finish adds the trailer and the padding to data, which starts at an offset in its group.
func (s Source) finish(data []byte, offset, shardSize int) []byte {
	data = append(data, s.Trailer...)
	return append(data, make([]byte, shardSize-1-(offset+len(data)+shardSize-1)%shardSize)...)
}

// Shards makes the shards of a Run.
func (s Source) Shards(l *Layout, r Run) ([]byte, error) {
	if r.First < l.Shards && l.records != nil {
		return s.readPart(l, r.First*l.shardSize, (r.First+r.Count)*l.shardSize)
	}
	switch now, err := s.Survey(l.Cell); {
	case err != nil:
		return nil, err
	case now.Name != l.Name:
		return nil, ErrChanged
	case r.First < l.Shards:
		return slices.Clone((*s.Buffer)[r.First*now.shardSize:][:r.Count*now.shardSize]), nil
	default:
		return erasure.Extend(*s.Buffer, now.shardSize, r.First, r.Count), nil
	}
}

// readPart can't tell every change of the bytes. The receiver's check of the hash does.
func (s Source) readPart(l *Layout, from, to int) (_ []byte, err error) {
	i := sort.Search(len(l.records), func(i int) bool { return l.records[i].offset > from }) - 1
	start, data := l.records[i].offset, (*s.Buffer)[:0]
	for ; i+1 < len(l.records) && start+len(data) < to; i++ {
		if data, _, err = s.Record(data, l.Stream, l.records[i].first, l.Entries().Last); err != nil {
			return nil, err
		}
		if start+len(data) != l.records[i+1].offset {
			return nil, ErrChanged
		}
	}
	if *s.Buffer = s.finish(data, start, l.shardSize); start+len(*s.Buffer) < to {
		return nil, ErrChanged
	}
	return slices.Clone((*s.Buffer)[from-start : to-start]), nil
}

// Run is shards at consecutive positions, all data or all parity.
type Run struct{ First, Count int }

// Parts is how many links to one outpost can each start their parity at a place of their own.
const Parts = 4

// Elsewhere draws a position in a link's part of the parity, beyond the usual margins, and with room for a group before the next part.
func Elsewhere(part int, random uint64) int {
	const size, least = erasure.Positions / Parts, MaxShards + MaxShards/8
	return part%Parts*size + least + int(random%(size-least-MaxShards))
}

// NextRun is the run of up to count shards that follows a position. After the data a link goes on
// to its own part of the parity, and then round all of it.
func (n Name) NextRun(position, count, part int) Run {
	if position < n.Shards {
		return Run{position, min(count, n.Shards-position)}
	}
	if position == n.Shards {
		position = part % Parts * min(erasure.Positions/Parts, 256*erasure.ParityFrom(n.Shards)) // rebuilding takes time by the highest position
	}
	if position = erasure.Align(position, count); position+count > erasure.Positions {
		position = 0
	}
	return Run{erasure.Align(max(position, erasure.ParityFrom(n.Shards)), count), count}
}
