// Package radix sorts thousands of unsigned integers several times as fast as slices.Sort.
package radix

import (
	"math/bits"
	"slices"
)

const (
	// Three digits cover an account's number and eight outposts.
	digitBits = 10
	digits    = 1 << digitBits
	// worthCounting is the least keys that repay clearing and summing a counter for each value of a digit.
	worthCounting = 256
)

// Sorted gives the keys in order. It overwrites them, and the result may be in their place.
func Sorted[T ~uint32 | ~uint64](keys []T) []T {
	if slices.IsSorted(keys) {
		return keys
	} else if len(keys) < worthCounting {
		slices.Sort(keys)
		return keys
	}
	var differing uint64
	var counts [digits]uint32
	for _, key := range keys {
		differing |= uint64(key ^ keys[0])
		counts[key%digits]++
	}
	spare := make([]T, len(keys))
	for shift := 0; differing != 0; {
		var next [digits]uint32
		var start uint32
		for digit, n := range &counts {
			next[digit], start, counts[digit] = start, start+n, 0
		}
		// Each pass counts for the next, which begins at the lowest bit in which the keys may still be out of order.
		differing &^= (digits - 1) << shift
		following := bits.TrailingZeros64(differing)
		for _, key := range keys {
			at := &next[uint64(key)>>(shift&63)%digits]
			spare[*at] = key
			*at++
			counts[uint64(key)>>(following&63)%digits]++
		}
		keys, spare, shift = spare, keys, following
	}
	return keys
}
