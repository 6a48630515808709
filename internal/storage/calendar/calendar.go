// Package calendar keeps records of entries on disk in order of time, so that those which are due can be found without
// holding the rest in memory. It is a log-structured merge of files that never change. A record is removed only if its entry is.
//
// Two calendars that were given the same records answer every query alike, although their files differ.
//
// The caller must exclude other calls during each of a Calendar's methods. Only the work that Begin gives,
// a View and a Checkpoint may be used beside them.
package calendar

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/streamstore/record"
)

const (
	// defaultInMemory keeps about 400 KB of records in memory, and so in each snapshot.
	defaultInMemory = 1 << 15
	// fanIn files of one tier are merged into one of the next. A record is so written once for each tier.
	fanIn = 8
	tiers = 4
)

// Options sizes a calendar. They change no answer.
type Options struct {
	// InMemory is how many records gather before they are written to a file.
	InMemory int
	// Seed must be random. It goes into the files' names, so that no name ever has two contents.
	Seed uint64
}

// Calendar is a set of records.
type Calendar struct {
	View
	fs      vfs.FS
	dir     string
	options Options
	// retired has the files that the View no longer uses, until a Checkpoint deletes them.
	retired *retiredFiles

	// These belong to the work that Begin gives.
	created int
	merging *merging
}

// merging is a merge of files that is under way.
type merging struct {
	inputs []*run
	merge
	out *builder
}

func newMerging(inputs []*run, out *builder) *merging {
	m := &merging{inputs: inputs, out: out}
	for _, r := range inputs {
		m.include(r, r.pages)
	}
	return m
}

// advance merges up to limit records. It gives the runs as they then are, and reports whether the merge has ended.
func (m *merging) advance(runs []*run, limit int) (_ []*run, done bool, err error) {
	if done, err = m.copyTo(m.out, limit); !done {
		return runs, false, err
	}
	merged, err := m.out.finish()
	return append(slices.DeleteFunc(runs, func(r *run) bool { return slices.Contains(m.inputs, r) }), merged), true, err
}

// Add adds a record at once. It stays in memory until the work of a later Begin has been installed.
func (c *Calendar) Add(r Record) { c.fresh = append(c.fresh, r) }

// Filed is the result of filing.
type Filed struct {
	runs  []*run
	fresh int
}

// Begin gives work that may run in the background: it files the records that have been added, and some
// more, whose slice it takes over. Install its result before the next Begin, Cut or Checkpoint.
func (c *Calendar) Begin() func(more []Record) (Filed, error) {
	v := c.View
	return func(more []Record) (f Filed, err error) {
		f = Filed{slices.Clone(v.runs), len(v.fresh)}
		if more = append(more, v.fresh...); len(more) > 0 {
			if f.runs, err = c.gather(append(f.runs, sortedRun(more))); err != nil {
				return f, err
			}
		}
		if c.merging == nil {
			if inputs := fullTier(v.runs, c.options.InMemory); inputs != nil {
				err = c.beginMerge(inputs)
			}
		}
		if c.merging != nil { // at this pace, merges keep up with any rate of records
			var done bool
			if f.runs, done, err = c.merging.advance(f.runs, c.options.InMemory/2+tiers*len(more)); done {
				c.merging = nil
			}
		}
		return f, err
	}
}

// gather writes the runs in memory to a file if they are enough. Otherwise it keeps them few.
func (c *Calendar) gather(runs []*run) (_ []*run, err error) {
	inMemory, total := slices.DeleteFunc(slices.Clone(runs), func(r *run) bool { return r.file != nil }), 0
	for _, r := range inMemory {
		total += r.count
	}
	first, out := 0, new(builder)
	if total < c.options.InMemory {
		first = len(inMemory) - 1
		for taken := inMemory[first].count; first > 0 && inMemory[first-1].count <= 2*taken; first-- {
			taken += inMemory[first-1].count
		}
	} else if out, err = c.create(); err != nil {
		return nil, err
	}
	runs, _, err = newMerging(inMemory[first:], out).advance(runs, math.MaxInt)
	return runs, err
}

// fullTier gives the files of the lowest tier that has enough to merge, or nil.
func fullTier(runs []*run, least int) []*run {
	for tier, from, below := 1, 0, least*fanIn; tier < tiers; tier, from, below = tier+1, below, below*fanIn {
		files := slices.DeleteFunc(slices.Clone(runs), func(r *run) bool { return r.file == nil || r.count < from || r.count >= below })
		if len(files) >= fanIn {
			return files
		}
	}
	return nil
}

func (c *Calendar) beginMerge(inputs []*run) error {
	out, err := c.create()
	if err == nil {
		c.merging = newMerging(inputs, out)
	}
	return err
}

func (c *Calendar) create() (*builder, error) {
	if c.created == 0 {
		if err := disk.MakeDir(c.fs, c.dir); err != nil {
			return nil, err
		}
	}
	c.created++
	f, err := record.Create(c.fs, c.dir, fmt.Sprintf("%016x-%06d", c.options.Seed, c.created))
	if err != nil {
		return nil, err
	}
	return &builder{run: run{file: f}, batch: f.Batch(record.Start, nil)}, nil
}

// Install gives effect to the work of the last Begin.
func (c *Calendar) Install(f Filed) {
	for _, r := range c.runs {
		if r.file != nil && !slices.Contains(f.runs, r) {
			c.retired.add(r.file) // a View may still read it, so the garbage collector closes it
		}
	}
	c.View = View{runs: f.runs, fresh: slices.Clone(c.fresh[f.fresh:])}
}

// Cut removes each stream's records whose stamps are above upTo. Later records may have such stamps again.
func (c *Calendar) Cut(upTo []entry.Stamp) error {
	cut := View{fresh: slices.DeleteFunc(slices.Clone(c.fresh), func(r Record) bool { return isCut(&r, upTo) })}
	for _, r := range c.runs {
		lower := *r
		lower.upTo = slices.Clone(upTo)
		for s, stamp := range r.upTo {
			lower.upTo[s] = min(lower.upTo[s], stamp)
		}
		cut.runs = append(cut.runs, &lower)
	}
	c.View = cut
	return c.abandonMerge()
}

func (c *Calendar) abandonMerge() error {
	m := c.merging
	if c.merging = nil; m == nil {
		return nil
	}
	c.retired.add(m.out.file)
	return m.out.file.Close()
}

// Bytes is the disk space that the records take.
func (v View) Bytes() (total int64) {
	for _, r := range v.runs {
		total += r.index.End()
	}
	return total
}

// Close closes the files. No work may be running.
func (c *Calendar) Close() error {
	err := c.abandonMerge()
	for _, r := range c.runs {
		if r.file != nil {
			err = errors.Join(err, r.file.Close())
		}
	}
	return err
}
