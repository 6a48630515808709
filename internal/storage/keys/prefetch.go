package keys

import (
	"slices"
	"sync"
)

const (
	// maxBatch is the most keys that one Prefetch looks up.
	maxBatch = 1 << 15
	// Prefetch splits a batch into at most maxParts, of minPart keys or more.
	maxParts = 4
	minPart  = 256
	// window is how many keys' cache misses are overlapped. It is small enough that what they
	// touch stays in the processor's cache until it is used (journal/keys.md).
	window = 32
	// slotsAhead is how many keys before its Get a slot of the active memtable is warmed.
	slotsAhead = 8
	// The caller may skip up to maxSkip keys of a batch, and Get still finds its place in it.
	maxSkip = 64
)

// A batch is the results of a Prefetch. Only freezing the active memtable adds keys to what a search covers.
type batch struct {
	keys     []Key
	hashes   []uint64
	verdicts []verdict
	records  []Record // set only where the verdict is present
	next     int      // the key that Get should be asked for next
}

// A verdict is how a search for one key ended.
type verdict uint8

const (
	unsearched verdict = iota // or the search failed
	absent                    // unless it is in the active memtable
	present                   // permanently, since records never change
)

func (b *batch) forget() { b.next = len(b.keys) }

// cover keeps the rest of the batch true once a memtable has been frozen.
func (b *batch) cover(m *memtable) {
	for i := b.next; i < len(b.keys); i++ {
		m.warmSlot(b.hashes[min(i+slotsAhead, len(b.keys)-1)])
		if r, found := m.get(&b.keys[i], b.hashes[i]); found {
			b.verdicts[i], b.records[i] = present, r
		}
	}
}

// Prefetch looks keys up together, which makes Get several times faster if it is asked for
// them in the same order. If a look-up fails, Get repeats it and reports the error.
func (s *Store) Prefetch(keys []Key) {
	keys = keys[:min(len(keys), maxBatch)]
	if !s.batch.goesOnWith(keys) {
		s.searchAll(&s.batch, keys)
	}
}

// goesOnWith reports whether some keys seem to be the next of the batch. Get compares each one.
func (b *batch) goesOnWith(keys []Key) bool {
	rest, last := b.keys[b.next:], len(keys)-1
	return last >= 0 && last < len(rest) && rest[0] == keys[0] && rest[last] == keys[last]
}

// Ahead is a Prefetch that was made on another goroutine. The zero value is ready for use.
type Ahead struct {
	batch
	freezes uint64 // the store's count before the search
}

// SearchAhead looks keys up while earlier ones are still being put. It is safe beside every other call.
func (s *Store) SearchAhead(a *Ahead, keys []Key) {
	a.freezes = s.freezes.Load()
	s.searchAll(&a.batch, keys[:min(len(keys), maxBatch)])
}

// Adopt spares the calls of Prefetch for a's keys their work, unless a memtable that the search didn't cover has been frozen since. It uses a up.
func (s *Store) Adopt(a *Ahead) {
	if a.next < len(a.keys) && a.freezes == s.freezes.Load() {
		s.batch, a.batch = a.batch, s.batch
	}
	a.forget()
}

var spareBatches = sync.Pool{New: func() any { return new(batch) }}

// Unused says which of n keys are sure to have no record. Many may run at once. It holds lock, which must exclude Put, only for a moment.
func (s *Store) Unused(n int, lock sync.Locker, key func(i int) Key) []bool {
	b, unused := spareBatches.Get().(*batch), make([]bool, n)
	defer spareBatches.Put(b)
	b.reset(n)
	for i := range n {
		b.keys[i] = key(i)
	}
	freezes := s.freezes.Load()
	s.prefetchPart(b, 0, n)
	lock.Lock()
	defer lock.Unlock()
	s.mu.RLock()
	defer s.mu.RUnlock()
	if freezes == s.freezes.Load() {
		for i := range n {
			s.active.warmSlot(b.hashes[min(i+slotsAhead, n-1)])
			_, found := s.active.get(&b.keys[i], b.hashes[i])
			unused[i] = b.verdicts[i] == absent && !found
		}
	}
	return unused
}

// Parallel is that of the Options, for a caller that spreads its own look-ups.
func (s *Store) Parallel(n int, f func(i int)) {
	if s.options.Parallel != nil {
		s.options.Parallel(n, f)
		return
	}
	for i := range n {
		f(i)
	}
}

// LookupAll is Lookup for many keys, and several times faster. It shows found the records that there are.
func (s *Store) LookupAll(keys []Key, found func(i int, r Record)) error {
	b := spareBatches.Get().(*batch)
	defer spareBatches.Put(b)
	b.reset(len(keys))
	copy(b.keys, keys)
	s.prefetchPart(b, 0, len(keys))
	for i := range keys {
		r, ok, err := b.records[i], b.verdicts[i] == present, error(nil)
		if s.active.warmSlot(b.hashes[min(i+slotsAhead, len(keys)-1)]); b.verdicts[i] == absent {
			r, ok = s.active.get(&keys[i], b.hashes[i])
		} else if !ok {
			r, ok, err = s.Lookup(&keys[i])
		}
		if err != nil {
			return err
		} else if ok {
			found(i, r)
		}
	}
	return nil
}

// reset makes room for n keys.
func (b *batch) reset(n int) {
	*b = batch{keys: resize(b.keys, n), hashes: resize(b.hashes, n), verdicts: resize(b.verdicts, n), records: resize(b.records, n)}
}

func (s *Store) searchAll(b *batch, keys []Key) {
	b.reset(len(keys))
	copy(b.keys, keys)
	parts := min(len(keys)/minPart, maxParts)
	if parts < 2 || s.options.Parallel == nil || s.cheap(keys) {
		s.prefetchPart(b, 0, len(keys))
		return
	}
	s.options.Parallel(parts, func(part int) { s.prefetchPart(b, len(b.keys)*part/parts, len(b.keys)*(part+1)/parts) })
}

// cheap reports whether a sample of keys falls in so few sections that waking
// other threads would cost more than it saves.
func (s *Store) cheap(keys []Key) bool {
	const samples, fewSections = 32, 4
	s.mu.RLock()
	defer s.mu.RUnlock()
	sections := 0
	for part := range slices.Chunk(keys, len(keys)/samples) {
		sections += len(s.indexes[part[0].family()].candidates(&part[0]))
	}
	return sections < samples*fewSections
}

func (s *Store) prefetchPart(b *batch, from, to int) {
	w := s.searchers.Get().(*searcher)
	defer s.searchers.Put(w)
	s.mu.RLock()
	defer s.endSearch(w)
	for ; from < to; from += window {
		end := min(from+window, to)
		keys, hashes := b.keys[from:end], b.hashes[from:end]
		var bounds [window + 1]int
		for i := range keys {
			hashes[i] = s.hasher.hash(&keys[i])
			for _, m := range s.frozen {
				m.warmSlot(hashes[i])
			}
			s.gather(w, &keys[i], hashes[i])
			bounds[i+1] = len(w.candidates)
		}
		for i := range keys {
			switch r, found, err := s.check(w, w.candidates[bounds[i]:bounds[i+1]], &keys[i], hashes[i]); {
			case err != nil:
				b.verdicts[from+i] = unsearched
			case found:
				b.verdicts[from+i], b.records[from+i] = present, r
			default:
				b.verdicts[from+i] = absent
			}
		}
		w.dropCandidates()
	}
}

// MaxNew is the most keys that TakeNew takes. Their slots are then still in the processor's nearest cache when they are put.
const MaxNew = 128

// TakeNew is Get for the next keys of a Prefetch, as far as they are sure to have no record and to differ from each other.
// It takes them in sets of some size, and gives the number of sets.
func (s *Store) TakeNew(keys []Key, size int) int {
	b := &s.batch
	fetched, hashes, verdicts := b.keys[b.next:], b.hashes[b.next:], b.verdicts[b.next:]
	keys = keys[:min(len(keys), len(fetched), MaxNew)]
	var seen [8 * MaxNew]uint8 // an open hash table of the keys so far, counted from 1
	n := 0
	for ; n < len(keys) && verdicts[n] == absent && keys[n] == fetched[n]; n++ {
		s.active.warmSlot(hashes[min(n+2*slotsAhead, len(hashes)-1)])
		hash, slot := hashes[n], hashes[n]>>32%uint64(len(seen))
		for seen[slot] != 0 && hashes[seen[slot]-1] != hash {
			slot = (slot + 1) % uint64(len(seen))
		}
		if _, found := s.active.get(&keys[n], hash); found || seen[slot] != 0 {
			break
		}
		seen[slot] = uint8(n + 1)
	}
	b.next += n - n%size
	return n / size
}

// prefetched returns k's hash, and what is known of a search for k.
func (s *Store) prefetched(k *Key) (hash uint64, v verdict, r *Record) {
	b := &s.batch
	ahead := b.keys[b.next:min(b.next+maxSkip, len(b.keys))]
	for skipped := range ahead {
		if ahead[skipped].words[1] != k.words[1] || ahead[skipped] != *k {
			continue
		}
		i := b.next + skipped
		b.next = i + 1
		s.active.warmSlot(b.hashes[min(i+slotsAhead, len(b.hashes)-1)])
		return b.hashes[i], b.verdicts[i], &b.records[i]
	}
	return s.hasher.hash(k), unsearched, nil
}
