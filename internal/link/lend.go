package link

import (
	"time"

	"meridian.example/meridian/internal/link/frame"
)

// A hiccup on the leader's machine can cost it a group that its followers
// heard. They lend it those pieces, which saves a round trip on the link.
const (
	loanBytes       = 1 << 20 // about the most in one parcel
	maxWaitingLoans = 8
)

// lend sends the leader a parcel of pieces that it should have committed by now.
func (l *Links) lend(now time.Duration) {
	if l.leading || l.Forward == nil {
		return
	}
	if parcel := l.inbox.overdue(now, l.timing.patience); parcel != nil {
		l.Forward(parcel)
	}
}

// overdue makes a parcel of the pieces that have waited longer than patience.
// Each is due again at twice its age, so a leader that is only slow gets few copies.
func (b *inbox) overdue(now, patience time.Duration) (parcel []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := range b.pieces {
		p := &b.pieces[i]
		if age := now - p.heard; age > max(patience, 2*p.lentAtAge) && len(parcel) < loanBytes {
			p.lentAtAge = age
			parcel = appendPiece(parcel, p.Piece)
		}
	}
	if parcel == nil {
		return nil
	}
	return b.names.appendLabels(parcel, len(b.notes))
}

// AcceptForwarded takes a parcel that a fellow replica gave to Config.Lend. It keeps data, and never changes it.
func (l *Links) AcceptForwarded(data []byte) {
	if l.waitingLoans.Add(1) > maxWaitingLoans {
		l.waitingLoans.Add(-1)
		return
	}
	l.control.Post(func() {
		defer l.waitingLoans.Add(-1)
		if !l.leading || l.held == nil {
			return
		}
		p, err := readParcel(data, len(l.in), l.now())
		if err != nil {
			l.refuse(err)
			return
		}
		missed := parcel{labels: p.labels}
		for _, piece := range p.pieces {
			if !l.held[piece.Stream].Covers(piece.Range()) && !l.inbox.has(piece) {
				missed.pieces = append(missed.pieces, piece)
			}
		}
		if len(missed.pieces) > 0 {
			l.warn("taking entries that only a follower heard", "pieces", len(missed.pieces))
			l.accept(missed, frame.Backlog)
		}
	})
}
