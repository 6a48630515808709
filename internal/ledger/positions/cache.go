package positions

import (
	"fmt"
	"io"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
)

// DefaultSpan is how many entries of a stream are summed together. A longer span saves files, and makes a read decode more at its ends.
const DefaultSpan = 1 << 20

// cacheVersion is part of every key, so a release that sums differently ignores the files of this one.
const cacheVersion = 2

// Cache keeps on disk the flows of each whole span of a stream, and the positions just after an assignment.
//
// It only saves time, and is no part of the replicated state or of a snapshot. Each file has a hash of all that its sums rest on,
// so none outlasts a restore that changes them. A file that is missing, stale or damaged is worked out again, and no error is reported.
type Cache struct {
	fs   vfs.FS
	dir  string
	span entry.Number
	// spans counts each stream's spans that Work has seen to, and assigned the assignments.
	spans    [entry.MaxOutposts]atomic.Uint64
	assigned atomic.Int64
}

// NewCache keeps its files in dir, which it makes when it has one. Work leaves the spans that are final already to the reads that need them.
func NewCache(fs vfs.FS, dir string, span entry.Number, final []entry.Number) *Cache {
	c := &Cache{fs: fs, dir: dir, span: span}
	for s, count := range final {
		c.spans[s].Store(uint64(count / span))
	}
	return c
}

// Due reports whether Work has anything to do. It does no I/O. A network without banks is spared the work.
func (c *Cache) Due(assignments []Assignment, final []entry.Number) bool {
	if len(assignments) == 0 {
		return false
	}
	for s, count := range final {
		if c.spans[s].Load() < uint64(count/c.span) {
			return true
		}
	}
	next := int(c.assigned.Load())
	return next < len(assignments) && int(assignments[next].Stream) < len(final) && assignments[next].Number <= final[assignments[next].Stream]
}

// Rest is how long to wait after Work. That keeps up with 250,000 entries a second, at a few percent of a core. Summing them as fast as
// a catch-up makes them final would add a quarter to its CPU (journal/positions.md), and a read sums what it finds missing.
func (c *Cache) Rest() time.Duration { return time.Duration(c.span) * 4 * time.Microsecond }

// Work sums one span that has become final, or else the positions after the newest assignment. Only one goroutine at a time may call it.
func (c *Cache) Work(h *History) {
	for s, count := range h.Final {
		if next := entry.Number(c.spans[s].Load()) + 1; next*c.span <= count {
			_, _ = c.reader(h).spanFlows(entry.Outpost(s), next*c.span)
			c.spans[s].Add(1)
			return
		}
	}
	next := int(c.assigned.Load())
	for next < len(h.Assignments) && h.Assignments[next].Number <= h.Final[h.Assignments[next].Stream] {
		next++
	}
	if r := c.reader(h); len(r.order) > 0 {
		if a := &r.order[len(r.order)-1]; h.Final[a.Stream]-a.Number < 4*c.span { // an old one's entries may be cold
			_, _, _ = r.heldAfter(a)
		}
	}
	c.assigned.Store(int64(next))
}

// spanFlows sums the span of a stream that ends at an entry.
func (r *reader) spanFlows(s entry.Outpost, end entry.Number) (flows, error) {
	chain, err := r.View.Chain(s, end)
	if err != nil {
		return nil, err
	}
	return r.kept(fmt.Sprintf("span-%02d-%d", s, end), wire.Uint(chain[:], r.cache.span), func() (flows, entry.Stamp, error) {
		return r.scanFlows(s, entry.Range{First: end - r.cache.span + 1, Last: end})
	})
}

// heldAfter gives each party's position just after an assignment, and the history up to there.
func (r *reader) heldAfter(a *Assignment) (positions []entry.Amount, prefix []entry.Number, _ error) {
	prefix, err := r.prefixTo(a)
	var chains []byte
	for s := 0; s < len(prefix) && err == nil; s++ {
		var chain [16]byte
		if chain, err = r.View.Chain(entry.Outpost(s), prefix[s]); prefix[s] > 0 {
			chains = append(chains, chain[:]...)
		}
	}
	if err != nil {
		return nil, nil, err
	}
	held, err := r.kept(fmt.Sprintf("held-%02d-%d", a.Stream, a.Number), chains, func() (flows, entry.Stamp, error) {
		sums, err := r.sumBalances(prefix)
		held := flows{} // as if each party had brought its position in
		for p, sum := range sums {
			if party(p) >= firstBank && sum != 0 {
				held[[2]party{cash, party(p)}] = entry.Total{Lo: uint64(sum)}
			}
		}
		return held, a.Stamp, err
	})
	positions = make([]entry.Amount, len(r.names))
	held.book(positions, 1)
	return positions, prefix, err
}

// kept gives the sums in a file, or else works them out and writes it. They rest on the entries that chains stands for, and on the assignments up to a stamp.
func (r *reader) kept(name string, chains []byte, work func() (flows, entry.Stamp, error)) (flows, error) {
	key := func(last entry.Stamp) uint64 {
		return xxh3.HashSeed(chains, r.hashes[sort.Search(len(r.order), func(i int) bool { return r.order[i].Stamp > last })])
	}
	in := wire.Reader{Rest: r.cache.read(name)}
	if last := entry.Stamp(in.Int()); in.Uint() == key(last) {
		sums := flows{}
		for len(in.Rest) > 0 {
			pair := [2]party{r.parties[string(in.Bytes())], r.parties[string(in.Bytes())]}
			sums[pair] = entry.Total{Hi: in.Uint(), Lo: in.Uint()}
		}
		if in.Close() == nil {
			return sums, nil
		}
	}
	sums, last, err := work()
	if err != nil {
		return nil, err
	}
	var records [][]byte
	for pair, sum := range sums {
		records = append(records, wire.Uint(wire.Uint(wire.Bytes(wire.Bytes(nil, r.names[pair[0]]), r.names[pair[1]]), sum.Hi), sum.Lo))
	}
	slices.SortFunc(records, slices.Compare) // two reads may write the file at once
	r.cache.write(name, append(wire.Uint(wire.Int(nil, last), key(last)), slices.Concat(records...)...))
	return sums, nil
}

// read gives nil unless the file is sound.
func (c *Cache) read(name string) []byte {
	f, err := c.fs.Open(c.fs.PathJoin(c.dir, name))
	if err != nil {
		return nil
	}
	defer f.Close()
	sealed, _ := io.ReadAll(f) // the seal shows any failure
	data, err := disk.Unseal(name, sealed)
	if err != nil {
		return nil
	}
	return data
}

func (c *Cache) write(name string, data []byte) {
	if c.fs.MkdirAll(c.dir, 0o700) != nil {
		return
	}
	if f, err := c.fs.Create(c.fs.PathJoin(c.dir, name), vfs.WriteCategoryUnspecified); err == nil {
		_, _ = f.Write(disk.Seal(data, 0))
		_ = f.Close()
	}
}
