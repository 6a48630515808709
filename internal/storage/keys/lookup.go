package keys

import "meridian.example/meridian/internal/base/warm"

// One look-up in heatSample counts towards sections' heat.
const heatSample = 16

// chapterReadCost is about how many lines of filters can be read in the time that a chapter's listings take.
const chapterReadCost = 8

// A searcher is one goroutine's working space for look-ups.
//
// A look-up spends most of its time waiting for memory, since each slot of a memtable and each
// line of a filter is a cache miss. So it first gathers the addresses that it will read, and
// has the processor fetch them side by side. Only then does it check them.
type searcher struct {
	// Directories and pages have separate readers that keep their last page, because keys that
	// are replayed in order need the same ones many times.
	chapters, lines, directories, pages reader

	probe      probe
	candidates []candidate
	lineReads  int64
}

func newSearcher() *searcher {
	return &searcher{directories: reader{keeps: true}, pages: reader{keeps: true}}
}

// A candidate is a section that may hold a key, with the key's line of its filter.
type candidate struct {
	section *section
	line    []uint64
	hash    uint64 // the key's, as that filter has it
}

// Get returns the record under k. It is for the goroutine that calls Put, and unlike Lookup it
// uses what Prefetch found.
func (s *Store) Get(k *Key) (Record, bool, error) {
	hash, verdict, record := s.prefetched(k)
	if verdict == present {
		return *record, true, nil
	}
	if r, ok := s.active.get(k, hash); ok || verdict == absent {
		return r, ok, nil
	}
	s.mu.RLock()
	defer s.endSearch(&s.searcher)
	return s.search(&s.searcher, k, hash)
}

// Lookup returns the record under k. Many may run at once, but none during a Put.
func (s *Store) Lookup(k *Key) (Record, bool, error) {
	hash := s.hasher.hash(k)
	w := s.searchers.Get().(*searcher)
	defer s.searchers.Put(w)
	s.mu.RLock()
	defer s.endSearch(w)
	if r, ok := s.active.get(k, hash); ok {
		return r, true, nil
	}
	return s.search(w, k, hash)
}

// endSearch releases the read lock that a search needs.
func (s *Store) endSearch(w *searcher) {
	s.mu.RUnlock()
	if w.lineReads > 0 {
		s.lineReads.Add(w.lineReads)
		w.lineReads = 0
	}
}

// search looks everywhere but in the active memtable.
func (s *Store) search(w *searcher, k *Key, hash uint64) (Record, bool, error) {
	defer w.dropCandidates()
	s.gather(w, k, hash)
	r, found, err := s.check(w, w.candidates, k, hash)
	if err != nil {
		return s.asTold(w, k, hash, err)
	}
	return r, found, nil
}

// gather adds the sections whose span includes k to w.candidates.
func (s *Store) gather(w *searcher, k *Key, hash uint64) {
	candidates, shared := w.candidates, uint64(0)
	for _, c := range s.indexes[k.family()].candidates(k) {
		if c.last.less(k) {
			continue
		}
		if hash%heatSample == 0 {
			c.probes.Add(1)
		}
		hash := hash
		if c.table.alike() {
			if shared == 0 {
				shared = s.sharedHasher.hash(k)
			}
			hash = shared
		}
		line := c.filter.line(lineOf(hash, c.lines))
		if n := len(line); n > 0 {
			warm.At(&line[0])
			warm.At(&line[n-1]) // it may lie across two cache lines
		}
		candidates = append(candidates, candidate{c, line, hash})
	}
	w.candidates = candidates
}

// dropCandidates leaves no pointer behind to keep a discarded filter alive.
func (w *searcher) dropCandidates() {
	clear(w.candidates)
	w.candidates = w.candidates[:0]
}

// check looks for k in the frozen memtables and in the sections gathered for it.
func (s *Store) check(w *searcher, candidates []candidate, k *Key, hash uint64) (Record, bool, error) {
	if s.closed {
		return Record{}, false, errClosed
	}
	for _, m := range s.frozen {
		if r, ok := m.get(k, hash); ok {
			return r, true, nil
		}
	}
	for i, c := range candidates {
		if i == 0 || c.hash != candidates[i-1].hash {
			w.probe.set(c.hash)
		}
		if !w.probe.passes(c.line) {
			continue
		}
		if r, ok, err := w.searchDisk(c.section, k, c.hash); ok || err != nil {
			return r, ok, err
		}
	}
	return Record{}, false, nil
}

// searchDisk looks in a section whose planes in memory have admitted k.
func (w *searcher) searchDisk(c *section, k *Key, hash uint64) (Record, bool, error) {
	if c.chapter != nil {
		return w.searchChapter(c.chapter, k, hash)
	}
	if c.filter.planes < planes {
		w.lineReads++
	}
	if c.filter.planes < planes && c.table.placed {
		line, err := w.lines.readLine(c, lineOf(hash, c.lines))
		if err != nil || !w.probe.passes(line[:]) {
			return Record{}, false, err
		}
	}
	return w.find(c, k)
}

// searchChapter looks in a chapter whose sections are on disk.
func (w *searcher) searchChapter(ch *chapter, k *Key, hash uint64) (r Record, found bool, err error) {
	w.lineReads += chapterReadCost
	err = w.chapters.eachListed(ch, func(c *section) (stop bool, err error) {
		if !k.less(&c.first) && !c.last.less(k) {
			r, found, err = w.searchDisk(c, k, hash)
		}
		return found || c.table.sorted() && !c.last.less(k), err
	})
	return r, found, err
}

// find looks for k in c's pages.
func (w *searcher) find(c *section, k *Key) (Record, bool, error) {
	if err := w.directories.readDirectory(c); err != nil {
		return Record{}, false, err
	}
	directory, page := &w.directories.page, &w.pages.page
	i, _ := directory.floor(k)
	if i < 0 {
		return Record{}, false, nil
	}
	if err := w.pages.readListed(c, directory.listing(i)); err != nil {
		return Record{}, false, err
	}
	if i, equal := page.floor(k); equal {
		return page.record(i), true, nil
	}
	return Record{}, false, nil
}
