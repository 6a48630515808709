package cold

import (
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// Cache says where the extents of archived files are kept once they have been fetched, and how many bytes of them.
type Cache struct {
	Path string
	// PageBytes is the unit in which they are dropped again. It is well under an extent, so that a statement
	// which needs a few bytes of each of a thousand extents finds all of those here in the end.
	Bytes, PageBytes int64
	// While Cramped, the cache grows only to LeastBytes, so that reads leave a full disk's last room to the log.
	LeastBytes int64
	Cramped    func() bool
}

// cache is one file of pages. A page that has been read gets a second chance before it is overwritten.
// It is never synced, and begins empty in each process. Every page is checked as it is read, so a damaged one is only a miss.
type cache struct {
	Cache
	fs vfs.FS

	mu    sync.Mutex
	file  vfs.File
	slots []slot
	byKey map[pageKey]int
	hand  int
	// held counts the slots that are held.
	held int
}

// pageKey has a file's name, since a sum alone could be made to collide.
type pageKey struct {
	name         string
	sum          uint64
	pageOfExtent int64
}

type slot struct {
	key  pageKey
	sum  uint64
	size int
	// read gives it a second chance, and held keeps it until release.
	read, held bool
}

func (c *cache) pages(p transfer.Part) int64 { return (p.Size + c.PageBytes - 1) / c.PageBytes }

// has reports whether all of an extent is here.
func (c *cache) has(p transfer.Part) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for page := range c.pages(p) {
		if _, ok := c.byKey[pageKey{p.Name, p.Sum, page}]; !ok {
			return false
		}
	}
	return true
}

// put stores an extent that has its sum. It has one caller at a time.
func (c *cache) put(p transfer.Part, data []byte) (err error) {
	c.mu.Lock()
	if c.file == nil {
		c.byKey = map[pageKey]int{}
		c.file, err = c.fs.Create(c.Path, vfs.WriteCategoryUnspecified)
	}
	file := c.file
	c.mu.Unlock()
	for page := int64(0); err == nil && page < c.pages(p); page++ {
		content := data[page*c.PageBytes : min((page+1)*c.PageBytes, p.Size)]
		s := slot{key: pageKey{p.Name, p.Sum, page}, sum: xxh3.Hash(content), size: len(content)}
		if at, cached := c.claim(s.key); !cached {
			if _, err = file.WriteAt(content, int64(at)*c.PageBytes); err == nil {
				c.fill(at, s)
			}
		}
	}
	return err
}

// claim empties a slot for a page, unless the page is there. It is then spared, so that the rest of its extent doesn't push it out.
func (c *cache) claim(key pageKey) (at int, cached bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if at, cached = c.byKey[key]; cached {
		c.slots[at].read = true
		return at, true
	}
	if n := len(c.slots); n < max(int(c.LeastBytes/c.PageBytes), 2*c.held, 1) || n < c.usualSlots() && !c.Cramped() {
		c.slots = append(c.slots, slot{})
		return len(c.slots) - 1, false
	}
	for ; c.slots[c.hand].read || c.slots[c.hand].held; c.hand = (c.hand + 1) % len(c.slots) {
		c.slots[c.hand].read = false
	}
	at, c.hand = c.hand, (c.hand+1)%len(c.slots)
	c.empty(at)
	return at, false
}

func (c *cache) fill(at int, s slot) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.slots[at], c.byKey[s.key] = s, at
}

func (c *cache) usualSlots() int { return int(max(max(c.Bytes, c.LeastBytes)/c.PageBytes, 1)) }

// hold keeps an extent that a command needs, even beyond the cache's size. Otherwise a command that reads more than that would never end.
func (c *cache) hold(p transfer.Part) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for page := range c.pages(p) {
		if at, cached := c.byKey[pageKey{p.Name, p.Sum, page}]; cached && !c.slots[at].held {
			c.slots[at].held = true
			c.held++
		}
	}
}

// release ends all holds. If they have made the cache grow, it begins again. It must not run beside put.
func (c *cache) release() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := 0; c.held > 0; i++ {
		if c.slots[i].held {
			c.slots[i].held = false
			c.held--
		}
	}
	if len(c.slots) <= c.usualSlots() {
		return nil
	}
	file := c.file
	c.file, c.slots, c.byKey, c.hand = nil, nil, nil, 0
	return errors.Join(file.Close(), c.fs.RemoveAll(c.Path))
}

// empty needs the lock.
func (c *cache) empty(at int) {
	if delete(c.byKey, c.slots[at].key); c.slots[at].held {
		c.held--
	}
	c.slots[at] = slot{}
}

// read fills buf from an offset within an extent, and reports whether it could.
func (c *cache) read(p transfer.Part, buf []byte, offset int64) bool {
	scratch := pagePool.Get().(*[]byte)
	defer pagePool.Put(scratch)
	for len(buf) > 0 {
		page := c.readPage(pageKey{p.Name, p.Sum, offset / c.PageBytes}, scratch)
		if page == nil {
			return false
		}
		n := copy(buf, page[offset%c.PageBytes:])
		buf, offset = buf[n:], offset+int64(n)
	}
	return true
}

var pagePool = sync.Pool{New: func() any { return new([]byte) }}

// readPage holds no lock while it reads. If the slot is overwritten meanwhile, the sum shows that.
func (c *cache) readPage(key pageKey, scratch *[]byte) []byte {
	c.mu.Lock()
	at, cached := c.byKey[key]
	if !cached {
		c.mu.Unlock()
		return nil
	}
	c.slots[at].read = true
	s, file := c.slots[at], c.file
	c.mu.Unlock()
	*scratch = slices.Grow((*scratch)[:0], s.size)
	page := (*scratch)[:s.size]
	if n, _ := file.ReadAt(page, int64(at)*c.PageBytes); n == s.size && xxh3.Hash(page) == s.sum {
		return page
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if at, cached := c.byKey[key]; cached && c.file == file && c.slots[at].sum == s.sum {
		c.empty(at)
	}
	return nil
}
