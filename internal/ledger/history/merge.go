package history

import (
	"math"

	"meridian.example/meridian/internal/base/entry"
)

// Streams gives a stream's entries, which are never changed.
type Streams interface {
	Count(s entry.Outpost) entry.Number
	// Read gives the entries from first to the end of its block, and none if first is beyond Count.
	Read(s entry.Outpost, first entry.Number) ([]entry.Entry, error)
	// PackedBlock gives a whole block. It overwrites space.
	PackedBlock(s entry.Outpost, k uint64, space entry.Packed) (entry.Packed, error)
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
	// expected is nil, or by stream a count that the merge is not expected to pass.
	expected []entry.Number
	last     entry.Stamp // of the entry that was merged last

	// These are the space of Items.
	packed  entry.Packed
	entries []entry.Entry
	items   []Item
}

// cursor is a merge's place in one stream.
type cursor struct {
	head  entry.Stamp // of the next entry
	run   entry.Packed
	at    int          // in run
	count entry.Number // of the entries that have been merged
	source
}

// NewMerge starts a merge after the given count of each stream. With a
// Spare it reads ahead, which pays for a long merge only.
func NewMerge(streams Streams, counts []entry.Number, spare Spare) (*Merge, error) {
	m := MergeAfter(counts, spare)
	return m, m.Follow(streams)
}

// MergeAfter is like NewMerge, but reads nothing until Follow is called.
func MergeAfter(counts []entry.Number, spare Spare) *Merge {
	m := &Merge{spare: spare, cursors: make([]cursor, len(counts))}
	for s, count := range counts {
		m.cursors[s].count = count
	}
	return m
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

// Counts gives how many entries of each stream have been merged.
func (m *Merge) Counts() []entry.Number {
	counts := make([]entry.Number, len(m.cursors))
	for s := range counts {
		counts[s] = m.cursors[s].count
	}
	return counts
}

// load moves a stream on to its next run.
func (m *Merge) load(s int) (err error) {
	c := &m.cursors[s]
	c.at, c.head = 0, exhausted
	if c.run, err = m.read(entry.Outpost(s), c.count+1); len(c.run) > 0 {
		c.head = c.run.First().Stamp()
	}
	return err
}

// next gives the stream of the next entry, and its stamp.
func (m *Merge) next() (s int, head entry.Stamp) {
	head = exhausted
	for i := range m.cursors {
		if h := m.cursors[i].head; h < head { // strictly, so that the lower outpost wins a tie
			s, head = i, h
		}
	}
	return s, head
}

// Head is the stamp of the next entry. It is above Endless if there is none.
func (m *Merge) Head() entry.Stamp {
	_, head := m.next()
	return head
}

// Append appends up to limit further entries whose stamps are at or below frontier, and counts
// them. It stops short of the limit only if there are no more.
func (m *Merge) Append(dst entry.Packed, frontier entry.Stamp, limit int) (_ entry.Packed, n int, err error) {
	for frontier = min(frontier, Endless); n < limit; n++ {
		size, taken := mergeQuickly(m.cursors, dst[len(dst):cap(dst)], frontier, limit-n, &m.last)
		dst, n = dst[:len(dst)+size], n+taken
		s, head := m.next()
		if n == limit || head > frontier {
			break
		}
		c := &m.cursors[s]
		first, rest := c.run[c.at:].Cut(1)
		dst, c.at, c.count, m.last = append(dst, first...), c.at+len(first), c.count+1, head
		if len(rest) > 0 {
			c.head = rest.First().Stamp()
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
