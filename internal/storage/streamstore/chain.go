package streamstore

import (
	"crypto/sha256"
	"hash"
	"slices"
	"sync"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
)

// chain is a stream's chained hash after some entry: the first half of SHA-256(the chain
// before its block || that block's canonical entries so far). It starts as zeros. Every piece
// carries its whole chain, so consecutive blocks can be verified in parallel, each starting
// from the chain that the block before it claims.
type chain = [16]byte

func startHash(before chain) hash.Hash {
	h := sha256.New()
	h.Write(before[:])
	return h
}

// hashEntries feeds h and gives the chain after the entries.
func hashEntries(h hash.Hash, id entry.Outpost, entries []entry.Entry) chain {
	const atOnce = 256 // entries, which stay in the first-level cache
	s := getScratch()
	defer s.release()
	for part := range slices.Chunk(entries, atOnce) {
		s.packed = s.packed[:0].Append(id, part)
		h.Write(s.packed)
	}
	s.bytes = h.Sum(s.bytes[:0])
	return chain(s.bytes)
}

// hashCache keeps the hash as it stood at a few recent entries, so that a block
// that arrives or leaves in many small pieces is not hashed again for each.
type hashCache struct {
	mu     sync.Mutex
	points [8]hashPoint
	next   int
}

type hashPoint struct {
	after entry.Number
	hash  hash.Hash // never written to again
}

// nearest gives a copy of the latest hash in n's block that is not beyond n.
func (m *hashCache) nearest(n entry.Number) (best hashPoint) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, p := range m.points {
		if p.after > best.after && p.after <= n && block.Of(p.after) == block.Of(n) {
			best = p
		}
	}
	if cloner, ok := best.hash.(hash.Cloner); ok {
		if clone, err := cloner.Clone(); err == nil {
			return hashPoint{best.after, clone}
		}
	}
	return hashPoint{}
}

// keep stores a hash, which the caller must not use again. The entries that it covers must be
// held.
func (m *hashCache) keep(p hashPoint) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.points[m.next] = p
	m.next = (m.next + 1) % len(m.points)
}

// chainBefore is the chain at the start of block k. All earlier blocks must be held.
func (v *state) chainBefore(k uint64) (chain, error) {
	switch {
	case k == v.sealed.blocks:
		return v.sealed.chain, nil
	case k == 0:
		return chain{}, nil
	case k < v.sealed.blocks:
		s := getScratch()
		defer s.release()
		p, err := v.sealedPiece(k-1, &s.bytes)
		return p.Chain, err
	}
	if c := v.unsealed(k - 1).chain.Load(); c != nil {
		return *c, nil
	}
	before := v.sealed.chain
	for _, b := range v.full[:k-v.sealed.blocks] {
		if b.chain.Load() == nil {
			b.chain.Store(new(hashEntries(startHash(before), v.id, b.entries)))
		}
		before = *b.chain.Load()
	}
	return before, nil
}

// hashAt gives a hash that is ready for the entry after n, which is held.
func (v *state) hashAt(n entry.Number) (hash.Hash, error) {
	k := uint64(n / block.Size)
	var p hashPoint
	if n >= firstOf(k) {
		p = v.hashes.nearest(n)
	}
	if p.hash == nil {
		before, err := v.chainBefore(k)
		if err != nil {
			return nil, err
		}
		p = hashPoint{firstOf(k) - 1, startHash(before)}
	}
	if p.after < n {
		entries, err := v.entries(k)
		if err != nil {
			return nil, err
		}
		hashEntries(p.hash, v.id, entries[p.after%block.Size:n%block.Size])
	}
	return p.hash, nil
}

// chainAt is the chain after entry n, which is held.
func (v *state) chainAt(n entry.Number) (chain, error) {
	if n%block.Size == 0 {
		return v.chainBefore(uint64(n / block.Size))
	}
	h, err := v.hashAt(n)
	if err != nil {
		return chain{}, err
	}
	c := chain(h.Sum(nil))
	v.hashes.keep(hashPoint{n, h})
	return c, nil
}
