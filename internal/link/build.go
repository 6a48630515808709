package link

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/link/erasure"
	"meridian.example/meridian/internal/link/frame"
	"meridian.example/meridian/internal/link/spans"
	"meridian.example/meridian/internal/storage/block"
)

// buildJob asks the build loop for one backlog stripe.
type buildJob struct {
	shardSize
	streams  Streams
	labels   []byte // the records that name their incarnations
	outposts int
	passes   [][]selection // by priority: each is used up before the next
	shards   int
	loss     erasure.Loss
	spare    float64 // more parity than the loss calls for, as a share of the data
}

// selection is the entries of one stream that should be sent, and the end to start from.
type selection struct {
	stream      entry.Outpost
	entries     spans.Set
	newestFirst bool
}

func (sel selection) appendTo(selections []selection, entries spans.Set) []selection {
	if sel.entries = entries; len(entries) == 0 {
		return selections
	}
	return append(selections, sel)
}

// next is the range to send next. It lies within one block.
func (sel *selection) next() entry.Range {
	if sel.newestFirst {
		r := sel.entries[len(sel.entries)-1]
		return entry.Range{First: max(r.First, entry.Number(block.Of(r.Last))*block.Size+1), Last: r.Last}
	}
	r := sel.entries[0]
	return entry.Range{First: r.First, Last: min(r.Last, entry.Number(block.Of(r.First)+1)*block.Size)}
}

type buildResult struct {
	stripe  *stripe // nil if there was nothing to send
	entries []spans.Set
	full    bool
	err     error
}

// build reads pieces until the stripe is full or nothing is left, and computes its parity.
func (job *buildJob) build() buildResult {
	b := buildResult{entries: make([]spans.Set, job.outposts)}
	room := job.dataShards()*int(job.shardSize) - len(job.labels)
	payload := make([]byte, 0, min(room, job.likelyBytes()))
	for _, selections := range job.passes {
		for len(selections) > 0 && !b.full {
			i := job.pickStream(selections)
			sel := &selections[i]
			r := sel.next()
			p, err := job.streams.Piece(sel.stream, r.First, r.Last, false)
			switch {
			case err != nil:
				b.err, sel.entries = err, nil
			case len(payload) > 0 && len(payload)+pieceHeader+len(p.Data) > room:
				b.full = true
			default:
				payload = appendPiece(payload, p)
				b.entries[sel.stream] = b.entries[sel.stream].With(p.Range())
				sel.entries = sel.entries.Minus(spans.Set{p.Range()})
			}
			if len(sel.entries) == 0 {
				selections = slices.Delete(selections, i, i+1)
			}
		}
	}
	if len(payload) > 0 {
		payload = append(payload, job.labels...)
		b.stripe = job.newStripe(frame.Backlog, payload, job.parity(job.shardsFor(len(payload))))
	}
	return b
}

// parity is how many parity shards k data shards get. The spare parity is for bursts of loss that
// nobody predicted, so any margin for measured bursts counts towards it.
func (job *buildJob) parity(k int) int {
	limit := 8*k + 256
	spared := erasure.Loss{Rate: job.loss.Rate}.Parity(k, backlogRisk, limit) + int(job.spare*float64(k))
	return min(max(job.loss.Parity(k, backlogRisk, limit), spared), erasure.MaxShards-k)
}

// dataShards is the most data that fits in a full stripe with its parity.
func (job *buildJob) dataShards() int {
	k := job.shards
	for k > 1 && k+job.parity(k) > job.shards {
		k -= max(k/64, 1)
	}
	return max(min(k, erasure.Room(job.shards, job.parity(k))), job.shards/8, 1)
}

// pieceHeader is an upper bound on the bytes that a record adds to a piece's data.
const pieceHeader = 36

// likelyBytes estimates the payload's size, so that a small stripe doesn't allocate a full one's
// buffer.
func (job *buildJob) likelyBytes() (bytes int) {
	for _, sel := range slices.Concat(job.passes...) {
		bytes += 8 * int(min(sel.entries.Size(), 1<<22))
	}
	return bytes
}

// pickStream picks the stream whose next entries are oldest, because finality at the far end waits
// for the stream that is furthest behind. Streams that are sent newest first come last.
func (job *buildJob) pickStream(selections []selection) (best int) {
	var bestStamp entry.Stamp
	for i := range selections {
		sel := &selections[i]
		var stamp entry.Stamp
		if n := min(sel.next().First, job.streams.Count(sel.stream)); n > 0 {
			stamp = job.streams.StampNear(sel.stream, n)
		}
		if sel.newestFirst {
			stamp = -stamp
		}
		if b := &selections[best]; i == 0 || b.newestFirst && !sel.newestFirst || b.newestFirst == sel.newestFirst && stamp < bestStamp {
			best, bestStamp = i, stamp
		}
	}
	return best
}
