package link

import (
	"slices"
	"sync"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/link/frame"
	"meridian.example/meridian/internal/link/spans"
	"meridian.example/meridian/internal/storage/block"
)

const (
	// pieceOverhead is charged for each piece, which bounds their number too.
	pieceOverhead = 1024
	// maxOffers is how often a piece is offered before it is left to
	// retransmission. The store may have declined it.
	maxOffers = 3
	// The link doesn't slow down when commits do, so a take grows to this part
	// of what is waiting, up to maxTake.
	drainTakes = 10
	maxTake    = 4 << 20
)

// inbox is what this replica has heard and its outpost has not yet committed.
// Followers keep one too, for a failover and for what the leader misses.
type inbox struct {
	mu        sync.Mutex
	limit     int
	bytes     int
	pieces    []heardPiece // in the order heard
	marks     []offer[StreamWatermark]
	notes     []offer[PeerStatus]
	outranked []offer[PeerStatus]
	names     Names           // as last followed
	sampled   []time.Duration // by stream: when next to look for a fork
}

type heardPiece struct {
	block.Piece
	lane           frame.Lane
	heard, takenAt time.Duration
	lentAtAge      time.Duration
	offers         int
	taken          bool
	suspect        bool // it contradicts what is held
}

type offer[T any] struct {
	value *T
	taken bool
}

func newInbox(outposts, limit int) *inbox {
	return &inbox{
		limit: limit, marks: make([]offer[StreamWatermark], 2*outposts), notes: make([]offer[PeerStatus], outposts),
		outranked: make([]offer[PeerStatus], outposts),
		sampled:   make([]time.Duration, outposts),
	}
}

func (p *heardPiece) weight() int { return len(p.Data) + pieceOverhead }

// addPiece returns how many pieces it had to drop that were never taken.
func (b *inbox) addPiece(p heardPiece, by labels, leading bool) (dropped int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	const lookBack = 64 // copies from a flood arrive close together
	if !b.names.admits(by, p.Stream) || listed(b.pieces[max(len(b.pieces)-lookBack, 0):], p.Piece) {
		return 0
	}
	b.pieces = append(b.pieces, p)
	for b.bytes += p.weight(); b.bytes > b.limit && len(b.pieces) > 1; {
		i := 0 // on a follower that lags, the oldest are those that the leader has committed
		if leading {
			i = b.leastNeeded()
		}
		if !b.pieces[i].taken {
			dropped++
		}
		b.bytes -= b.pieces[i].weight()
		b.pieces = slices.Delete(b.pieces, i, i+1)
	}
	return dropped
}

func (b *inbox) has(p block.Piece) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return listed(b.pieces, p)
}

func listed(pieces []heardPiece, p block.Piece) bool {
	for i := range pieces {
		if q := &pieces[i]; q.First == p.First && q.Stream == p.Stream && q.Chain == p.Chain {
			return true
		}
	}
	return false
}

// leastNeeded is a piece that is being committed, or else the backlog piece with
// the highest number, whose retransmission is the least likely to be waited for.
func (b *inbox) leastNeeded() (least int) {
	for i := range b.pieces {
		p, q := &b.pieces[i], &b.pieces[least]
		if p.taken {
			return i
		}
		if p.lane == frame.Backlog && (q.lane == frame.Live || p.First > q.First) {
			least = i
		}
	}
	return least
}

func (b *inbox) addMark(m StreamWatermark, by labels) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if old := b.marks[m.slot()].value; b.names.admits(by, m.Stream) && (old == nil || !old.newerThan(m)) {
		b.marks[m.slot()] = offer[StreamWatermark]{value: &m}
	}
}

func (b *inbox) addNote(n PeerStatus) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.notes[n.From] = offer[PeerStatus]{value: &n}
}

func (b *inbox) addOutranked(n PeerStatus) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.outranked[n.From] = offer[PeerStatus]{value: &n}
}

func (b *inbox) sampleDue(s entry.Outpost, now, period time.Duration) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if now < b.sampled[s] {
		return false
	}
	b.sampled[s] = now + period
	return true
}

func (b *inbox) take(maxBytes int, now time.Duration) (in Inbound, more bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if maxBytes > 0 {
		maxBytes = max(maxBytes, min(b.untakenBytes()/drainTakes, maxTake))
	}
	// A backlog group arrives all at once, and live pieces must not wait for it.
	for _, lane := range [...]frame.Lane{frame.Live, frame.Backlog} {
		for i := range b.pieces {
			p := &b.pieces[i]
			if p.taken || p.lane != lane {
				continue
			}
			if more = maxBytes <= 0; more {
				break
			}
			maxBytes -= len(p.Data)
			p.taken, p.takenAt = true, now
			p.offers++
			in.Pieces = append(in.Pieces, p.Piece)
		}
	}
	in.Watermarks, in.Statuses, in.Lineage = takeAll(b.marks), takeAll(b.notes), b.names.Lineage.ID()
	in.Outranked = takeAll(b.outranked)
	return in, more && len(in.Pieces) > 0
}

func (b *inbox) untakenBytes() (bytes int) {
	for i := range b.pieces {
		if p := &b.pieces[i]; !p.taken {
			bytes += len(p.Data)
		}
	}
	return bytes
}

func (o offer[T]) waiting() bool { return o.value != nil && !o.taken }

func takeAll[T any](offers []offer[T]) (values []T) {
	for i, o := range offers {
		if o.waiting() {
			values, offers[i].taken = append(values, *o.value), true
		}
	}
	return values
}

func untake[T any](offers []offer[T]) {
	for i := range offers {
		offers[i].taken = false
	}
}

func (b *inbox) offerAgain() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := range b.pieces {
		b.pieces[i].taken, b.pieces[i].offers = false, 0
	}
	untake(b.marks)
	untake(b.notes)
}

// repeatMarks offers the marks again, in case a proposal was lost. It matters
// for the last mark of an outpost that has gone dark, which nothing replaces.
func (b *inbox) repeatMarks() {
	b.mu.Lock()
	defer b.mu.Unlock()
	untake(b.marks)
}

// sweep forgets what is held, and offers again what was taken before overdue.
func (b *inbox) sweep(held []spans.Set, overdue time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.pieces = slices.DeleteFunc(b.pieces, func(p heardPiece) bool {
		done := held[p.Stream].Covers(p.Range()) && (p.taken || !p.suspect)
		if done || p.taken && p.takenAt < overdue && p.offers >= maxOffers {
			b.bytes -= p.weight()
			return true
		}
		return false
	})
	for i := range b.pieces {
		p := &b.pieces[i]
		p.taken = p.taken && p.takenAt >= overdue
	}
}

// ready says whether there is more than notes, which can wait for the next take.
func (b *inbox) ready() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.ContainsFunc(b.marks, offer[StreamWatermark].waiting) ||
		slices.ContainsFunc(b.pieces, func(p heardPiece) bool { return !p.taken })
}

// lag is how long the oldest piece has waited. A report says so, or a sender
// would take a slow disk here for loss, and send everything twice.
func (b *inbox) lag(now time.Duration) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.pieces) == 0 {
		return 0
	}
	return now - b.pieces[0].heard
}
