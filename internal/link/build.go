package link

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/link/erasure"
	"meridian.example/meridian/internal/link/frame"
	"meridian.example/meridian/internal/link/spans"
	"meridian.example/meridian/internal/storage/block"
)

// order asks the build loop for one backlog group.
type order struct {
	streams  Streams
	labels   []byte // the records that name their incarnations
	outposts int
	passes   [3][]want // each is used up before the next
	shards   int
	loss     erasure.Loss
	spare    float64 // more parity than the loss calls for, as a share of the data
}

// want is entries of one stream, and the end to take them from.
type want struct {
	stream      entry.Outpost
	entries     spans.Set
	newestFirst bool
}

func (w want) appendTo(wants []want, entries spans.Set) []want {
	if w.entries = entries; len(entries) == 0 {
		return wants
	}
	return append(wants, w)
}

// next is the run to send next, within one block.
func (w *want) next() entry.Range {
	if w.newestFirst {
		r := w.entries[len(w.entries)-1]
		return entry.Range{First: max(r.First, entry.Number(block.Of(r.Last))*block.Size+1), Last: r.Last}
	}
	r := w.entries[0]
	return entry.Range{First: r.First, Last: min(r.Last, entry.Number(block.Of(r.First)+1)*block.Size)}
}

type built struct {
	group   *group // nil if there was nothing to send
	entries []spans.Set
	full    bool
	err     error
}

func (o *order) build() built {
	b := built{entries: make([]spans.Set, o.outposts)}
	room := o.dataShards()*frame.MaxShard - len(o.labels)
	parcel := make([]byte, 0, min(room, o.likelyBytes()))
	for _, wants := range o.passes {
		for len(wants) > 0 && !b.full {
			i := o.level(wants)
			w := &wants[i]
			r := w.next()
			p, err := o.streams.Piece(w.stream, r.First, r.Last, false)
			switch {
			case err != nil:
				b.err, w.entries = err, nil
			case len(parcel) > 0 && len(parcel)+pieceHeader+len(p.Data) > room:
				b.full = true
			default:
				parcel = appendPiece(parcel, p)
				b.entries[w.stream] = b.entries[w.stream].With(p.Range())
				w.entries = w.entries.Minus(spans.Set{p.Range()})
			}
			if len(w.entries) == 0 {
				wants = slices.Delete(wants, i, i+1)
			}
		}
	}
	if len(parcel) > 0 {
		parcel = append(parcel, o.labels...)
		b.group = newGroup(frame.Backlog, parcel, o.parity(shardsFor(len(parcel))))
	}
	return b
}

// parity counts the margin for known bursts towards the spare, which is for unknown ones.
func (o *order) parity(k int) int {
	limit := 8*k + 256
	spared := erasure.Loss{Rate: o.loss.Rate}.Parity(k, backlogRisk, limit) + int(o.spare*float64(k))
	return min(max(o.loss.Parity(k, backlogRisk, limit), spared), erasure.MaxShards-k)
}

// dataShards is the most data that fits in a full group with its parity.
func (o *order) dataShards() int {
	k := o.shards
	for k > 1 && k+o.parity(k) > o.shards {
		k -= max(k/64, 1)
	}
	return max(min(k, erasure.Room(o.shards, o.parity(k))), o.shards/8, 1)
}

// pieceHeader is at least what a record adds to a piece's data.
const pieceHeader = 36

// likelyBytes spares a small group the allocation of a full one.
func (o *order) likelyBytes() (bytes int) {
	for _, w := range slices.Concat(o.passes[:]...) {
		bytes += 8 * int(min(w.entries.Size(), 1<<22))
	}
	return bytes
}

// level picks the stream whose next entries are oldest, since finality at the
// far end waits for the stream that is furthest behind.
func (o *order) level(wants []want) (best int) {
	var bestStamp entry.Stamp
	for i := range wants {
		w := &wants[i]
		var stamp entry.Stamp
		if n := min(w.next().First, o.streams.Count(w.stream)); n > 0 {
			stamp = o.streams.StampNear(w.stream, n)
		}
		if w.newestFirst {
			stamp = -stamp
		}
		if b := &wants[best]; i == 0 || b.newestFirst && !w.newestFirst || b.newestFirst == w.newestFirst && stamp < bestStamp {
			best, bestStamp = i, stamp
		}
	}
	return best
}
