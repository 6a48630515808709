package keys

import (
	"math/bits"
)

// A hasher places keys in memtables and filters. It is part of the disk format.
type hasher struct{ a, b uint64 }

const (
	mixA = 0x9e3779b97f4a7c15
	mixB = 0xd6e8feb86659fd93
)

func newHasher(seed uint64) hasher {
	a := mix(seed^mixA, mixB)
	return hasher{a, mix(a^mixB, mixA)}
}

func mix(x, y uint64) uint64 {
	hi, lo := bits.Mul64(x, y)
	return hi ^ lo
}

func (h hasher) hash(k *Key) uint64 {
	sum := mix(k.words[0]^h.a, k.words[1]^h.b)
	for _, word := range k.words[2:wordsOf(k.form)] {
		sum = mix(sum^h.a, word^h.b)
	}
	return mix(sum^uint64(k.scope)<<8^uint64(k.form), mixA)
}
