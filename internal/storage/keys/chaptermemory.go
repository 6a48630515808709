package keys

import (
	"cmp"
	"errors"
	"slices"

	"meridian.example/meridian/internal/base/disk"
)

// loadsPerPlan bounds the reads of one planChapters. They bring in a billion keys' sections.
const loadsPerPlan = 256

// planMemory decides which chapters and filters to keep in memory.
func (s *Store) planMemory() error {
	s.lineReads.Store(0)
	for _, t := range s.tables {
		for _, ch := range t.chapters {
			probes := ch.cover.probes.Swap(0)
			for _, c := range ch.sections {
				n := c.probes.Swap(0)
				c.cool(n)
				probes += n
			}
			ch.cover.cool(probes)
		}
	}
	err := s.planChapters()
	s.planFilterMemory()
	return err
}

func (c *section) cool(probes uint32) {
	if c.heat = c.heat*cooling + float32(probes); c.heat < coldHeat {
		c.heat = 0
	}
}

func (s *Store) memoryLimit() int { return cmp.Or(s.options.FilterBytes, int(s.filterShare.Limit())) }

// heat is how often look-ups have lately reached the chapter.
func (ch *chapter) heat() (heat float32) {
	for _, c := range ch.sections {
		heat += c.heat
	}
	return max(heat, ch.cover.heat)
}

// planChapters keeps the sections of the chapters that are probed most, as far as they fit. They come before all filters, since a section
// takes a fiftieth of the memory of one plane of its filter, and spares more reads.
func (s *Store) planChapters() error {
	type wanted struct {
		*chapter
		worth float32
	}
	var plan []wanted
	room := s.memoryLimit()
	for _, t := range s.tables {
		each := s.indexes[t.family].bytesEach()
		for _, ch := range t.chapters {
			switch worth := ch.heat() / float32(ch.count); {
			case t == s.open[t.family]: // its next contents list them again
				room -= each * ch.count
				continue
			case ch.sections != nil: // so that noise doesn't swap chapters
				plan = append(plan, wanted{ch, 2 * worth})
			case worth > 0 && !s.lacks(t):
				plan = append(plan, wanted{ch, worth})
			}
			room -= each
		}
	}
	slices.SortStableFunc(plan, func(a, b wanted) int { return cmp.Compare(b.worth, a.worth) })
	var changed [families]bool
	var err error
	loads := 0
	for _, w := range plan {
		f := w.cover.table.family
		room -= s.indexes[f].bytesEach() * (w.count - 1)
		switch keep := w.worth > 0 && room >= 0; {
		case !keep && w.sections != nil:
			w.cover.heat, w.sections, changed[f] = w.heat(), nil, true
		case keep && w.sections == nil && loads < loadsPerPlan && err == nil:
			loads, changed[f], err = loads+1, true, s.loadChapter(w.chapter)
		}
	}
	for f := range families {
		if changed[f] {
			s.publish(f)
		}
	}
	return err
}

func (s *Store) loadChapter(ch *chapter) error {
	sections, err := s.workReader.readChapter(ch)
	if errors.Is(err, disk.ErrCold) { // the table has just left the disk
		return nil
	} else if err != nil {
		return err
	}
	for _, c := range sections {
		c.heat = ch.cover.heat / float32(ch.count)
	}
	ch.sections = sections
	return nil
}
