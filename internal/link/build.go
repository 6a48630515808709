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
	cover    *cover        // takes the room that the passes leave; may be nil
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
	stripe  *stripe     // nil if there was nothing to send
	entries []spans.Set // without those of a cover, which are in flight already
	cover   *cover      // what is left of the job's
	full    bool
	err     error
}

// stripeBuilder gathers the payload of one job.
type stripeBuilder struct {
	buildResult
	job     *buildJob
	payload []byte
	room    int
	record  []byte
}

// build reads pieces until the stripe is full or nothing is left, and computes its parity.
func (job *buildJob) build() buildResult {
	b := stripeBuilder{job: job, room: job.dataShards()*int(job.shardSize) - len(job.labels)}
	b.entries, b.payload = make([]spans.Set, job.outposts), make([]byte, 0, min(b.room, job.likelyBytes()))
	for _, selections := range job.passes {
		b.addPieces(selections, b.entries)
	}
	if job.cover != nil {
		b.cover = b.addCover(*job.cover)
	}
	if len(b.payload) > 0 {
		b.payload = append(b.payload, job.labels...)
		b.stripe = job.newStripe(frame.Backlog, b.payload, job.parity(job.shardsFor(len(b.payload))))
	}
	return b.buildResult
}

// addPieces adds the selected entries while they fit, and records them in sent.
func (b *stripeBuilder) addPieces(selections []selection, sent []spans.Set) {
	for len(selections) > 0 && !b.full {
		i := b.job.pickStream(selections)
		sel := &selections[i]
		r := sel.next()
		p, err := b.job.streams.Piece(sel.stream, r.First, r.Last, false)
		if err != nil {
			b.err, sel.entries = err, nil
		} else if b.addRecord(func(dst []byte) []byte { return appendPiece(dst, p) }) {
			sent[sel.stream] = sent[sel.stream].With(p.Range())
			sel.entries = sel.entries.Minus(spans.Set{p.Range()})
		}
		if len(sel.entries) == 0 {
			selections = slices.Delete(selections, i, i+1)
		}
	}
}

// addRecord adds a record if it fits. The first always does.
func (b *stripeBuilder) addRecord(appendTo func([]byte) []byte) bool {
	b.record = appendTo(b.record[:0])
	if b.full = len(b.payload) > 0 && len(b.payload)+len(b.record) > b.room; !b.full {
		b.payload = append(b.payload, b.record...)
	}
	return !b.full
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

// likelyBytes estimates the payload's size, so that a small stripe doesn't allocate a full one's
// buffer.
func (job *buildJob) likelyBytes() (bytes int) {
	for _, sel := range slices.Concat(job.passes...) {
		bytes += 8 * int(min(sel.entries.Size(), 1<<22))
	}
	if c := job.cover; c != nil {
		bytes += 8 * block.Size * (c.width - c.next)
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
