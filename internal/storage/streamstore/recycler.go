package streamstore

import (
	"sync"

	"meridian.example/meridian/internal/base/entry"
)

// recycler gives the memory of packed blocks that have left the cache to those that Offer decodes next.
// They would otherwise be a third of a catch-up's garbage, and collections delay payments (journal/tails.md).
//
// Only the last Offer's result and readers that hold using may refer to a block that has left the cache.
type recycler struct {
	using sync.RWMutex
	free  sync.Pool // of *entry.Packed

	mu      sync.Mutex
	evicted []entry.Packed // since the last Offer began
	// wanted counts the blocks that the last Offer decoded. No more are kept, so a cache that shrinks frees its memory.
	wanted int
}

func (r *recycler) evict(d decoded) {
	if d.packed != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		if len(r.evicted) < r.wanted {
			r.evicted = append(r.evicted, d.packed)
		}
	}
}

// collect frees the evicted blocks, once their readers have finished. The last Offer's result ends here.
func (r *recycler) collect() {
	r.mu.Lock()
	evicted := r.evicted
	r.evicted, r.wanted = nil, 0
	r.mu.Unlock()
	if len(evicted) == 0 {
		return
	}
	r.using.Lock()
	defer r.using.Unlock()
	for i := range evicted {
		r.free.Put(new(evicted[i]))
	}
}

// clone copies entries into free memory, or into new memory that a somewhat larger block can use later.
func (r *recycler) clone(entries entry.Packed) entry.Packed {
	r.mu.Lock()
	r.wanted++
	r.mu.Unlock()
	slack := len(entries) / 16
	if free, _ := r.free.Get().(*entry.Packed); free != nil && len(entries) <= cap(*free) && cap(*free) <= len(entries)+2*slack {
		return append((*free)[:0], entries...)
	}
	return append(make(entry.Packed, 0, len(entries)+slack), entries...)
}
