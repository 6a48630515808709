package status

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
)

// Chain is a stream's streamstore.View.Fingerprint at a count.
type Chain struct {
	Stream entry.Outpost
	Count  entry.Number
	Hash   [16]byte
}

// SamePlace reports whether two chains are of one stream and count.
func (c Chain) SamePlace(other Chain) bool { return c.Stream == other.Stream && c.Count == other.Count }

// AppendChains leaves out each hash that is all zeros, as in a question.
func AppendChains(dst []byte, chains []Chain) []byte {
	dst = wire.Uint(dst, len(chains))
	for _, c := range chains {
		hashed := c.Hash != [16]byte{}
		if dst = wire.Bool(wire.Uint(wire.Uint(dst, c.Stream), c.Count), hashed); hashed {
			dst = append(dst, c.Hash[:]...)
		}
	}
	return dst
}

// ReadChains is the reverse of AppendChains.
func ReadChains(r *wire.Reader) (chains []Chain) {
	for range r.Count() {
		c := Chain{Stream: entry.Outpost(r.Below(entry.MaxOutposts)), Count: entry.Number(r.Uint())}
		if r.Bool() {
			copy(c.Hash[:], r.Fixed(len(c.Hash)))
		}
		chains = append(chains, c)
	}
	return chains
}
