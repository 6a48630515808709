package link

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/base/parcel"
	"meridian.example/meridian/internal/link/carried"
)

// Carried parcels take at most maxCarriedBytes of the disk, which holds five conjunctions of banks' traffic. On a disk that is nearly
// full each destination keeps minCarriedBytes, so that parcels still pass. A relay reports itself full carriedMargin early, for what is on its way.
const maxCarriedBytes, minCarriedBytes, carriedMargin = 4 << 30, 32 << 20, 16 << 20

// carrier holds the parcels that this outpost relays. Every replica has one, and a new leader reports and sends from its own.
// It writes on the keeper's loop. Its methods are safe for concurrent use.
type carrier struct {
	loop      loop.Loop
	fs        vfs.FS
	dir       string
	spareDisk func() int64
	failed    func(error)
	waiting   *memory.Share // the parcels that have yet to reach the store

	store atomic.Pointer[carried.Store]
	load  atomic.Pointer[parcelReport]
}

// work runs a change on the loop, and then shows its result.
func (c *carrier) work(change func(*carried.Store)) {
	c.loop.Post(func() {
		store := c.store.Load()
		if store == nil {
			store = carried.Open(c.fs, c.dir)
			c.store.Store(store)
		}
		change(store)
		limit := min(store.Weight()+min(c.spareDisk(), maxCarriedBytes), maxCarriedBytes)
		store.Shrink(limit, minCarriedBytes)
		load := &parcelReport{}
		if store.Weight() > limit-carriedMargin {
			load.full = store.Above(minCarriedBytes)
		}
		for route, numbers := range store.Held() {
			load.held = append(load.held, parcel.Held{Route: route, Numbers: numbers})
		}
		load.held = sortedSets(load.held)
		c.load.Store(load)
	})
}

// add stores some parcels, unless the disk has fallen behind.
func (c *carrier) add(parcels []parcel.Parcel, now time.Duration) (taken bool) {
	var bytes int64
	for _, p := range parcels {
		bytes += int64(len(p.Body))
	}
	if all := c.waiting.Add(bytes); all > bytes && c.waiting.Over() {
		c.waiting.Add(-bytes)
		return false
	}
	c.work(func(store *carried.Store) {
		defer c.waiting.Add(-bytes)
		if err := store.Add(parcels, now); err != nil {
			c.failed(err)
		}
	})
	return true
}

func (c *carrier) drop(unwanted func(parcel.Parcel) bool) {
	c.work(func(store *carried.Store) { store.Drop(unwanted) })
}

// carrying has no closing.
func (c *carrier) carrying() parcelReport {
	if load := c.load.Load(); load != nil {
		return *load
	}
	return parcelReport{}
}

// parcel must be asked only for what carrying has shown.
func (c *carrier) parcel(route parcel.Route, n entry.Number) (parcel.Parcel, error) {
	p, err := c.store.Load().Parcel(route, n)
	if err != nil {
		c.drop(func(parcel.Parcel) bool { return false }) // so that what is damaged is no longer reported
	}
	return p, err
}
