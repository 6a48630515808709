package keys

import (
	"cmp"
	"math"
	"slices"
	"sort"
)

const (
	// Each time memory is shared out, heat fades by cooling. A section below
	// coldHeat gets no memory.
	cooling  = 0.875
	coldHeat = 0.25

	// A section keeps the planes that it has until it deserves more than
	// slack planes more or fewer, so that noise doesn't reload filters.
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

// planFilterMemory plans which planes to hold. Each plane halves a section's reads
// from disk, so the fewest reads come from giving one plane more to a section
// that is asked twice as often for its size.
func (s *Store) planFilterMemory() {
	s.lineReads.Store(0)
	budget := s.options.FilterBytes
	plan := s.resizes[:0]
	clear(s.resizes)
	for f := range s.indexes {
		budget -= s.indexes[f].bytes()
		for _, c := range s.indexes[f].sections {
			c.heat = c.heat*cooling + float32(c.probes.Swap(0))
			if c.heat >= coldHeat {
				plan = append(plan, filterResize{section: c, worth: math.Log2(float64(c.heat) / float64(c.keys))})
			} else if c.heat = 0; c.filter.planes > 0 {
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
	assign(sort.Search(steps, func(step int) bool { return assign(step) > budget }) - 1)
	plan = slices.DeleteFunc(plan, func(r filterResize) bool { return r.growth() == 0 })
	// Memory is given up before it is taken.
	slices.SortStableFunc(plan, func(a, b filterResize) int { return cmp.Compare(a.growth(), b.growth()) })
	s.resizes = plan
	// A flush adds filters, so it must give some up too, or memory would grow
	// while flushes kept resizeFilters from running.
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
		if filters[i], err = s.workReader.readFilter(r.section, r.planes); err != nil {
			return err
		}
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
