package raftgroup

import (
	"slices"

	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/replica/health"
)

// ActAsThirdRelease is for a group that has just started with no witness. It shows itself as that release, and
// draws no placement. If witnessed, it trusts its disk at once, as that release does.
func (g *Group) ActAsThirdRelease(witnessed bool) {
	g.run |= 2
	g.placement.own, g.placement.settled = 1, witnessed
}

// OfThirdRelease takes out of a message what that release doesn't send.
func OfThirdRelease(msg []byte) []byte {
	e, _ := openEnvelope(msg)
	if h, size, ok := helloIn(e); ok {
		return h.append(slices.Clone(msg[:len(msg)-size]))
	}
	if in := (wire.Reader{Rest: e.body}); e.kind == kindPlacedRaft {
		in.Uint()
		return append(newEnvelope(kindRaft, e.lineage, 0), in.Rest...)
	}
	return msg
}

// IsRaftMessage tells Raft's own messages from heartbeats and the rest.
func IsRaftMessage(msg []byte) bool {
	e, _ := openEnvelope(msg)
	return e.kind == kindRaft || e.kind == kindPlacedRaft
}

// IsChunk reports whether a message is part of a snapshot.
func IsChunk(msg []byte) bool {
	e, _ := openEnvelope(msg)
	return e.kind == kindChunk
}

// DeliverToThirdRelease is Deliver for a group that acts as that release, which takes every peer's word.
func (g *Group) DeliverToThirdRelease(from int, msg []byte) {
	msg = OfThirdRelease(msg)
	e, _ := openEnvelope(msg)
	g.post(func() {
		p := &g.peers[from]
		run := p.hello.run
		if h, _, ok := helloIn(e); ok {
			run = h.run
		}
		p.check = check{run: run, done: true}
		_ = g.receive(from, e)
	})
}

func helloIn(e envelope) (h hello, size int, ok bool) {
	in := wire.Reader{Rest: e.body}
	if e.kind == kindHeartbeat {
		_, _, _ = in.Bytes(), health.ReadFigures(&in), health.ReadTiming(&in)
	} else if e.kind != kindHello {
		return h, 0, false
	}
	h, _ = decodeHello(in.Rest)
	return h, len(in.Rest), true
}
