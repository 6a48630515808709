package history

import (
	"errors"
	"math"
	"slices"
	"sync"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
)

// Streams gives a run of a stream's entries, from first to the end of its block. Runs are never changed.
type Streams interface {
	Count(s entry.Outpost) entry.Number
	Read(s entry.Outpost, first entry.Number) ([]entry.Entry, error)
	// ReadBlock gives a whole block, which it may decode into space.
	ReadBlock(s entry.Outpost, k uint64, space []entry.Entry) ([]entry.Entry, error)
}

// Item is an entry in the merge.
type Item struct {
	*entry.Entry
	Outpost entry.Outpost
	Number  entry.Number
}

// Endless is a frontier above every stamp.
const Endless entry.Stamp = math.MaxInt64 - 1

// exhausted is the head of a stream with nothing more to give.
const exhausted entry.Stamp = math.MaxInt64

// chunk is the most items that a merge hands out at once.
const chunk = 1 << 14

// readAhead is how many blocks of a stream a merge decodes at once, when it has that far to go.
const readAhead = 4

// Parallel calls f(0) to f(n-1), perhaps at once, and waits for them all.
type Parallel func(n int, f func(i int))

func sequentially(n int, f func(i int)) {
	for i := range n {
		f(i)
	}
}

// Merge walks the streams in final order.
type Merge struct {
	streams  Streams
	counts   []entry.Number
	runs     [][]entry.Entry
	ahead    [][]aheadBlock // by stream: the current run, if it was read ahead, and those after it
	heads    []entry.Stamp
	parallel Parallel
	results  [2]result // of the last two calls of Next
}

// aheadBlock is a block that was read ahead into pooled space. Without the pool, a long merge
// would allocate gigabytes a second, and push everything else out of the streams' cache.
type aheadBlock struct {
	entries []entry.Entry
	space   *space
}

type space = [block.Size]entry.Entry

var spaces = sync.Pool{New: func() any { return new(space) }}

// result is what one call of Next returned, and the spaces that can be reused once those items are
// no longer needed.
type result struct {
	items []Item
	spent []*space
}

// NewMerge starts a merge after the given count of each stream. With a
// Parallel it reads ahead, which pays for a long merge only.
func NewMerge(streams Streams, counts []entry.Number, parallel Parallel) (*Merge, error) {
	n := len(counts)
	m := &Merge{streams: streams, counts: slices.Clone(counts), runs: make([][]entry.Entry, n), heads: make([]entry.Stamp, n)}
	m.ahead, m.parallel = make([][]aheadBlock, n), parallel
	return m, m.Follow(streams)
}

// Follow carries the merge over to a later view of the same streams.
func (m *Merge) Follow(streams Streams) error {
	m.streams = streams
	for s, run := range m.runs {
		if len(run) == 0 {
			if err := m.load(s); err != nil {
				return err
			}
		}
	}
	return nil
}

// load moves a stream on to its next run.
func (m *Merge) load(s int) (err error) {
	stream, first := entry.Outpost(s), m.counts[s]+1
	if len(m.ahead[s]) > 0 {
		m.results[1].spent = append(m.results[1].spent, m.ahead[s][0].space)
		m.ahead[s] = slices.Delete(m.ahead[s], 0, 1)
	}
	if len(m.ahead[s]) == 0 && m.parallel != nil && first%block.Size == 1 && m.streams.Count(stream) >= first+readAhead*block.Size {
		m.ahead[s], err = m.loadAhead(stream, block.Of(first))
	}
	switch m.runs[s], m.heads[s] = nil, exhausted; {
	case err != nil:
	case len(m.ahead[s]) > 0:
		m.runs[s] = m.ahead[s][0].entries
	case first <= m.streams.Count(stream):
		m.runs[s], err = m.streams.Read(stream, first)
	}
	if len(m.runs[s]) > 0 {
		m.heads[s] = m.runs[s][0].Stamp
	}
	return err
}

// loadAhead reads ahead from block k.
func (m *Merge) loadAhead(s entry.Outpost, k uint64) ([]aheadBlock, error) {
	blocks, errs := make([]aheadBlock, readAhead), make([]error, readAhead)
	m.parallel(readAhead, func(i int) {
		b := &blocks[i]
		b.space = spaces.Get().(*space)
		b.entries, errs[i] = m.streams.ReadBlock(s, k+uint64(i), b.space[:])
	})
	if err := errors.Join(errs...); err != nil {
		return nil, err
	}
	return blocks, nil
}

// Head is the stamp of the next item. It is above Endless if there is none.
func (m *Merge) Head() entry.Stamp { return slices.Min(m.heads) }

// Next gives up to limit further items whose stamps are at or below frontier,
// and none only if there are no more. They and their entries are good until the call after the next.
func (m *Merge) Next(frontier entry.Stamp, limit uint64) ([]Item, error) {
	old := m.results[0]
	for _, s := range old.spent {
		spaces.Put(s)
	}
	clear(old.spent)
	m.results = [2]result{m.results[1], {spent: old.spent[:0]}}
	items, want := old.items[:0], int(min(limit, chunk))
	for len(items) < want {
		s, head := 0, m.heads[0]
		for i, h := range m.heads {
			if h < head { // strictly, so that the lower outpost wins a tie
				s, head = i, h
			}
		}
		if head > frontier {
			break
		}
		run := m.runs[s]
		m.counts[s]++
		items = append(items, Item{&run[0], entry.Outpost(s), m.counts[s]})
		if len(run) > 1 {
			m.runs[s], m.heads[s] = run[1:], run[1].Stamp
		} else if err := m.load(s); err != nil {
			return nil, err
		}
	}
	m.results[1].items = items
	return items, nil
}
