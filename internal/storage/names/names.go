// Package names keeps account holders' names on disk, so that memory has only four bytes for each.
//
// The file only grows, and is made of records of one size, called pages. So a Ref finds its name
// with one read, and no index. The page that is being filled lives in memory and in the manifest.
//
// The caller must keep Add apart from Get and Checkpoint. All else may run beside them.
package names

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/storage/streamstore/record"
)

const (
	pageBytes = 1024
	pageRoom  = pageBytes - record.Overhead
	slotBits  = 6
	// A name follows two bytes of length and two of its check.
	headBytes = 4
	// cachedPages takes 2 MiB, and holds the names of a network of about 100,000 accounts.
	cachedPages = 2048
)

// Ref is a name's page, and its slot there.
type Ref uint32

// Store holds names. Until it is attached to a folder, it holds them in memory.
type Store struct {
	filling []byte
	sum     uint32 // of filling
	slots   int
	full    int // counts the pages before filling
	cache   [cachedPages]atomic.Pointer[cachedPage]

	// writing is held by Flush, and guards fs, dir and name.
	writing   sync.Mutex
	fs        vfs.FS
	dir, name string

	mu        sync.Mutex
	file      *record.File // nil until a page has been written
	written   int
	unwritten []summedPage
}

// summedPage is a page in memory, with the checksum of the names as they were added.
type summedPage struct {
	data []byte
	sum  uint32
}

var errChanged = disk.Corruptf("an account's name has changed in memory")

func (p summedPage) changed() bool { return disk.Sum(p.data) != p.sum }

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type cachedPage struct {
	number int
	data   []byte
}

func spanOf(page int) record.Span {
	return record.Span{Offset: record.Start + int64(page)*pageBytes, Size: pageBytes}
}

// check ties a name to its owner, so that a change in memory to the name or to its Ref shows.
func check(owner uint64, name string) uint16 { return uint16(xxh3.HashStringSeed(name, owner)) }

// Add stores a name of at most 1,000 bytes. It does no I/O.
func (s *Store) Add(owner uint64, name string) Ref {
	if s.slots == 1<<slotBits || len(s.filling)+headBytes+len(name) > pageRoom {
		s.mu.Lock()
		s.unwritten = append(s.unwritten, summedPage{s.filling, s.sum})
		s.mu.Unlock()
		s.filling, s.sum, s.slots, s.full = nil, 0, 0, s.full+1
	}
	if s.filling == nil {
		s.filling = make([]byte, 0, pageRoom)
	}
	s.filling = append(binary.LittleEndian.AppendUint32(s.filling, uint32(check(owner, name))<<16|uint32(len(name))), name...)
	s.sum = crc32.Update(s.sum, castagnoli, s.filling[len(s.filling)-headBytes-len(name):])
	s.slots++
	return Ref(s.full<<slotBits | (s.slots - 1))
}

// Get gives the name that was added for an owner.
func (s *Store) Get(owner uint64, ref Ref) (string, error) { return s.Checkpoint().Get(owner, ref) }

// Checkpoint is the store at one moment.
type Checkpoint struct {
	store       *Store
	filling     summedPage
	slots, full int
}

// Checkpoint captures the present state, without I/O.
func (s *Store) Checkpoint() Checkpoint {
	return Checkpoint{s, summedPage{s.filling, s.sum}, s.slots, s.full}
}

// Bytes is about the length of all names.
func (c Checkpoint) Bytes() int { return c.full*pageRoom + len(c.filling.data) }

// Get is Store.Get, and may run beside Add.
func (c Checkpoint) Get(owner uint64, ref Ref) (_ string, err error) {
	data, page := c.filling.data, int(ref>>slotBits)
	if page < c.full {
		if data, err = c.store.page(page); err != nil {
			return "", err
		}
	}
	for skip := ref % (1 << slotBits); page <= c.full && len(data) >= headBytes; skip-- {
		head := binary.LittleEndian.Uint32(data)
		end := min(headBytes+int(uint16(head)), len(data))
		if skip > 0 {
			data = data[end:]
		} else if name := string(data[headBytes:end]); check(owner, name) == uint16(head>>16) {
			return name, nil
		} else {
			break
		}
	}
	return "", errChanged
}

func (s *Store) page(number int) ([]byte, error) {
	cached := &s.cache[number%cachedPages]
	if p := cached.Load(); p != nil && p.number == number {
		return p.data, nil
	}
	file, written, unwritten := s.pages()
	if number >= written {
		return unwritten[number-written].data, nil
	}
	data, err := file.Read(spanOf(number), new([]byte))
	if err == nil {
		cached.Store(&cachedPage{number, data})
	}
	return data, err
}

func (s *Store) pages() (file *record.File, written int, unwritten []summedPage) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.file, s.written, s.unwritten
}

// Attach gives the store its folder. With a manifest, an empty store takes that state. Without, its file gets the new name.
func (s *Store) Attach(fs vfs.FS, dir, newName string, manifest []byte) (err error) {
	if s.fs, s.dir, s.name = fs, dir, newName; len(manifest) == 0 {
		return nil
	}
	r := wire.Reader{Rest: manifest}
	s.name, s.full, s.slots = string(r.Bytes()), int(r.Below(1<<(32-slotBits))), int(r.Below(1<<slotBits+1))
	s.filling, s.written = append(make([]byte, 0, pageRoom), r.Bytes()...), s.full
	s.sum = disk.Sum(s.filling)
	if err := r.Err(); err != nil || s.full == 0 {
		return err
	}
	s.file, err = record.Open(fs, dir, s.name, spanOf(s.full).Offset)
	return err
}

// FileName is the name that the store's file has, or will have.
func (s *Store) FileName() string { return s.name }

// Flush writes the full pages, and frees their memory.
func (s *Store) Flush() (err error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	file, written, unwritten := s.pages()
	if len(unwritten) == 0 {
		return nil
	}
	if slices.ContainsFunc(unwritten, summedPage.changed) {
		return errChanged
	}
	if file == nil {
		if file, err = record.Create(s.fs, s.dir, s.name); err != nil {
			return err
		}
	}
	batch, done := file.Batch(spanOf(written).Offset, nil), 0
	for pages := range slices.Chunk(unwritten, 256) {
		for _, page := range pages {
			batch.Add(page.data[:pageRoom])
		}
		if err = batch.Write(); err != nil {
			break
		}
		done += len(pages)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.file, s.written, s.unwritten = file, written+done, slices.Clone(s.unwritten[done:])
	return err
}

// Save syncs the file, but not its folder. It gives the manifest to pass to Attach, and the file if there is one.
func (c Checkpoint) Save() (manifest []byte, files []disk.File, _ error) {
	if c.filling.changed() {
		return nil, nil, errChanged
	}
	manifest = wire.Bytes(wire.Uint(wire.Uint(wire.Bytes(nil, c.store.name), c.full), c.slots), c.filling.data)
	if c.full == 0 {
		return manifest, nil, nil
	}
	if err := c.store.Flush(); err != nil {
		return nil, nil, err
	}
	file, _, _ := c.store.pages()
	size := spanOf(c.full).Offset
	return manifest, []disk.File{{Name: file.Name(), Size: size}}, file.Sync(size)
}

// Close closes the file.
func (s *Store) Close() error {
	if file, _, _ := s.pages(); file != nil {
		return file.Close()
	}
	return nil
}
