package link

import (
	"slices"
	"sync"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/base/parcel"
	"meridian.example/meridian/internal/link/frame"
	"meridian.example/meridian/internal/link/group"
	"meridian.example/meridian/internal/storage/block"
)

const (
	// pieceOverhead is added to each piece's size, so that the limit in bytes also bounds their
	// number.
	pieceOverhead = 1024
	// maxOffers is how many times Take offers a piece that doesn't get committed. The store may
	// have declined it, so after that it is dropped and left to retransmission.
	maxOffers = 3
	// The link doesn't slow down when commits do. So Take returns at least 1/drainTakes of the
	// waiting bytes, up to maxTake (journal/repair.md).
	drainTakes = 10
	maxTake    = 4 << 20
)

// inbox is what this replica has heard and its outpost has not yet committed. Followers keep one
// too, in case they become the leader or the leader misses a piece.
type inbox struct {
	mu           sync.Mutex
	limit        int
	share        *memory.Share
	bytes        int
	pieces       []heardPiece // in the order heard
	watermarks   []offer[StreamWatermark]
	relayed      []offer[StreamWatermark] // by stream
	statuses     []offer[PeerStatus]
	outranked    []offer[PeerStatus]
	incarnations Incarnations    // as of the last call of followIncarnations
	sampled      []time.Duration // by stream: when next to look for a fork
}

type heardPiece struct {
	block.Piece
	parcel         *parcel.Parcel // if it is one
	lane           frame.Lane
	heard, takenAt time.Duration
	forwardedAtAge time.Duration
	offers         int
	turn           entry.Stamp // about its stamp if it waits for older pieces, or else 0 (level.go)
	taken          bool
	suspect        bool // it contradicts what is held
}

type offer[T any] struct {
	value *T
	taken bool
}

func newInbox(outposts, limit int, budget *memory.Budget) *inbox {
	return &inbox{
		limit: limit, watermarks: make([]offer[StreamWatermark], 2*outposts), statuses: make([]offer[PeerStatus], outposts),
		relayed: make([]offer[StreamWatermark], outposts), outranked: make([]offer[PeerStatus], outposts),
		sampled: make([]time.Duration, outposts), share: budget.Share(memory.Inbox),
	}
}

func (p *heardPiece) track() group.Track {
	if p.parcel != nil {
		return group.TrackOf(p.parcel.Route)
	}
	return group.Track{Stream: p.Stream}
}

func (p *heardPiece) weight() int { return len(p.Data) + pieceOverhead }

// addPiece adds a piece, and drops others if the inbox is full. It returns how many of the dropped
// pieces had not been taken.
func (b *inbox) addPiece(p heardPiece, by labels, leading bool) (dropped int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	const lookBack = 64 // copies from a flood arrive close together
	if !b.incarnations.admits(by, p.Stream) || listed(b.pieces[max(len(b.pieces)-lookBack, 0):], &p) {
		return 0
	}
	b.pieces = append(b.pieces, p)
	limit := int(b.share.Fit(int64(min(b.bytes+p.weight(), b.limit))))
	for b.bytes += p.weight(); b.bytes > limit && len(b.pieces) > 1; {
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

func (b *inbox) has(p *heardPiece) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return listed(b.pieces, p)
}

// hasAny reports whether any of some entries are waiting.
func (b *inbox) hasAny(t group.Track, r entry.Range) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.ContainsFunc(b.pieces, func(p heardPiece) bool { return p.track() == t && p.First <= r.Last && p.Last() >= r.First })
}

func listed(pieces []heardPiece, p *heardPiece) bool {
	for i := range pieces {
		if q := &pieces[i]; q.First == p.First && q.track() == p.track() && q.Count == p.Count && q.Chain == p.Chain {
			return true
		}
	}
	return false
}

// leastNeeded picks the piece to drop from a full inbox. It prefers one that is already being
// committed, and then the backlog piece with the highest number, since finality is least likely to
// wait for that one's retransmission.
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

func (b *inbox) addWatermark(m StreamWatermark, by labels) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if old := b.watermarks[m.slot()].value; b.incarnations.admits(by, m.Stream) && (old == nil || !old.newerThan(m)) {
		b.watermarks[m.slot()] = offer[StreamWatermark]{value: &m}
	}
}

// addRelayed keeps a neighbour's usable watermark, however old: it is repeated, and the ledger knows which is of use.
// Of two that wait, the one that counts fewer entries is surer to be.
func (b *inbox) addRelayed(m StreamWatermark, by labels) {
	b.mu.Lock()
	defer b.mu.Unlock()
	old := b.relayed[m.Stream]
	if b.incarnations.admits(by, m.Stream) && (!old.waiting() || m.Watermark.Count < old.value.Watermark.Count || m.Watermark.Count == old.value.Watermark.Count && m.newerThan(*old.value)) {
		b.relayed[m.Stream] = offer[StreamWatermark]{value: &m}
	}
}

func (b *inbox) addStatus(n PeerStatus) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.statuses[n.From] = offer[PeerStatus]{value: &n}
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

// take gives all that waits, but only about maxBytes of pieces. A group arrives all at once, so live pieces come first.
func (b *inbox) take(maxBytes int, now time.Duration) (in Inbound, more bool) {
	return b.takeWith(maxBytes, now, (*heardPiece).live, func(*heardPiece) bool { return true })
}

func (p *heardPiece) live() bool     { return p.lane == frame.Live }
func (p *heardPiece) isParcel() bool { return p.parcel != nil }

// takeWith gives the pieces of some kinds, one kind after the other.
func (b *inbox) takeWith(maxBytes int, now time.Duration, kinds ...func(*heardPiece) bool) (in Inbound, more bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	in, more = b.takePieces(maxBytes, now, kinds...)
	in.Watermarks, in.Statuses, in.Outranked = append(takeAll(b.relayed), takeAll(b.watermarks)...), takeAll(b.statuses), takeAll(b.outranked)
	return in, more
}

func (b *inbox) takeBacklog(maxBytes int, now time.Duration) (in Inbound, more bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.takePieces(maxBytes, now, func(p *heardPiece) bool { return !p.live() && !p.isParcel() })
}

func (b *inbox) takePieces(maxBytes int, now time.Duration, kinds ...func(*heardPiece) bool) (in Inbound, more bool) {
	untaken := b.inTurn()
	if maxBytes > 0 {
		maxBytes = max(maxBytes, min(promptBytes(untaken)/drainTakes, maxTake))
	}
	for _, wanted := range kinds {
		for _, p := range untaken {
			if p.taken || !wanted(p) {
				continue
			}
			if more = maxBytes <= 0; more {
				break
			}
			maxBytes -= len(p.Data)
			p.taken, p.takenAt = true, now
			if p.offers++; p.parcel != nil {
				in.Parcels = append(in.Parcels, *p.parcel)
			} else {
				in.Pieces = append(in.Pieces, p.Piece)
			}
		}
	}
	in.LastClosing = b.incarnations.Closings.ID()
	return in, more && len(in.Pieces)+len(in.Parcels) > 0
}

// promptBytes leaves out the pieces that wait their turn. No more of those come until they have gone.
func promptBytes(pieces []*heardPiece) (bytes int) {
	for _, p := range pieces {
		if p.turn == 0 {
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
	untake(b.watermarks)
	untake(b.statuses)
}

// repeatWatermarks offers the watermarks again, in case a proposal was lost. This matters for the
// last watermark of an outpost that has gone dark, because no newer one will replace it.
func (b *inbox) repeatWatermarks() {
	b.mu.Lock()
	defer b.mu.Unlock()
	untake(b.watermarks)
}

// sweep drops the pieces that are now held. A piece that was taken before the time overdue and is
// still not held is offered again.
func (b *inbox) sweep(held inventory, overdue time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.pieces = slices.DeleteFunc(b.pieces, func(p heardPiece) bool {
		done := held.of(p.track()).Covers(p.Range()) && (p.taken || !p.suspect)
		if done || p.taken && p.takenAt < overdue && p.offers >= maxOffers {
			b.bytes -= p.weight()
			return true
		}
		return false
	})
	b.share.Hold(int64(b.bytes))
	for i := range b.pieces {
		p := &b.pieces[i]
		p.taken = p.taken && p.takenAt >= overdue
	}
}

// ready reports whether pieces or watermarks are waiting. Statuses don't count, because they can
// wait for the next Take.
func (b *inbox) ready() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.ContainsFunc(b.watermarks, offer[StreamWatermark].waiting) ||
		slices.ContainsFunc(b.pieces, func(p heardPiece) bool { return !p.taken })
}

// lag is how long the oldest piece has waited to be committed. Reports include it, because a
// sender would otherwise mistake a slow disk here for loss, and send everything twice.
func (b *inbox) lag(now time.Duration) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := range b.pieces {
		if p := &b.pieces[i]; p.turn == 0 { // reports show any other as part of a whole group
			return now - p.heard
		}
	}
	return 0
}
