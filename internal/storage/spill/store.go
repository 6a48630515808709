// Package spill keeps tables by account that may be too large for memory. The pages that don't fit go to a scratch file.
//
// That file has no name and is never synced, so it ends with the process. A table's owner saves the rows in its snapshots.
// No result depends on which pages are in memory, so replicas with different budgets agree.
package spill

import (
	"cmp"
	"container/list"
	"errors"
	"fmt"
	"math/bits"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/memory"
)

// Store is the memory and the file that some tables share. The zero Store keeps every page in memory.
type Store struct {
	fs    vfs.FS
	path  string
	share *memory.Share
	err   atomic.Pointer[error]

	// mu guards the rest, and the pages of all the store's tables.
	mu   sync.Mutex
	file vfs.File // nil until a page is written
	// resident has the pages that are in memory, with the last used in front.
	resident list.List
	// free has the file's unused extents by size class, and end is where new ones begin.
	free [bits.UintSize][]int64
	end  int64
	// extents counts those that are not free.
	extents int
	// retired has the extents that an open view may still read.
	retired []extent
	views   int
	// patience counts the evictions to leave out, after a write has failed.
	patience int
	buffer   []byte
}

// page has the rows of pageSize account numbers. It is in memory, in the file, or the same in both.
type page struct {
	contents
	// lowest is at or below the rank of every row.
	lowest int64
	inList *list.Element
	// A view may have the words, which must then be copied before they change, or the extent, which must then be kept.
	viewed, extentViewed bool
}

type contents struct {
	// words is a bit for each number, and then the rows in order. It is nil while the page is only in the file.
	words []uint64
	extent
}

// extent is a page's place in the file. Its length is in words, and is 0 if there is none.
type extent struct {
	offset      int64
	length, sum uint32
}

// class is the power of two, in words, that the extent takes.
func (e extent) class() int { return bits.Len32(e.length - 1) }

const (
	wordBytes = 8
	// listBytes is what a page in memory takes besides its words.
	listBytes = int64(unsafe.Sizeof(list.Element{}))
	// retryAfter spares a full disk a failed write for every row.
	retryAfter = 1024
)

// New gives a store that holds no more than its share. It makes its file once it needs one.
func New(fs vfs.FS, path string, share *memory.Share) *Store {
	return &Store{fs: fs, path: path, share: share}
}

// Err is the first failure to read a page. Rows have been missing since, so the caller must check it before it lets out a result.
func (s *Store) Err() error {
	if s == nil {
		return nil
	}
	if err := s.err.Load(); err != nil {
		return *err
	}
	return nil
}

// Close gives back the memory, and the file once no view needs it. No table may change after that.
func (s *Store) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.share != nil {
		s.share.Hold(0)
	}
	s.share = nil
	s.dropFile()
}

// dropFile frees the file's space if nothing in it is needed.
func (s *Store) dropFile() {
	if s.file != nil && s.views == 0 && (s.extents == 0 || s.share == nil) {
		_ = s.file.Close() // nothing in it matters
		s.file, s.end, s.free = nil, 0, [bits.UintSize][]int64{}
	}
}

func bytesOf(words []uint64) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(&words[0])), len(words)*wordBytes)
}

// read gives a page's words without keeping them. If that fails, it gives those of an empty page.
func (s *Store) read(c contents) []uint64 {
	if c.words != nil {
		return c.words
	}
	words, err := make([]uint64, c.length), os.ErrClosed
	if s.file != nil {
		_, err = s.file.ReadAt(bytesOf(words), c.offset)
	}
	if err == nil && disk.Sum(bytesOf(words)) == c.sum {
		return words
	}
	// This is no disk.ErrCorrupt, since the stored data is whole, and a restart makes the file anew.
	err = fmt.Errorf("read %s at %d: %w", s.path, c.offset, cmp.Or(err, errChanged))
	s.err.CompareAndSwap(nil, &err)
	return make([]uint64, heldWords)
}

var errChanged = errors.New("the page is not as it was written")

// load brings a page into memory.
func (s *Store) load(p *page) {
	if p.words == nil {
		s.hold(p, s.read(p.contents))
	} else {
		s.resident.MoveToFront(p.inList)
	}
}

// hold gives a page other words, or none, and makes room for them.
func (s *Store) hold(p *page, words []uint64) {
	more := int64(cap(words)-cap(p.words)) * wordBytes
	if p.words != nil {
		s.resident.Remove(p.inList)
		more -= listBytes
	}
	if p.words, p.viewed, p.inList = words, false, nil; words != nil {
		p.inList = s.resident.PushFront(p)
		more += listBytes
	}
	if s.share == nil {
		return
	}
	s.share.Add(more)
	for words != nil && s.resident.Len() > 1 && s.share.Over() {
		oldest := s.resident.Back().Value.(*page)
		if oldest.length == 0 && !s.write(oldest) {
			return
		}
		s.hold(oldest, nil)
	}
}

// write reports whether it has put a page in the file. A page that the disk refuses stays in memory.
func (s *Store) write(p *page) bool {
	if s.patience > 0 {
		s.patience--
		return false
	}
	s.buffer = append(s.buffer[:0], bytesOf(p.words)...) // a vfs.File may change what it is given
	e := extent{offset: s.end, length: uint32(len(p.words)), sum: disk.Sum(s.buffer)}
	if free := &s.free[e.class()]; len(*free) > 0 {
		e.offset, *free = (*free)[len(*free)-1], (*free)[:len(*free)-1]
	} else {
		s.end += wordBytes << e.class()
	}
	s.extents++
	if err := s.writeAt(s.buffer, e.offset); err != nil {
		s.release(e)
		s.patience = retryAfter
		return false
	}
	p.extent = e
	return true
}

func (s *Store) writeAt(data []byte, offset int64) error {
	if s.file == nil {
		file, err := s.fs.Create(s.path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if err := s.fs.Remove(s.path); err != nil {
			return errors.Join(err, file.Close())
		}
		s.file = file
	}
	_, err := s.file.WriteAt(data, offset)
	return err
}

// edit lets the caller change a page's words in place, and add so many.
func (s *Store) edit(p *page, more int) {
	if p.viewed {
		s.hold(p, append(make([]uint64, 0, len(p.words)+more), p.words...))
	} else if len(p.words)+more > cap(p.words) {
		s.hold(p, slices.Grow(p.words, more))
	}
	s.outdate(p)
}

// outdate forgets a page's copy in the file.
func (s *Store) outdate(p *page) {
	switch {
	case p.length == 0:
	case p.extentViewed && s.views > 0:
		s.retired = append(s.retired, p.extent)
	default:
		s.release(p.extent)
	}
	p.extent, p.extentViewed = extent{}, false
}

func (s *Store) release(e extent) {
	s.free[e.class()] = append(s.free[e.class()], e.offset)
	s.extents--
}

func (s *Store) endView() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.views--; s.views == 0 {
		for _, e := range s.retired {
			s.release(e)
		}
		s.retired = nil
		s.dropFile()
	}
}
