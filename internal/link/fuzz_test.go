package link

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/parcel"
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
	f.Add(keptReport{time.Second, []groupProgress{{hash: 1, lacks: 2}}, nil}.append(peer.leader.announcer.reports[earth2].append([]byte{tagReport}, w.now())))
	report, plan := peer.leader.announcer.reports[earth2], newPlan(f, clockOrigin, shifted(twoWay(earth1, earth2, 0, 0.2), time.Duration(clockOrigin)))
	f.Add(plan.Version().Append(append(report.appendMeasurements(report.append([]byte{tagReport}, w.now())), tagContactsVersion)))
	f.Add(appendChunk(nil, plan, 0))
	details := parcel.Parcel{Route: parcel.Route{Stream: earth2, To: earth1}, Range: entry.Range{First: 1, Last: 1 << 40}}
	f.Add(appendParcel(parcelReport{held: routeSets{}.with(details), full: 1}.appendRecord(report.append([]byte{tagReport}, w.now())), details))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if len(payload) == 0 || len(payload) > frame.MaxShard {
			return
		}
		w := newWorld(t, network.Scaled(2, 1), 1, 1, Options{})
		w.detailBytes = bankDetails
		for _, o := range w.outposts {
			o.stalled = true
		}
		w.run(3 * time.Second)
		w.inject(earth2Key(w.net, earth1), slices.Clone(payload))
		w.run(25 * time.Second)
	})
}

// FuzzBeacon checks that no figure in a beacon can crash a sender that acts on it, or stop it for good.
func FuzzBeacon(f *testing.F) {
	f.Add(beacon{clock: clockOrigin, pace: 1}.shard().Bytes)
	for _, m := range []measurement{{seen: clockOrigin, delay: time.Minute}, {seen: 1, delay: maxAge}} {
		f.Add(beacon{clock: -clockOrigin, pace: 1 << 62, reverse: &inboundState{lit: true, measurement: m}}.shard().Bytes)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if len(data) == 0 || len(data) > frame.MaxShard {
			return
		}
		w := newWorld(t, pair(time.Minute, 100_000), 1, 1, Options{})
		w.rate = 10
		w.run(3 * time.Minute)
		shard := frame.Shard{Lane: frame.Beacon, Data: 1, Bytes: data}
		w.outposts[earth1].leader.Deliver(frame.NewSealer(earth2Key(w.net, earth1), w.sim.Rand).Seal(shard))
		w.grow(earth1, 10_000)
		w.until(time.Hour, w.caughtUp())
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
