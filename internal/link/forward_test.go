package link

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/link/frame"
)

func TestAPieceIsForwardedEverLessOften(t *testing.T) {
	b := newInbox(1, 1<<20, nil)
	b.addPiece(heardPiece{Piece: fakePiece(0, 1, 10), lane: frame.Backlog}, nil, false)
	forwards := 0
	for now := time.Duration(0); now < time.Hour; now += time.Second {
		if b.overdue(now, time.Minute) == nil {
			continue
		}
		if forwards++; now <= time.Minute {
			t.Fatalf("it was forwarded after only %v", now)
		}
	}
	if forwards != 6 {
		t.Errorf("it was forwarded %d times in an hour, not after 1, 2, 4, 8, 16 and 32 minutes", forwards)
	}
}

func TestAForwardedPieceIsTakenOnlyUnderTheLeadersIncarnations(t *testing.T) {
	closed := func(opens ...entry.Incarnation) (n Incarnations) {
		for _, life := range opens {
			n.Closings = append(n.Closings, closing.Closing{ID: uint64(life), Cuts: []closing.Cut{{Stream: earth2, Opens: life}}})
		}
		return n
	}
	for name, test := range map[string]struct {
		follower, leader Incarnations
		taken            bool
	}{
		"before the closing":          {Incarnations{}, closed(7), false},
		"during it":                   {Incarnations{Restored: true}, closed(7), false},
		"after it":                    {closed(7), closed(7), true},
		"after a later one":           {closed(7, 9), closed(7), false},
		"before a later one":          {closed(7), closed(7, 9), false},
		"unlabelled, to the restored": {Incarnations{}, Incarnations{Recovering: true}, false},
		"labelled, to the restored":   {Incarnations{Restored: true}, Incarnations{Recovering: true}, true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, network.Scaled(2, 1), 1, 1, Options{})
			w.rate = 0
			o, follower := w.outposts[earth1], newInbox(2, 1<<20, nil)
			o.holdings.Incarnations = test.leader
			w.run(time.Minute)
			follower.followIncarnations(&Holdings{Incarnations: test.follower})
			follower.pieces = []heardPiece{{Piece: fakePiece(earth2, 1, 10)}}
			o.leader.AcceptForwarded(follower.overdue(time.Hour, time.Minute))
			w.run(time.Minute)
			if taken := o.streams().Count(earth2) == 10; taken != test.taken {
				t.Errorf("taken is %v", taken)
			}
		})
	}
}

func TestAForwardedPieceThatTheLeaderHasIsNotTakenAgain(t *testing.T) {
	w := newWorld(t, network.Scaled(2, 1), 1, 1, Options{})
	w.rate = 0
	o := w.outposts[earth1]
	o.stalled = true
	w.grow(earth2, 1e6)
	w.run(time.Minute)
	heard := o.leader.inbox.bytes
	o.leader.AcceptForwarded(appendPiece(nil, o.leader.inbox.pieces[0].Piece))
	w.run(time.Second)
	if o.leader.inbox.bytes != heard {
		t.Errorf("the inbox grew from %d bytes to %d", heard, o.leader.inbox.bytes)
	}
}
