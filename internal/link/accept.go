package link

import (
	"errors"
	"sync"
	"sync/atomic"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/link/frame"
)

// accept puts a payload's contents in the inbox and the announcer, and relays its live pieces.
func (l *Links) accept(p payload, lane frame.Lane) {
	h, now := l.Ledger.Holdings(), l.now()
	recovering := h != nil && h.Recovering
	l.followNetwork(h)
	l.followIncarnations(h)
	if p.fit(len(l.in)); !l.agreesWith(p.roster) {
		return
	}
	for _, piece := range p.pieces {
		if !l.incarnations.admits(p.labels, piece.Stream) {
			continue
		}
		if piece.Stream != l.Home || recovering {
			l.acceptPiece(h, heardPiece{Piece: piece, lane: lane, heard: now}, p.labels)
		}
		if l.leading && lane == frame.Live && piece.Stream != l.Home {
			l.flood(piece)
		}
	}
	l.acceptParcels(p.parcels, p.labels, lane, now)
	for _, m := range p.watermarks {
		if !l.incarnations.admits(p.labels, m.Stream) {
			continue
		}
		if m.Stream != l.Home && l.announcer.hearWatermark(m) {
			l.inbox.addWatermark(m, p.labels)
		}
		if m.Stream != l.Home && m.relayed() {
			l.inbox.addRelayed(m, p.labels)
		}
	}
	for _, r := range p.reports {
		old := l.announcer.reports[r.from]
		if r.from != l.Home && old != nil && r.rank < old.rank {
			l.inbox.addOutranked(r.asPeerStatus())
		}
		if r.from == l.Home || !l.announcer.hearReport(r, now) {
			continue
		}
		l.inbox.addStatus(r.asPeerStatus())
		if old != nil && old.rank != r.rank {
			l.forgetFlightsTo(r.from)
		}
	}
	for _, c := range p.chunks {
		l.acceptChunk(c)
	}
	for _, c := range p.advices {
		l.acceptAdvice(c)
	}
	l.wake()
}

// acceptPiece puts a piece in the inbox if Holdings lack it. The leader also checks a sample of
// the pieces that are already held, and keeps any whose chained hash differs, so that the store
// can detect the fork. A sample is enough, because a fork that grows is caught by its first new
// piece.
func (l *Links) acceptPiece(h *Holdings, p heardPiece, by labels) {
	if h != nil && p.Last() <= h.Streams.Count(p.Stream) {
		if !l.leading || !l.inbox.sampleDue(p.Stream, p.heard, l.timing.round) {
			return
		}
		if chain, err := h.Streams.Chain(p.Stream, p.Last()); err != nil || chain == p.Chain {
			return
		}
		p.suspect = true
	}
	l.addToInbox(p, by)
}

func (l *Links) addToInbox(p heardPiece, by labels) {
	if dropped := l.inbox.addPiece(p, by, l.leading); dropped > 0 {
		l.refused.overflow.Add(uint64(dropped))
		l.warn("dropping heard entries, which are not committed as fast as they come", "leading", l.leading)
	}
}

type refusals struct {
	forged, repeated, version, malformed, overflow atomic.Uint64
	// versionRun counts the datagrams of an unknown version since the last authentic one.
	versionRun  atomic.Uint64
	versionOnce sync.Once
}

// newerRun is how many such datagrams suggest a newer release. Nothing authenticates the version, so
// fewer may just have been damaged.
const newerRun = 8

func (l *Links) refuse(err error) {
	switch {
	case errors.Is(err, frame.ErrStranger): // as is usual just after a start
	case errors.Is(err, frame.ErrForged):
		l.refused.forged.Add(1)
	case errors.Is(err, frame.ErrRepeated):
		l.refused.repeated.Add(1)
	case errors.Is(err, disk.ErrVersion):
		if l.refused.version.Add(1); l.refused.versionRun.Add(1) >= newerRun {
			l.refused.versionOnce.Do(func() {
				l.Log.Warn("refusing datagrams; upgrade this outpost if another runs a newer release", "err", err)
			})
		}
	default:
		l.refused.malformed.Add(1)
	}
}
