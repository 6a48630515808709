package check

import (
	"fmt"
	"math/bits"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
)

const (
	bucketSize = 256
	// maxNumber keeps a nonsensical answer from making the tally huge.
	maxNumber = 1 << 35
)

// bucket is a multiset hash of the entries that have one range of numbers.
// Adding commutes, so acknowledgements can arrive in any order.
type bucket struct {
	count uint64
	sum   uint64
	// weighted is the sum of number × term. Where two buckets differ in one
	// entry, it differs by that number times as much as sum does, which names
	// the entry with no list of payments kept.
	weighted uint64
}

func bucketOf(n entry.Number) int { return int((n - 1) / bucketSize) }

func (b *bucket) add(n entry.Number, fingerprint uint64) {
	term := mix(fingerprint, uint64(n))
	b.count++
	b.sum += term
	b.weighted += term * uint64(n)
}

// mix is a folded multiplication, as in wyhash, done twice.
func mix(a, b uint64) uint64 {
	hi, lo := bits.Mul64(a^0x9e3779b97f4a7c15, b^0xd1b54a32d192ed03)
	hi, lo = bits.Mul64(hi^0x8cb92ba72f3d8dd7, lo^0xaef17502108ef2d9)
	return hi ^ lo
}

func fingerprint(kind entry.Kind, from, to entry.Account, amount entry.Amount, memoHash uint64) uint64 {
	return mix(mix(uint64(from)<<32|uint64(to), uint64(amount))+uint64(kind), memoHash)
}

func (f *Fields) fingerprint() uint64 {
	var memoHash uint64
	if f.Memo != "" {
		memoHash = xxh3.HashString(f.Memo)
	}
	return fingerprint(f.Kind, f.From, f.To, f.Amount, memoHash+uint64(f.Release)+uint64(f.Held))
}

func (r *record) fingerprint() uint64 {
	var memoHash uint64
	if len(r.memo) > 0 {
		memoHash = xxh3.Hash(r.memo)
	}
	return fingerprint(r.kind, r.from, r.to, r.amount, memoHash+uint64(r.release())+uint64(r.held()))
}

// explain says how a history's bucket differs from the acknowledged one.
func (c *Checker) explain(stream entry.Outpost, index int, held, acknowledged bucket) string {
	first := entry.Number(index*bucketSize + 1)
	for n := first; n < first+bucketSize; n++ {
		if held.weighted-acknowledged.weighted != uint64(n)*(held.sum-acknowledged.sum) {
			continue
		}
		switch id := c.id(stream, n); {
		case held.count < acknowledged.count:
			return id + " was acknowledged, but is missing or was given to two payments"
		case held.count > acknowledged.count:
			return id + " was never acknowledged"
		default:
			return id + " is not what was acknowledged"
		}
	}
	return fmt.Sprintf("from %s to %s, the %d entries held are not the %d acknowledged",
		c.id(stream, first), c.id(stream, first+bucketSize-1), held.count, acknowledged.count)
}
