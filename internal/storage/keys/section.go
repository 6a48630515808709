package keys

import (
	"sync/atomic"
)

const maxSectionKeys = 1 << 16

// A span is the lowest and the highest of some keys.
type span struct{ last, first Key }

// A section is a sorted, immutable set of keys in a table: pages, then a
// directory of them, then a filter. The directory is itself a page, with each
// page's first key, and its offset and size in place of a record.
type section struct {
	// What every look-up reads comes first, and fits one cache line.
	table  *table
	filter filter // the planes in memory; guarded by Store.mu
	lines  int
	span

	keys          int
	offset        int64
	pagesSize     int
	directorySize int

	probes atomic.Uint32 // a sample of the look-ups since heat was updated
	heat   float32       // a decaying sum of probes
	// listingSum is the checksum of its part of the table's contents.
	listingSum uint32
	// chapter is set if this is no section, but that chapter's cover.
	chapter *chapter
	_       [8]byte // pads to 256 bytes, so that sections share no cache line
}

func (c *section) filterOffset() int64 { return c.offset + int64(c.pagesSize+c.directorySize) }
