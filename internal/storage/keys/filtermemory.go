package keys

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"sort"

	"meridian.example/meridian/internal/base/disk"
)

const (
	// A section's heat measures how often it has been probed lately. Each planMemory
	// multiplies it by cooling. A section whose heat is below coldHeat keeps no part of its
	// filter in memory.
	cooling  = 0.875
	coldHeat = 0.25

	// A section's number of planes in memory changes only when it is more than slack away from
	// the ideal number, so that noise doesn't reload filters.
	slack = 0.8

	resizesPerCall = 64
)

// A filterResize is a change to the planes that a section has in memory.
type filterResize struct {
	section *section
	worth   float64 // log2 of its heat per key
	planes  int
}

func (r *filterResize) growth() int { return r.planes - r.section.filter.planes }

// planFilterMemory decides how many planes of each filter to keep in memory. Each plane halves
// a section's reads from disk. Reads are therefore fewest when a section that is probed twice
// as often per key gets one more plane.
func (s *Store) planFilterMemory() {
	limit := s.memoryLimit()
	budget := limit
	plan := s.resizes[:0]
	clear(s.resizes)
	for f := range s.indexes {
		budget -= s.indexes[f].bytes()
		for _, c := range s.indexes[f].sections {
			if c.heat >= coldHeat && c.chapter == nil {
				plan = append(plan, filterResize{section: c, worth: math.Log2(float64(c.heat) / float64(c.keys))})
			} else if c.filter.planes > 0 {
				plan = append(plan, filterResize{section: c, worth: math.Inf(-1)})
			}
		}
	}
	const steps, stepsPerPlane, lowest = 1 << 12, 64, -32
	assign := func(step int) (bytes int) {
		for i := range plan {
			r := &plan[i]
			deserved := r.worth + lowest + float64(step)/stepsPerPlane
			if r.planes = r.section.filter.planes; math.Abs(deserved-float64(r.planes)) > slack {
				r.planes = int(min(max(deserved+0.5, 0), planes))
			}
			bytes += 8 * r.planes * r.section.lines
		}
		return bytes
	}
	planned := assign(sort.Search(steps, func(step int) bool { return assign(step) > budget }) - 1)
	s.filterShare.Hold(int64(limit - budget + planned)) // the covers alone may pass a small limit, and others must then give way
	plan = slices.DeleteFunc(plan, func(r filterResize) bool { return r.growth() == 0 })
	// Filters shrink before others grow, so memory stays within the budget.
	slices.SortStableFunc(plan, func(a, b filterResize) int { return cmp.Compare(a.growth(), b.growth()) })
	s.resizes = plan
	// Shrink filters now. Every flush adds filters, and a series of flushes can keep
	// resizeFilters from running, so memory would otherwise grow.
	s.narrowFilters()
}

// narrowFilters carries out the part of the plan that needs no I/O.
func (s *Store) narrowFilters() {
	n := sort.Search(len(s.resizes), func(i int) bool { return s.resizes[i].growth() > 0 })
	for part := range slices.Chunk(s.resizes[:n], resizesPerCall) {
		var filters [resizesPerCall]filter
		for i, r := range part {
			filters[i] = filter{words: make([]uint64, r.section.lines*r.planes), planes: r.planes}
			for line := range r.section.lines {
				copy(filters[i].line(line), r.section.filter.line(line))
			}
		}
		s.install(part, filters[:])
	}
	s.resizes = slices.Delete(s.resizes, 0, n)
}

// resizeFilters loads some of the planes that the plan adds.
func (s *Store) resizeFilters() (err error) {
	part := s.resizes[:min(len(s.resizes), resizesPerCall)]
	var filters [resizesPerCall]filter
	for i, r := range part {
		if !r.section.table.placed { // that takes about as long as reading a whole part
			filters[i], err = s.workReader.makeFilter(r.section, s.hasher, r.planes)
			part = part[:i+1]
			break
		}
		if filters[i], err = s.workReader.readFilter(r.section, r.planes); errors.Is(err, disk.ErrCold) {
			filters[i], err = r.section.filter, nil // a filter only saves reads, so the store must not stop for it
		} else if err != nil {
			break
		}
	}
	if err != nil {
		return err
	}
	s.install(part, filters[:])
	s.resizes = slices.Delete(s.resizes, 0, len(part))
	return nil
}

func (s *Store) install(part []filterResize, filters []filter) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, r := range part {
		r.section.filter = filters[i]
	}
}
