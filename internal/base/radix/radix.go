// Package radix sorts thousands of unsigned integers several times as fast as slices.Sort.
package radix

import "slices"

// worthCounting is the least keys that repay clearing and summing 256 counters for each byte.
const worthCounting = 128

// Sorted gives the keys in order. It overwrites them, and the result may be in their place.
func Sorted[T ~uint32 | ~uint64](keys []T) []T {
	if len(keys) < worthCounting {
		slices.Sort(keys)
		return keys
	}
	var differing T
	for _, key := range keys {
		differing |= key ^ keys[0]
	}
	spare := make([]T, len(keys))
	for shift := uint(0); shift < 64; shift += 8 {
		if byte(uint64(differing)>>shift) == 0 {
			continue
		}
		var next [256]int
		for _, key := range keys {
			next[byte(uint64(key)>>shift)]++
		}
		start := 0
		for digit, n := range next {
			next[digit], start = start, start+n
		}
		for _, key := range keys {
			at := &next[byte(uint64(key)>>shift)]
			spare[*at] = key
			*at++
		}
		keys, spare = spare, keys
	}
	return keys
}
