package link

import (
	"time"

	"meridian.example/meridian/internal/link/frame"
)

// A stall on the leader's machine can make it lose a stripe that its followers received. The
// followers then forward those pieces to it, which saves a round trip on the link.
// journal/catch-up.md has the run that showed this, and what forwarding costs.
const (
	maxForwardBytes    = 1 << 20 // about the most in one payload
	maxWaitingForwards = 8
)

// forward sends the leader a payload of pieces that it should have committed by now.
func (l *Links) forward(now time.Duration) {
	if l.leading || l.Forward == nil {
		return
	}
	if payload := l.inbox.overdue(now, l.timing.commitTimeout); payload != nil {
		l.Forward(payload)
	}
}

// overdue makes a payload of the pieces that have waited longer than commitTimeout. A piece is due
// again only when its age has doubled, so a leader that is merely slow gets few copies.
func (b *inbox) overdue(now, commitTimeout time.Duration) (payload []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := range b.pieces {
		p := &b.pieces[i]
		if age := now - p.heard; age > max(commitTimeout, 2*p.forwardedAtAge) && len(payload) < maxForwardBytes {
			if p.forwardedAtAge = age; p.parcel != nil {
				payload = appendParcel(payload, *p.parcel)
			} else {
				payload = appendPiece(payload, p.Piece)
			}
		}
	}
	if payload == nil {
		return nil
	}
	return b.incarnations.appendLabels(payload, len(b.statuses))
}

// AcceptForwarded takes a payload that another replica of this outpost gave to Config.Forward. It
// keeps data, and never changes it.
func (l *Links) AcceptForwarded(data []byte) {
	if l.waitingForwards.Add(1) > maxWaitingForwards {
		l.waitingForwards.Add(-1)
		return
	}
	l.control.Post(func() {
		defer l.waitingForwards.Add(-1)
		if !l.leading || l.held == nil {
			return
		}
		p, err := readPayload(data, l.founders, l.now())
		if err != nil {
			l.refuse(err)
			return
		}
		p.fit(len(l.in))
		missed := payload{labels: p.labels}
		for _, piece := range p.pieces {
			if !l.held[piece.Stream].Covers(piece.Range()) && !l.inbox.has(&heardPiece{Piece: piece}) {
				missed.pieces = append(missed.pieces, piece)
			}
		}
		for _, c := range p.parcels {
			if heard := heardParcel(c, frame.Backlog, 0); !l.stock.held.of(c.Route).Covers(c.Range) && !l.inbox.has(&heard) {
				missed.parcels = append(missed.parcels, c)
			}
		}
		if n := len(missed.pieces) + len(missed.parcels); n > 0 {
			l.warn("taking entries that only a follower heard", "pieces", n)
			l.accept(missed, frame.Backlog)
		}
	})
}
