package sheaf

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/spans"
	"meridian.example/meridian/internal/link/erasure"
	"meridian.example/meridian/internal/link/group"
)

const (
	// A batch of parity is 1/batchesPerSheaf of the sheaf, and takes one reading of it. Smaller ones cost less disk and more CPU.
	batchesPerSheaf = 4
	// One shard in listEvery is a part of the list of members. A few hundred may be all the parity that an outage calls for.
	listEvery = 256
)

// DiskBytes is what a Maker needs for a sheaf of some bytes.
func DiskBytes(bytes int64) int64 { return bytes + 2*bytes/batchesPerSheaf }

// ErrUnfit means that some cells make no sheaf.
var ErrUnfit = errors.New("the groups are too large for a sheaf")

// Maker makes a sheaf's parity, in steps that each take about as long as reading a group.
type Maker struct {
	// Sheaf is nil until every member has been read.
	Sheaf *Sheaf

	fs      vfs.FS
	dir     string
	cells   []group.Cell // yet to be read
	members []group.Name
	matrix  matrix
	filled  int // members
	// The file has two batches, each of so many rows of parity. One is being sent, and the other made.
	rows           int
	sending, ahead batch
	sent           int // shards in all
}

type batch struct {
	position int
	at       int64 // in the file
	made     int   // columns
	taken    int   // shards
}

// NewMaker takes whole cells, a folder of its own, and a position near which its parity starts.
func NewMaker(fs vfs.FS, dir string, cells []group.Cell, position int) *Maker {
	return &Maker{fs: fs, dir: dir, cells: cells, ahead: batch{position: position}}
}

// Step does a little of the work, and reports whether there is more to do before Shards is next called.
func (m *Maker) Step(source group.Source) (more bool, err error) {
	switch {
	case len(m.cells) > 0:
		return true, m.survey(source)
	case m.Sheaf == nil:
		return true, m.begin(source.ShardSize)
	case m.filled < len(m.members):
		if now, err := source.Survey(m.members[m.filled].Cell); err != nil {
			return false, err
		} else if now.Name != m.members[m.filled] {
			return false, group.ErrChanged
		}
		m.filled++
		return true, m.matrix.put(m.filled-1, *source.Buffer)
	case m.ahead.made < m.Sheaf.Columns:
		return true, m.extend(source.Buffer)
	}
	return false, nil
}

func (m *Maker) survey(source group.Source) error {
	cell := m.cells[0]
	layout, err := source.Survey(cell)
	switch {
	case errors.Is(err, group.ErrOversize) && cell.Blocks() > 1:
		m.cells = slices.Replace(m.cells, 0, 1, group.Grid{Most: cell.Blocks() / 2}.Cut(cell.Track, spans.Of(cell.Entries()))...)
	case errors.Is(err, group.ErrOversize), len(m.members) == MaxMembers:
		return ErrUnfit
	case err != nil:
		return err
	default:
		m.cells, m.members = m.cells[1:], append(m.members, layout.Name)
	}
	return nil
}

func (m *Maker) begin(shardSize int) (err error) {
	s, ok := New(m.members, shardSize)
	if !ok {
		return ErrUnfit
	}
	m.Sheaf, m.matrix.Sheaf, m.rows = s, s, max(erasure.ParityFrom(s.Rows)/batchesPerSheaf, 1)
	m.sending = batch{at: s.bytes(s.Rows), taken: m.rows * s.Columns}
	m.ahead = m.batchAt(m.ahead.position, m.sending.at+s.bytes(m.rows))
	m.matrix.file, err = scratch(m.fs, m.dir, "matrix")
	return err
}

func (s *Sheaf) bytes(rows int) int64 { return int64(rows*s.Columns) * int64(s.ShardSize) }

func (m *Maker) batchAt(position int, at int64) batch {
	return batch{position: max(erasure.Align(position, m.rows)%erasure.Positions, erasure.ParityFrom(m.Sheaf.Rows)), at: at}
}

func (m *Maker) extend(buffer *[]byte) error {
	b, size := &m.ahead, m.Sheaf.ShardSize
	if err := m.matrix.column(b.made, buffer); err != nil {
		return err
	}
	_, err := m.matrix.file.WriteAt(erasure.Extend(*buffer, size, b.position, m.rows), b.at+int64(b.made*m.rows*size))
	b.made++
	return err
}

// Shards makes the next shards, which take the columns in turn. It must not be called until Step has had no more to do once.
func (m *Maker) Shards(count int, buffer *[]byte) (data []byte, places []group.Place, err error) {
	s := m.Sheaf
	data = make([]byte, count*s.ShardSize)
	for shard := range slices.Chunk(data, s.ShardSize) {
		if m.sent++; m.sent%listEvery == 1 {
			name := s.name(listColumn)
			part := m.sent / listEvery % name.Shards
			copy(shard, s.list[part*s.ShardSize:])
			places = append(places, group.Place{Name: name, Position: part})
			continue
		}
		b := &m.sending
		if b.taken == m.rows*s.Columns {
			for m.ahead.made < s.Columns && err == nil {
				err = m.extend(buffer)
			}
			*b, m.ahead = m.ahead, m.batchAt(m.ahead.position+m.rows, b.at)
		}
		column, row := b.taken%s.Columns, b.taken/s.Columns
		if err = errors.Join(err, readAt(m.matrix.file, shard, b.at+int64((column*m.rows+row)*s.ShardSize))); err != nil {
			return nil, nil, err
		}
		b.taken++
		places = append(places, group.Place{Name: s.name(column), Position: b.position + row})
	}
	return data, places, nil
}

// Close deletes the files.
func (m *Maker) Close() {
	if m.matrix.file != nil {
		_ = m.matrix.file.Close()
	}
	_ = m.fs.RemoveAll(m.dir) // one that stays is deleted at the next start
}
