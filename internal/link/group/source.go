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
	Trailer   []byte // ends every group
	ShardSize int
	Buffer    *[]byte // kept from one call to the next
}

// Layout is a group that has been read once. It never changes.
type Layout struct {
	Name
	// records lets data shards be read without the rest of the group. Its last item is the trailer.
	// It may be nil.
	records []record
}

type record struct {
	first  entry.Number
	offset int
}

// Survey reads the group in a cell.
func (s Source) Survey(c Cell) (*Layout, error) {
	l, data, all := &Layout{}, (*s.Buffer)[:0], c.Entries()
	for next := all.First; next <= all.Last; next++ {
		l.records = append(l.records, record{next, len(data)})
		var err error
		if data, next, err = s.Record(data, c.Stream, next, all.Last); err != nil {
			return nil, err
		}
		if len(data)+len(s.Trailer) > MaxShards*s.ShardSize {
			return nil, ErrOversize
		}
	}
	l.records = append(l.records, record{all.Last + 1, len(data)})
	data = s.finish(data, 0)
	l.Name, *s.Buffer = Name{c, len(data) / s.ShardSize, Hash(data, s.ShardSize)}, data
	return l, nil
}

// finish adds the trailer and the padding to data, which starts at an offset in its group.
func (s Source) finish(data []byte, offset int) []byte {
	data = append(data, s.Trailer...)
	return append(data, make([]byte, s.ShardSize-1-(offset+len(data)+s.ShardSize-1)%s.ShardSize)...)
}

// Shards makes the shards of a Run.
func (s Source) Shards(l *Layout, r Run) ([]byte, error) {
	from, to := r.First*s.ShardSize, (r.First+r.Count)*s.ShardSize
	if r.First < l.Shards && l.records != nil {
		return s.readPart(l, from, to)
	}
	switch now, err := s.Survey(l.Cell); {
	case err != nil:
		return nil, err
	case now.Name != l.Name:
		return nil, ErrChanged
	case r.First < l.Shards:
		return slices.Clone((*s.Buffer)[from:to]), nil
	default:
		return erasure.Extend(*s.Buffer, s.ShardSize, r.First, r.Count), nil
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
	if *s.Buffer = s.finish(data, start); start+len(*s.Buffer) < to {
		return nil, ErrChanged
	}
	return slices.Clone((*s.Buffer)[from-start : to-start]), nil
}

// Run is shards at consecutive positions, all data or all parity.
type Run struct{ First, Count int }

// Parts is how many links to one outpost can each start their parity at a place of their own.
const Parts = 4

// NextRun is the run of up to count shards that follows a position. After the data a link goes on
// to its own part of the parity, and then round all of it.
func (n Name) NextRun(position, count, part int) Run {
	if position < n.Shards {
		return Run{position, min(count, n.Shards-position)}
	}
	if position == n.Shards {
		position = part % Parts * erasure.Positions / Parts
	}
	if position = erasure.Align(position, count); position+count > erasure.Positions {
		position = 0
	}
	return Run{erasure.Align(max(position, erasure.ParityFrom(n.Shards)), count), count}
}
