package streamstore

import (
	"slices"
	"sync"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/memory"
)

// cache keeps the most recently used blocks or models. A linear search is enough, since there
// are few items and each takes hundreds of microseconds to make.
type cache[T any] struct {
	mu          sync.Mutex
	limit, size int
	// Once limit has been put since the last renew, the cache keeps only limit/shrinkBy.
	shrinkBy, sinceRenew int
	sizeOf               func(T) int
	share                *memory.Share
	onEvict              func(T)     // may be nil
	items                []cached[T] // least recently used first
}

type cacheKey struct {
	stream     entry.Outpost
	rewinds, n uint64
}

// key names the stream's block or model n.
func (st *stream) key(n uint64) cacheKey { return cacheKey{st.id, st.rewinds, n} }

type cached[T any] struct {
	key   cacheKey
	value T
	size  int
}

func newCache[T any](share *memory.Share, shrinkBy int, sizeOf func(T) int) *cache[T] {
	return &cache[T]{share: share, limit: int(share.Most()), shrinkBy: shrinkBy, sizeOf: sizeOf}
}

// renew says that the reader for whom the cache is so large is at work.
func (c *cache[T]) renew() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sinceRenew = 0
}

func (c *cache[T]) find(key cacheKey) int {
	return slices.IndexFunc(c.items, func(item cached[T]) bool { return item.key == key })
}

func (c *cache[T]) get(key cacheKey) (value T, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	i := c.find(key)
	if i < 0 {
		return value, false
	}
	item := c.items[i]
	c.items = append(slices.Delete(c.items, i, i+1), item)
	return item.value, true
}

// peek is get, but leaves the order of eviction as it is.
func (c *cache[T]) peek(key cacheKey) (value T, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := c.find(key); i >= 0 {
		return c.items[i].value, true
	}
	return value, false
}

// retire makes an item the next to be evicted.
func (c *cache[T]) retire(key cacheKey) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := c.find(key); i > 0 {
		item := c.items[i]
		copy(c.items[1:], c.items[:i])
		c.items[0] = item
	}
}

func (c *cache[T]) put(key cacheKey, value T) {
	size := c.sizeOf(value)
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := c.find(key); i >= 0 {
		c.size -= c.items[i].size
		c.items = slices.Delete(c.items, i, i+1)
	}
	c.items = append(c.items, cached[T]{key, value, size})
	limit := c.limit / c.shrinkBy
	if c.sinceRenew < c.limit {
		limit, c.sinceRenew = c.limit, c.sinceRenew+size
	}
	c.size += size
	c.evictTo(limit)
}

// giveBack evicts what the budget no longer lends.
func (c *cache[T]) giveBack() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.evictTo(c.limit)
}

func (c *cache[T]) evictTo(limit int) {
	for limit = min(limit, int(c.share.Limit())); c.size > limit && len(c.items) > 1; {
		if c.size -= c.items[0].size; c.onEvict != nil {
			c.onEvict(c.items[0].value)
		}
		c.items = slices.Delete(c.items, 0, 1)
	}
	c.share.Hold(int64(c.size))
}
