package store

import (
	"slices"
	"sync"

	"meridian.example/meridian/internal/entry"
)

// cache keeps the few most recently used blocks or models. Each is worth
// hundreds of microseconds, so a scan of the list costs nothing in comparison.
type cache[T any] struct {
	mu    sync.Mutex
	limit int
	items []cached[T] // least recently used first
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
}

func newCache[T any](limit int) *cache[T] { return &cache[T]{limit: limit} }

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

func (c *cache[T]) put(key cacheKey, value T) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.find(key) >= 0 {
		return
	}
	if c.items = append(c.items, cached[T]{key, value}); len(c.items) > c.limit {
		c.items = slices.Delete(c.items, 0, 1)
	}
}
