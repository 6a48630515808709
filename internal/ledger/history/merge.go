package history

import (
	"math"
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// Streams gives a stream's entries, which are never changed.
type Streams interface {
	Count(s entry.Outpost) entry.Number
	// Read gives the entries from first to the end of its block, and none if first is beyond Count.
	Read(s entry.Outpost, first entry.Number) ([]entry.Entry, error)
	// PackedBlock gives a whole block. If it has to pack the block, it overwrites *space.
	PackedBlock(s entry.Outpost, k uint64, space *entry.Packed) (entry.Packed, error)
}

// Endless is a frontier above every stamp.
const Endless entry.Stamp = math.MaxInt64 - 1

// exhausted is the head of a stream with nothing more to give.
const exhausted entry.Stamp = math.MaxInt64

// Merge walks the streams in final order.
type Merge struct {
	streams Streams
	spare   Spare
	cursors []cursor
	heads   []entry.Stamp // of each stream's next entry

	// These are the space of Items.
	packed  entry.Packed
	entries []entry.Entry
	items   []Item
}

// cursor is a merge's place in one stream.
type cursor struct {
	run   entry.Packed
	at    int          // in run
	count entry.Number // of the entries that have been merged
	source
}

// NewMerge starts a merge after the given count of each stream. With a
// Spare it reads ahead, which pays for a long merge only.
func NewMerge(streams Streams, counts []entry.Number, spare Spare) (*Merge, error) {
	m := &Merge{spare: spare, cursors: make([]cursor, len(counts)), heads: make([]entry.Stamp, len(counts))}
	for s, count := range counts {
		m.cursors[s].count = count
	}
	return m, m.Follow(streams)
}

// Follow carries the merge over to a later view of the same streams.
func (m *Merge) Follow(streams Streams) error {
	m.streams = streams
	for s := range m.cursors {
		if c := &m.cursors[s]; c.at == len(c.run) {
			if err := m.load(s); err != nil {
				return err
			}
		}
	}
	return nil
}

// load moves a stream on to its next run.
func (m *Merge) load(s int) (err error) {
	c := &m.cursors[s]
	c.at, m.heads[s] = 0, exhausted
	if c.run, err = m.read(entry.Outpost(s), c.count+1); len(c.run) > 0 {
		m.heads[s] = c.run.First().Stamp()
	}
	return err
}

// Head is the stamp of the next entry. It is above Endless if there is none.
func (m *Merge) Head() entry.Stamp { return slices.Min(m.heads) }

// shortEntry is the size up to which an entry is copied by a few fixed moves, along with whatever follows it.
const shortEntry = 64

// Append appends up to limit further entries whose stamps are at or below frontier, and counts
// them. It stops short of the limit only if there are no more.
func (m *Merge) Append(dst entry.Packed, frontier entry.Stamp, limit int) (_ entry.Packed, n int, err error) {
	heads := m.heads
	for ; n < limit; n++ {
		s, head := 0, heads[0]
		for i, h := range heads {
			if h < head { // strictly, so that the lower outpost wins a tie
				s, head = i, h
			}
		}
		if head > frontier {
			break
		}
		c := &m.cursors[s]
		rest := c.run[c.at:]
		size := rest.First().Size()
		if size <= shortEntry && len(rest) >= shortEntry && cap(dst)-len(dst) >= shortEntry {
			to, from := (*[shortEntry]byte)(dst[len(dst):len(dst)+shortEntry]), (*[shortEntry]byte)(rest)
			*(*[16]byte)(to[0:]) = [16]byte(from[0:])
			*(*[16]byte)(to[16:]) = [16]byte(from[16:])
			*(*[16]byte)(to[32:]) = [16]byte(from[32:])
			*(*[16]byte)(to[48:]) = [16]byte(from[48:])
			dst = dst[:len(dst)+size]
		} else {
			dst = append(dst, rest[:size]...)
		}
		c.at, c.count = c.at+size, c.count+1
		if size < len(rest) {
			heads[s] = rest[size:].First().Stamp()
		} else if err := m.load(s); err != nil {
			return nil, 0, err
		}
	}
	return dst, n, nil
}

// Item is an entry in the merge.
type Item struct {
	*entry.Entry
	Outpost entry.Outpost
	Number  entry.Number
}

// Items is Append for a caller that wants the entries unpacked. They are good until the next call.
func (m *Merge) Items(frontier entry.Stamp, limit int) (_ []Item, err error) {
	numbers := make([]entry.Number, len(m.cursors))
	for s := range numbers {
		numbers[s] = m.cursors[s].count
	}
	if m.packed, _, err = m.Append(m.packed[:0], frontier, limit); err != nil {
		return nil, err
	}
	m.entries, m.items = m.packed.Unpack(m.entries[:0]), m.items[:0]
	for h := range m.packed.Headers() {
		numbers[h.Stream()]++
		m.items = append(m.items, Item{&m.entries[len(m.items)], h.Stream(), numbers[h.Stream()]})
	}
	return m.items, nil
}
