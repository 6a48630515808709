package streamstore

import (
	"iter"
	"sort"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
	"meridian.example/meridian/internal/storage/streamstore/record"
)

// parked is a piece on disk that lies beyond its stream's count. No piece in a list contains
// another, so a list that is sorted by first number is also sorted by last number.
type parked struct {
	entry.Range
	file   *record.File
	span   record.Span
	payees payeeList // of an early piece
}

// caps bound the memory that one stream's parked pieces take. They are not Options, because
// all replicas must drop the same pieces.
type caps struct {
	pieces [parkedKinds]int
	payees int // in memory, or 0 if new lists go to disk
	joinAt int // early pieces in a row that are rewritten as one
}

var productionCaps = caps{
	pieces: [parkedKinds]int{unseen: 1 << 17, early: 1 << 14},
	payees: 1 << 19,
	joinAt: 128,
}

// liftedCaps let as many entries wait as early pieces as can wait in parked blocks. That is 15 days
// of the whole network's peak.
var liftedCaps = caps{pieces: [parkedKinds]int{unseen: 1 << 17, early: 1 << 17}, joinAt: 128}

// LiftCaps has later Offers keep the payees of early pieces on disk, with no cap, and park more such
// pieces. Earlier releases drop other pieces, and can't read the manifest, so all replicas must
// make this call at the same point (R13). No Offer may be running, and no checkpoint keeps the setting.
func (s *Store) LiftCaps() { s.caps = liftedCaps }

// overlapping gives the part list[i:j] that has numbers in r.
func overlapping(list []parked, r entry.Range) (i, j int) {
	i = sort.Search(len(list), func(i int) bool { return list[i].Last >= r.First })
	j = sort.Search(len(list), func(i int) bool { return list[i].First > r.Last })
	return i, max(i, j)
}

// uncovered gives the parts of r that no piece in the list covers.
func uncovered(list []parked, r entry.Range) (gaps []entry.Range) {
	i, j := overlapping(list, r)
	for _, p := range list[i:j] {
		if p.First > r.First {
			gaps = append(gaps, entry.Range{First: r.First, Last: p.First - 1})
		}
		r.First = p.Last + 1
	}
	if r.First <= r.Last {
		gaps = append(gaps, r)
	}
	return gaps
}

// ahead gives the ranges of both kinds of parked piece, in order of first number.
func (v *state) ahead() iter.Seq[entry.Range] {
	return func(yield func(entry.Range) bool) {
		a, b := v.parked[unseen], v.parked[early]
		for len(a)+len(b) > 0 {
			if len(a) == 0 || len(b) > 0 && b[0].First < a[0].First {
				a, b = b, a
			}
			if !yield(a[0].Range) {
				return
			}
			a = a[1:]
		}
	}
}

func (v *state) parkedPiece(p parked, buf *[]byte) (block.Piece, error) {
	return v.readPiece(p.file, p.span, p.Range, buf)
}

// earlyEntries decodes an early piece. The entries are valid until s is used again.
func (v *state) earlyEntries(p parked, s *scratch) ([]entry.Entry, chain, error) {
	piece, err := v.parkedPiece(p, &s.bytes)
	if err == nil {
		s.entries, err = decodeStored(v, decode, s.entries, piece)
	}
	return s.entries, piece.Chain, err
}

// part cuts the numbers r out of entries that start at number first.
func part(entries []entry.Entry, first entry.Number, r entry.Range) []entry.Entry {
	return entries[r.First-first : r.Last-first+1 : r.Last-first+1]
}

func intersect(a, b entry.Range) entry.Range {
	return entry.Range{First: max(a.First, b.First), Last: min(a.Last, b.Last)}
}
