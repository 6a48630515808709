package tokens

import (
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/base/disk"
)

// bucket is the records whose ids start alike, in order. It never changes, and nil is empty.
type bucket struct {
	records []byte
	count   int
	// sum is the checksum of the records. It is wrong on purpose if they come from a damaged bucket.
	sum uint32
	// expires is the earliest expiry of a token that is not revoked. expiring says that there is such a token.
	expires  time.Time
	expiring bool
	// earliest is the same with the revoked tokens, or zero if no record has an expiry.
	earliest time.Time
}

func newBucket(records []byte) *bucket {
	b := &bucket{records: records, sum: disk.Sum(records)}
	for r := range b.all {
		if b.count++; !r.revoked() && (!b.expiring || r.expires().Before(b.expires)) {
			b.expires, b.expiring = r.expires(), true
		}
		if e := r.expires(); !e.IsZero() && (b.earliest.IsZero() || e.Before(b.earliest)) {
			b.earliest = e
		}
	}
	return b
}

func (b *bucket) data() []byte {
	if b == nil {
		return nil
	}
	return b.records
}

func (b *bucket) damaged() bool { return b != nil && b.sum != disk.Sum(b.records) }

func (b *bucket) all(yield func(record) bool) {
	for r, rest := cutToken(b.data()); r != nil; r, rest = cutToken(rest) {
		if !yield(r) {
			return
		}
	}
}

// find gives a token's record, or nil.
func (b *bucket) find(id ID) record {
	for r := range b.all {
		if r.id() == id {
			return r
		} else if r.id() > id {
			break
		}
	}
	return nil
}

// bucketBits gives the million tokens of format 4 about 120 to a bucket, which a look-up scans and a change copies.
const bucketBits = 13

func bucketOf(id ID) int { return int(id >> (64 - bucketBits)) }

// memtable holds records encoded, which takes a fifth of the memory of a map
// and gives the collector nothing to trace. A change replaces one bucket, so
// readers need no lock, and a snapshot copies only the pointers. Only one goroutine may change it.
type memtable struct {
	buckets      [1 << bucketBits]atomic.Pointer[bucket]
	count, bytes int
}

// put adds or replaces some records, which are in order.
func (m *memtable) put(records []record) {
	for len(records) > 0 {
		i := bucketOf(records[0].id())
		rest := m.buckets[i].Load().data()
		merged := make([]byte, 0, len(rest)+len(records[0]))
		for ; len(records) > 0 && bucketOf(records[0].id()) == i; records = records[1:] {
			for old, after := cutToken(rest); old != nil && old.id() <= records[0].id(); old, after = cutToken(rest) {
				if rest = after; old.id() < records[0].id() {
					merged = append(merged, old...)
				}
			}
			merged = append(merged, records[0]...)
		}
		m.replace(i, append(merged, rest...))
	}
}

func (m *memtable) replace(i int, records []byte) {
	b := newBucket(records)
	if m.buckets[i].Load().damaged() {
		b.sum++
	}
	m.count, m.bytes = m.count+b.count, m.bytes+len(records)
	if old := m.buckets[i].Swap(b); old != nil {
		m.count, m.bytes = m.count-old.count, m.bytes-len(old.records)
	}
}

// drop forgets the records that match.
func (m *memtable) drop(matches func(record) bool) {
	for i := range m.buckets {
		m.dropIn(i, matches)
	}
}

func (m *memtable) dropIn(i int, matches func(record) bool) {
	b := m.buckets[i].Load()
	var kept []byte
	for r := range b.all {
		if !matches(r) {
			kept = append(kept, r...)
		}
	}
	if len(kept) < len(b.data()) {
		m.replace(i, kept)
	}
}

// dropExpired forgets the tokens that expired before now. A revoked one stays, in case a clock was wrong.
func (m *memtable) dropExpired(now time.Time) {
	for i := range m.buckets {
		if b := m.buckets[i].Load(); b != nil && b.expiring && b.expires.Before(now) {
			m.dropIn(i, func(r record) bool { return !r.revoked() && r.expires().Before(now) })
		}
	}
}

// from implements layer. Whatever leaves memory gets a fresh checksum, so it is checked here.
func (m *memtable) from(first, last ID) cursor {
	next := bucketOf(first)
	return cursor{first: first, more: func() ([]byte, error) {
		for next <= bucketOf(last) {
			b := m.buckets[next].Load()
			if next++; b.damaged() {
				return nil, disk.Corruptf("a token's record has changed in memory")
			} else if len(b.data()) > 0 {
				return b.records, nil
			}
		}
		return nil, nil
	}}
}

func (m *memtable) clone() *memtable {
	clone := &memtable{count: m.count, bytes: m.bytes}
	for i := range m.buckets {
		clone.buckets[i].Store(m.buckets[i].Load())
	}
	return clone
}
