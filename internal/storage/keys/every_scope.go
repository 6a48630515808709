package keys

import (
	"math"
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// InEveryScope gives the records under k's text, by scope. Many may run at once, but none during a Put.
// No filter helps, since the hash covers the scope.
func (s *Store) InEveryScope(k *Key) (map[entry.Account]Record, error) {
	records := map[entry.Account]Record{}
	low, high := *k, *k
	low.scope, high.scope = 0, math.MaxUint32
	take := func(it *item) {
		if it.key.words == k.words && it.key.form == k.form {
			records[it.key.scope] = it.record
		}
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.closed {
		return nil, errClosed
	}
	var it item
	for _, m := range append(slices.Clip(s.frozen), s.active) {
		for i := range m.rows {
			if m.rows[i].head == [2]uint64(k.words[:]) {
				m.item(uint32(i), &it)
				take(&it)
			}
		}
	}
	w := s.searchers.Get().(*searcher)
	defer s.searchers.Put(w)
	for _, c := range s.indexes[k.family()].sections {
		if high.less(&c.first) {
			break
		} else if c.last.less(&low) {
			continue
		}
		if err := w.directories.readDirectory(c); err != nil {
			return nil, err
		}
		first, _ := w.directories.page.floor(&low)
		last, _ := w.directories.page.floor(&high)
		for i := max(first, 0); i <= last; i++ {
			if err := w.pages.readListed(c, w.directories.page.listing(i)); err != nil {
				return nil, err
			}
			from, _ := w.pages.page.floor(&low)
			to, _ := w.pages.page.floor(&high)
			for row := max(from, 0); row <= to; row++ {
				w.pages.page.key(row, &it.key)
				it.record = w.pages.page.record(row)
				take(&it)
			}
		}
	}
	return records, nil
}
