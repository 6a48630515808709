package keys

import (
	"math"
	"slices"
	"sync"

	"meridian.example/meridian/internal/base/entry"
)

// No filter helps to find a range of keys, so a search reads a page of every section whose span includes it.

// InEveryScope gives the records under k's text, by scope. Many may run at once, but none during a Put.
func (s *Store) InEveryScope(k *Key) (map[entry.Account]Record, error) {
	records := map[entry.Account]Record{}
	s.inMemory(func(m *memtable) {
		var it item
		for i := range m.rows {
			if m.rows[i].head == [2]uint64(k.words[:]) {
				if m.item(uint32(i), &it); it.key.words == k.words && it.key.form == k.form {
					records[it.key.scope] = it.record
				}
			}
		}
	})
	r := keyRange{low: *k, high: *k}
	for r.low.scope, r.high.scope = 0, math.MaxUint32; !r.done; {
		if err := s.readOn(&r); err != nil {
			return nil, err
		}
		for _, it := range r.items {
			records[it.key.scope] = it.record
		}
	}
	return records, nil
}

// Siblings shows visit the keys that have the scope, the letter case and the Stem of each of some UUIDs, until it says that it has seen enough of those.
// It may show a key twice. It holds lock, which must exclude Put, only for a moment, and holds no lock while it calls visit or proceed.
// An error of proceed ends a long search.
func (s *Store) Siblings(of []Key, lock sync.Locker, proceed func() error, visit func(i int, sibling *Key) (enough bool, _ error)) error {
	// Keys move only from memory to the tables, so in this order none is missed.
	recent := s.recentSiblings(of, lock)
	var r keyRange
	for i, k := range of {
		if k.form <= MaxText {
			continue
		}
		var enough bool
		var err error
		for _, end := range recent[k.endingIn(0)] {
			if err = proceed(); err == nil {
				enough, err = visit(i, new(k.endingIn(end)))
			}
			if enough || err != nil {
				break
			}
		}
		for r.low, r.high, r.done = k.endingIn(0), k.endingIn(math.MaxUint32), false; !r.done && !enough && err == nil; {
			if err = proceed(); err == nil {
				err = s.readOn(&r)
			}
			for j := 0; j < len(r.items) && !enough && err == nil; j++ {
				if found := &r.items[j].key; found.scope == k.scope && found.form == k.form {
					enough, err = visit(i, found)
				}
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// endingIn gives a UUID with other last four bytes.
func (k Key) endingIn(end uint32) Key {
	k.words[1] = k.words[1]&^math.MaxUint32 | uint64(end)
	return k
}

// recentSiblings gives the last four bytes of the siblings that are in memory, under the sibling that ends in 0.
func (s *Store) recentSiblings(of []Key, lock sync.Locker) map[Key][]uint32 {
	const sieveSize = 1 << 15 // it spares nearly every row the map
	var sieve [sieveSize]bool
	ends := make(map[Key][]uint32, len(of))
	for _, k := range of {
		ends[k.endingIn(0)], sieve[k.words[0]%sieveSize] = nil, true
	}
	lock.Lock()
	defer lock.Unlock()
	s.inMemory(func(m *memtable) {
		for i := range m.rows {
			if r := &m.rows[i]; sieve[r.head[0]%sieveSize] && r.form > MaxText {
				first := Key{words: [keyWords]uint64{r.head[0], r.head[1]}, scope: r.scope, form: r.form}.endingIn(0)
				if found, wanted := ends[first]; wanted {
					ends[first] = append(found, uint32(r.head[1]))
				}
			}
		}
	})
	return ends
}

func (s *Store) inMemory(visit func(*memtable)) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, m := range append(slices.Clip(s.frozen), s.active) {
		visit(m)
	}
}

// keyRange is what is left to read of the keys from low to high, which are of one family.
type keyRange struct {
	low, high Key
	done      bool
	// items has what the last step read, in no order.
	items []item
}

// readOn reads the tables' keys up to the nearest start of a page. So however many keys a range has, no step holds the store up for long.
func (s *Store) readOn(r *keyRange) error {
	w := s.searchers.Get().(*searcher)
	defer s.searchers.Put(w)
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.closed {
		return errClosed
	}
	x, low := &s.indexes[r.low.family()], r.low
	r.done, r.items = true, r.items[:0]
	stopAt := func(k *Key) {
		if !r.high.less(k) && (r.done || k.less(&r.low)) {
			r.low, r.done = *k, false
		}
	}
	if n := x.begunBy(&low); n < len(x.sections) {
		stopAt(&x.sections[n].first)
	}
	var reached []*section
	for _, c := range x.candidates(&low) {
		if c.last.less(&low) {
			continue
		}
		sections, err := w.chapters.opened(c)
		if err != nil {
			return err
		}
		for _, c := range sections {
			if low.less(&c.first) {
				stopAt(&c.first)
			} else if !c.last.less(&low) {
				reached = append(reached, c)
			}
		}
	}
	var k Key
	for _, c := range reached {
		if err := w.directories.readDirectory(c); err != nil {
			return err
		}
		directory, page := &w.directories.page, &w.pages.page
		at, _ := directory.floor(&low)
		if at+1 < directory.count {
			directory.key(at+1, &k)
			stopAt(&k)
		}
		if err := w.pages.readListed(c, directory.listing(at)); err != nil {
			return err
		}
		first, equal := page.floor(&low)
		if !equal {
			first++
		}
		for i := first; i < page.count; i++ {
			if page.key(i, &k); r.high.less(&k) {
				break
			}
			r.items = append(r.items, item{k, page.record(i)})
		}
	}
	r.items = slices.DeleteFunc(r.items, func(it item) bool { return !r.done && !it.key.less(&r.low) })
	return nil
}
