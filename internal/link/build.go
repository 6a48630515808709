package link

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/link/erasure"
	"meridian.example/meridian/internal/link/frame"
	"meridian.example/meridian/internal/link/pace"
	"meridian.example/meridian/internal/link/spans"
	"meridian.example/meridian/internal/link/stripes"
	"meridian.example/meridian/internal/storage/block"
)

const (
	// backlogRisk is the accepted chance of losing a backlog stripe, which holds up all later entries for
	// a round trip. journal/repair.md has its cost in parity.
	backlogRisk = 1e-5
	// On a narrow link with bursts, that risk can cost more time than the round trip that it saves. So parity beyond
	// what is always affordable takes at most 1/marginsPerRoundTrip of one.
	marginsPerRoundTrip = 32
	// An outage or a failover wastes the stripe that it cuts. So a stripe takes about stripeTicks at
	// most, within bounds on its shards.
	stripeTicks, minStripeShards, maxStripeShards = 5, 32, 1024
	// waryStretch lengthens stripes after one has failed. So few of their shards are data that the margin
	// of parity would otherwise take half of the link (journal/groups.md).
	waryStretch = 3
)

// buildJob asks the build loop for one backlog stripe.
type buildJob struct {
	stripes.Size
	streams  Streams
	labels   []byte // the records that name their incarnations
	outposts int
	passes   [][]selection // by priority: each is used up before the next
	kind     flightKind
	shards   int // the most of data
	loss     erasure.Loss
	margin   int // the shards of parity that are worth spending to save a round trip
}

func (s *sender) newBuildJob(kind flightKind, now time.Duration, passes ...[]selection) *buildJob {
	job := &buildJob{Size: s.Size, streams: s.streams, labels: s.labels, outposts: len(s.in), loss: s.loss(), kind: kind, passes: passes}
	job.loss.Rate = max(job.loss.Rate, s.wary)
	job.margin = int(s.roundTrip() / marginsPerRoundTrip / max(s.airtime(1), 1))
	if kind == spareCopy && s.busy() { // parity to outlast a burst can cost twenty times the copy
		job.loss.Burst = 0
	}
	airtime := stripeTicks * s.timing.tick
	if s.wary > 0 {
		airtime *= waryStretch
	}
	shards := min(int(airtime/max(s.airtime(1), 1)), s.shardsLeft(now))
	job.shards = min(int(float64(max(shards, minStripeShards))*(1-job.loss.Clamp().Rate)), maxStripeShards)
	return job
}

// selection is the entries of one stream that should be sent, and the end to start from.
type selection struct {
	stream  entry.Outpost
	entries spans.Set
	portion
}

// newestFirst reports whether a better link may be sending the same. Stripes have no grid to divide,
// so the two then start from opposite ends.
func (sel *selection) newestFirst() bool { return sel.from > 0 }

func (sel selection) appendTo(selections []selection, entries spans.Set) []selection {
	if sel.entries = entries; len(entries) == 0 {
		return selections
	}
	return append(selections, sel)
}

// next is the range to send next. It lies within one block.
func (sel *selection) next() entry.Range {
	if sel.newestFirst() {
		r := sel.entries[len(sel.entries)-1]
		return entry.Range{First: max(r.First, entry.Number(block.Of(r.Last))*block.Size+1), Last: r.Last}
	}
	r := sel.entries[0]
	return entry.Range{First: r.First, Last: min(r.Last, entry.Number(block.Of(r.First)+1)*block.Size)}
}

type buildResult struct {
	stripe  *pace.Job // nil if there was nothing to send
	entries []spans.Set
	full    bool
	err     error
}

func (b *buildResult) count() (n entry.Number) {
	for _, set := range b.entries {
		n += set.Size()
	}
	return n
}

// stripeBuilder gathers the payload of one job.
type stripeBuilder struct {
	buildResult
	job     *buildJob
	payload []byte
	room    int
}

// build reads pieces until the stripe is full or nothing is left, and computes its parity.
func (job *buildJob) build() buildResult {
	b := stripeBuilder{job: job, room: job.shards*int(job.Size) - len(job.labels)}
	b.entries = make([]spans.Set, job.outposts)
	for _, selections := range job.passes {
		b.addPieces(selections)
	}
	if len(b.payload) > 0 {
		b.payload = append(b.payload, job.labels...)
		k := job.ShardsFor(len(b.payload))
		limit := min(affordableParity(k, job.loss)+job.margin, erasure.MaxShards-k)
		b.stripe = &pace.Job{Stripe: job.Cut(frame.Backlog, b.payload, job.loss.Parity(k, backlogRisk, limit))}
	}
	return b.buildResult
}

// addPieces adds the selected entries while they fit. The first piece always does.
func (b *stripeBuilder) addPieces(selections []selection) {
	for len(selections) > 0 && !b.full {
		i := b.job.pickStream(selections)
		sel := &selections[i]
		r := sel.next()
		p, err := b.job.streams.Piece(sel.stream, r.First, r.Last, false)
		if err != nil {
			b.err, sel.entries = err, nil
		} else if b.full = len(b.payload) > 0 && len(b.payload)+len(p.Data) > b.room; !b.full {
			b.payload, b.entries[sel.stream] = appendPiece(b.payload, p), b.entries[sel.stream].With(p.Range())
			sel.entries = sel.entries.Minus(spans.Set{p.Range()})
		}
		if len(sel.entries) == 0 {
			selections = slices.Delete(selections, i, i+1)
		}
	}
}

// pickStream picks the stream whose next entries are oldest, because finality at the far end waits
// for the stream that is furthest behind. Streams that are sent newest first come last.
func (job *buildJob) pickStream(selections []selection) (best int) {
	var first order
	for i := range selections {
		sel := &selections[i]
		o := order{newestFirst: sel.newestFirst(), stamp: stampOf(job.streams, sel.stream, sel.next().First)}
		if i == 0 || o.compare(first) < 0 {
			best, first = i, o
		}
	}
	return best
}

// stampOf is about the stamp of an entry, or of the last before the gap that it lies behind.
func stampOf(streams Streams, s entry.Outpost, n entry.Number) entry.Stamp {
	if n = min(n, streams.Count(s)); n == 0 {
		return 0
	}
	return streams.StampNear(s, n)
}
