package link

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/link/frame"
)

// FuzzPayload goes past the decoder: what a peer can say must not crash a
// sender that acts on it either.
func FuzzPayload(f *testing.F) {
	w := newWorld(f, network.Scaled(2, 1), 1, 1, Options{})
	w.run(5 * time.Second)
	peer := w.outposts[earth2]
	f.Add(appendPiece(nil, fakePiece(earth2, 1, 3)))
	f.Add(appendWatermark(nil, peer.holdings.Watermarks[0]))
	f.Add(peer.leader.announcer.reports[earth2].append([]byte{tagReport}, w.now()))
	f.Add(row{members: []rowMember{memberOf(blockID{earth2, 0}, noise[:40])}, sum: noise[:40]}.append(nil))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if len(payload) == 0 || len(payload) > frame.MaxShard {
			return
		}
		w := newWorld(t, network.Scaled(2, 1), 1, 1, Options{})
		for _, o := range w.outposts {
			o.stalled = true
		}
		w.run(3 * time.Second)
		w.inject(earth2Key(w.net, earth1), slices.Clone(payload))
		w.run(25 * time.Second)
	})
}

func FuzzCursor(f *testing.F) {
	net := pair(time.Minute, 2e6)
	w := newWorld(f, net, 1, 1, Options{})
	w.run(2 * time.Minute)
	f.Add(w.outposts[earth1].leader.Cursor())
	f.Fuzz(func(t *testing.T, data []byte) {
		c, err := readCursor(data, 2, 0)
		if err != nil {
			return
		}
		if _, err := readCursor(c.append(nil, 0), 2, 0); err != nil {
			t.Fatalf("cannot read it back: %v", err)
		}
	})
}
