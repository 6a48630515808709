package tokens

import (
	"slices"
	"sync/atomic"
)

// layer is a memtable or a file.
type layer interface {
	// from reads the records from one id on. It may stop once it has passed last.
	from(first, last ID) cursor
}

// cursor reads a layer in order.
type cursor struct {
	first ID
	// more gives the next records, which are valid until it is called again, or nil at the end.
	more func() ([]byte, error)
	rest []byte
	// head is the record that the cursor is at, or nil if that has been taken.
	head record
}

// fill sets head, unless the layer has ended.
func (c *cursor) fill() (err error) {
	for c.head == nil && c.more != nil {
		if c.head, c.rest = cutToken(c.rest); c.head == nil {
			if c.rest, err = c.more(); c.rest == nil {
				c.more = nil
			}
		} else if c.head.id() < c.first {
			c.head = nil
		}
	}
	return err
}

// union reads several layers as one. They are listed newest first, and a record hides any older one with its id.
type union []cursor

func unionOf[L layer](u union, layers []L, first, last ID) union {
	for _, l := range layers {
		u = append(u, l.from(first, last))
	}
	return u
}

// next gives the next record, which is valid until the next call, or nil at the end.
func (u union) next() (least record, _ error) {
	for i := range u {
		if err := u[i].fill(); err != nil {
			return nil, err
		}
		if r := u[i].head; r != nil && (least == nil || r.id() < least.id()) {
			least = r
		}
	}
	for i := range u {
		if r := u[i].head; r != nil && r.id() == least.id() {
			u[i].head = nil
		}
	}
	return least, nil
}

// cacheSlots is how many look-ups a set of files remembers, so that a token's calls don't each go to disk. They take 1 MiB, or 6 with the longest labels.
const cacheSlots = 1 << 13

// fileSet is the table's files at one moment, newest first.
type fileSet struct {
	files []*file
	cache [cacheSlots]atomic.Pointer[lookUp]
}

// lookUp is what the files have under an id, if anything.
type lookUp struct {
	id    ID
	found record
}

func (s *fileSet) list() []*file {
	if s == nil {
		return nil
	}
	return s.files
}

func (s *fileSet) slot(id ID) *atomic.Pointer[lookUp] { return &s.cache[(id^id>>17)%cacheSlots] }

// read looks an id up on disk, and remembers the result.
func (s *fileSet) read(id ID) (record, error) {
	result := &lookUp{id: id}
	for _, f := range s.files {
		c := f.from(id, id)
		if err := c.fill(); err != nil {
			return nil, err
		}
		if c.head != nil && c.head.id() == id {
			result.found = slices.Clone(c.head)
			break
		}
	}
	s.slot(id).Store(result)
	return result.found, nil
}

// layers is all of a table's records. Only the content of its first memtable changes.
type layers struct {
	memtables []*memtable // newest first
	disk      *fileSet    // or nil
}

func (ls *layers) from(first, last ID) union {
	return unionOf(unionOf(nil, ls.memtables, first, last), ls.disk.list(), first, last)
}
