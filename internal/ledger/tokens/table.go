package tokens

import (
	"iter"
	"slices"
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

// find gives a token's record or nil, and the offset at which it is or would be.
func (b *bucket) find(id ID) (_ record, at int) {
	for r := range b.all {
		if r.id() == id {
			return r, at
		} else if r.id() > id {
			break
		}
		at += len(r)
	}
	return nil, at
}

// bucketBits gives a million tokens about 120 to a bucket, which a look-up scans and a change copies.
const bucketBits = 13

// Table holds the tokens encoded, which takes a fifth of the memory of a map
// and gives the collector nothing to trace. A change replaces one bucket, so
// readers need no lock, and a snapshot copies only the pointers. Only one goroutine may change it.
type Table struct {
	buckets      [1 << bucketBits]atomic.Pointer[bucket]
	count, bytes int
	// life is the incarnation that the latest restore began, and adminLife that of the latest
	// which ended every token. Each is 0 if there was none.
	life, adminLife atomic.Uint64
	floor           atomic.Int64
}

func bucketOf(id ID) int { return int(id >> (64 - bucketBits)) }

func (ts *Table) bucket(id ID) *atomic.Pointer[bucket] {
	return &ts.buckets[bucketOf(id)]
}

// find gives a token's record, or nil.
func (ts *Table) find(id ID) record {
	r, _ := ts.bucket(id).Load().find(id)
	return r
}

// Len is the number of records.
func (ts *Table) Len() int { return ts.count }

// Bytes is the size of the encoded records.
func (ts *Table) Bytes() int { return ts.bytes }

// Get gives the record of a token, if there is one.
func (ts *Table) Get(id ID) (Token, bool) {
	if r := ts.find(id); r != nil {
		return r.decode(), true
	}
	return Token{}, false
}

// Put records a token, whatever the limits.
func (ts *Table) Put(t *Token) {
	place := ts.bucket(t.ID)
	old, at := place.Load().find(t.ID)
	records := place.Load().data()
	ts.replace(place, slices.Concat(records[:at], encodeToken(t), records[at+len(old):]))
}

func (ts *Table) replace(place *atomic.Pointer[bucket], records []byte) {
	b := newBucket(records)
	if place.Load().damaged() {
		b.sum++
	}
	ts.count, ts.bytes = ts.count+b.count, ts.bytes+len(records)
	if old := place.Swap(b); old != nil {
		ts.count, ts.bytes = ts.count-old.count, ts.bytes-len(old.records)
	}
}

// dropExpired forgets the tokens that expired before now. A revoked one stays, in case a clock was wrong.
func (ts *Table) dropExpired(now time.Time) {
	for i := range ts.buckets {
		if b := ts.buckets[i].Load(); b != nil && b.expiring && b.expires.Before(now) {
			ts.drop(i, func(r record) bool { return r.expires().Before(now) })
		}
	}
}

// drop forgets the tokens of one bucket that match and aren't revoked.
func (ts *Table) drop(i int, matches func(record) bool) {
	b := ts.buckets[i].Load()
	var kept []byte
	for r := range b.all {
		if r.revoked() || !matches(r) {
			kept = append(kept, r...)
		}
	}
	if len(kept) < len(b.data()) {
		ts.replace(&ts.buckets[i], kept)
	}
}

// After lists the tokens whose ids are above id, in order.
func (ts *Table) After(id ID) iter.Seq[Token] {
	return func(yield func(Token) bool) {
		for i := bucketOf(id); i < len(ts.buckets); i++ {
			for r := range ts.buckets[i].Load().all {
				if r.id() > id && !yield(r.decode()) {
					return
				}
			}
		}
	}
}

// Verify finds a change that no command made, such as a flipped bit.
func (ts *Table) Verify() error {
	for i := range ts.buckets {
		if ts.buckets[i].Load().damaged() {
			return disk.Corruptf("a token's record has changed in memory")
		}
	}
	return nil
}

// Clone copies the records for a snapshot.
func (ts *Table) Clone() *Table {
	clone := &Table{count: ts.count, bytes: ts.bytes}
	for i := range ts.buckets {
		clone.buckets[i].Store(ts.buckets[i].Load())
	}
	return clone
}
