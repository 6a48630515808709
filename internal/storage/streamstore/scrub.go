package streamstore

import (
	"slices"
	"strings"
	"sync"
)

// scrubBytes is about how much one Scrub reads.
const scrubBytes = 1 << 20

// scrubCursor is the next record to check. Files are taken in order of name.
type scrubCursor struct {
	mu     sync.Mutex
	name   string
	offset int64
}

// Scrub verifies the checksums of about a mebibyte of the files, going on from
// where the last call stopped, and starting again after the last file. It finds
// damage in old data while the other replicas still have good copies.
func (s *Store) Scrub() (err error) {
	extents := s.View().segments()
	for _, pf := range s.parkedFiles {
		for _, f := range pf.snapshot().files {
			extents = append(extents, f.extent)
		}
	}
	slices.SortFunc(extents, func(a, b extent) int { return strings.Compare(a.file.Name(), b.file.Name()) })

	space := getScratch()
	defer space.release()
	c := &s.scrubbed
	c.mu.Lock()
	defer c.mu.Unlock()
	left := int64(scrubBytes)
	for _, e := range extents {
		if name := e.file.Name(); name < c.name {
			continue
		} else if name > c.name {
			c.name, c.offset = name, 0
		}
		for c.offset < e.size {
			if left <= 0 {
				return nil
			}
			next, err := e.file.Check(c.offset, e.size, &space.bytes)
			if err != nil {
				return err
			}
			left, c.offset = left-(next-c.offset), next
		}
	}
	c.name, c.offset = "", 0
	return nil
}
