package raftgroup

import (
	"cmp"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"
	pb "go.etcd.io/raft/v3/raftpb"

	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
)

// Terms outlines a committed log, with a span for each term that has entries, the oldest first. It is never changed in place.
//
// One process writes all of a term's entries. So two logs that agree on a span agree on everything up to its end, and
// outlines show whether one log contains another long after both have been compacted.
type Terms []Span

// Span is the entries of one term.
type Span struct {
	Term, Last uint64
	// Sum is a checksum of the term's first command, since old disks can elect a term again.
	Sum uint64
}

const (
	// These values of Span.Sum are no checksum, and match any.
	noCommandYet, sumUnknown = 0, 1

	// spareSpans are kept beyond those that the peers need, for a disk that was taken out and is put back. Each takes about 16 bytes of every snapshot.
	spareSpans = 256
)

// termsAt is all that a snapshot with no outline shows.
func termsAt(p raftlog.Point) Terms { return Terms{{Term: p.Term, Last: p.Index, Sum: sumUnknown}} }

func (t Terms) end() uint64 { return t[len(t)-1].Last }

// through extends the outline by a log's entries up to an index, as far as the log has them.
func (t Terms) through(log *raftlog.Log, index uint64) Terms {
	t, index = slices.Clone(t), min(index, log.Last().Index)
	for t.end() < index && t.end() >= log.Base().Index {
		first := t.end() + 1
		term, _ := log.Term(first)
		if t[len(t)-1].Term != term {
			t = append(t, Span{Term: term})
		}
		span := &t[len(t)-1]
		span.Last = first + uint64(sort.Search(int(index-first), func(i int) bool {
			return !log.Has(raftlog.Point{Term: term, Index: first + 1 + uint64(i)})
		}))
		for i := first; span.Sum == noCommandYet && i <= span.Last; i++ {
			if entries, err := log.Entries(i, i+1, 0); err != nil {
				span.Sum = sumUnknown // the scrub deals with an entry that can't be read
			} else if e := entries[0]; e.GetType() == pb.EntryNormal && len(e.Data) > 0 {
				span.Sum = max(xxh3.Hash(e.Data), sumUnknown+1)
			}
		}
	}
	return t
}

// from drops the spans that are too old to matter to a log that has reached an index.
func (t Terms) from(index uint64) Terms {
	needed := sort.Search(len(t), func(i int) bool { return t[i].Last >= index })
	return t[max(needed-spareSpans, 0):]
}

// Parting gives the first index at which two logs of one lineage may differ, if their outlines show that they do.
func (t Terms) Parting(other Terms) (index uint64, differ bool) {
	if len(t) == 0 || len(other) == 0 {
		return 0, false
	}
	if t.end() > other.end() {
		t, other = other, t
	}
	var shared uint64
	for _, span := range t {
		i, found := slices.BinarySearchFunc(other, span.Term, func(s Span, term uint64) int { return cmp.Compare(s.Term, term) })
		switch {
		case !found && i == 0 && span.Last < other[0].Last: // it is from before the other outline begins
		case !found, span.Sum != other[i].Sum && min(span.Sum, other[i].Sum) > sumUnknown:
			return shared + 1, true
		case span.Last > other[i].Last:
			return other[i].Last + 1, true
		}
		shared = span.Last
	}
	return 0, false
}

func (t Terms) append(dst []byte) []byte {
	dst = wire.Uint(dst, len(t))
	for _, span := range t {
		dst = wire.Uint(wire.Uint(wire.Uint(dst, span.Term), span.Last), span.Sum)
	}
	return dst
}

func readTerms(in *wire.Reader) (t Terms) {
	for n := in.Count(); n > 0 && in.Err() == nil; n-- {
		t = append(t, Span{Term: in.Uint(), Last: in.Uint(), Sum: in.Uint()})
	}
	if t == nil {
		in.Fail()
	}
	return t
}
