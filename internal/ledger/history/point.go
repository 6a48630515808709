package history

import (
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"hash"
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// Point is the history's state after some position. It is never changed.
type Point struct {
	Position entry.Position
	// Stamp is that of the entry at Position.
	Stamp entry.Stamp
	// Counts says how many entries of each stream are at or before Position.
	Counts []entry.Number
	// Gross[a*len(Counts)+b] is all that outpost a has paid or covered to accounts of b.
	Gross []entry.Total
	// Digest is the state of the running SHA-256, as Go marshals it.
	Digest []byte
}

// digestSize is the length of a Digest. The standard library keeps the encoding stable.
const digestSize = 108

// Origin is the point before the first entry.
func Origin(streams int) Point {
	return Point{Counts: make([]entry.Number, streams), Gross: make([]entry.Total, streams*streams), Digest: marshal(sha256.New())}
}

// Hash is the SHA-256 of the canonical encodings of all entries up to the point.
func (p Point) Hash() entry.Hash { return entry.Hash(p.hasher().Sum(nil)) }

func (p Point) hasher() hash.Hash {
	h := sha256.New()
	if err := h.(encoding.BinaryUnmarshaler).UnmarshalBinary(p.Digest); err != nil {
		panic("history: a checksummed digest does not load: " + err.Error())
	}
	return h
}

func marshal(h hash.Hash) []byte {
	digest, _ := h.(encoding.BinaryMarshaler).MarshalBinary() // never fails for SHA-256
	return digest
}

func pointSize(streams int) int { return 16 + 8*streams + 16*streams*streams + digestSize }

func (p Point) append(dst []byte) []byte {
	for _, field := range []any{p.Position, p.Stamp, p.Counts, p.Gross, p.Digest} {
		dst, _ = binary.Append(dst, binary.LittleEndian, field) // all have fixed sizes
	}
	return dst
}

// readPoint reads pointSize bytes.
func readPoint(src []byte, streams int) Point {
	p := Origin(streams)
	for _, field := range []any{&p.Position, &p.Stamp, p.Counts, p.Gross, p.Digest} {
		n, _ := binary.Decode(src, binary.LittleEndian, field)
		src = src[n:]
	}
	return p
}

// tally is a mutable Point, to which entries can be added.
type tally struct {
	at     Point
	hasher hash.Hash
}

func (p Point) tally() *tally {
	p.Counts, p.Gross = slices.Clone(p.Counts), slices.Clone(p.Gross)
	return &tally{at: p, hasher: p.hasher()}
}

// follow moves past the n entries that the merge gave last. It leaves them to hash and to count.
func (t *tally) follow(m *Merge, n int) {
	t.at.Position, t.at.Stamp = t.at.Position+entry.Position(n), m.last
	for s := range m.cursors {
		t.at.Counts[s] = m.cursors[s].count
	}
}

// count adds an entry to the gross sums.
func (t *tally) count(h *entry.Header) {
	streams := len(t.at.Counts)
	addPayment(t.at.Gross[int(h.Stream())*streams:][:streams], h.Kind(), h.To(), h.Amount())
}

// unhashed is point without the Digest. It doesn't touch the hasher.
func (t *tally) unhashed() Point {
	p := t.at
	p.Counts, p.Gross, p.Digest = slices.Clone(p.Counts), slices.Clone(p.Gross), nil
	return p
}

func (t *tally) point() Point {
	p := t.unhashed()
	p.Digest = marshal(t.hasher)
	return p
}
