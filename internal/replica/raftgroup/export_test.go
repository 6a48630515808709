package raftgroup

import (
	"github.com/cockroachdb/pebble/v2/vfs"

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
	in := wire.Reader{Rest: e.body}
	switch e.kind {
	case kindPlacedRaft:
		in.Uint()
		return append(newEnvelope(kindRaft, e.lineage, 0), in.Rest...)
	case kindHeartbeat:
		_, _, _ = in.Bytes(), health.ReadFigures(&in), health.ReadTiming(&in)
		h, _ := decodeHello(in.Rest)
		return h.append(append([]byte(nil), msg[:len(msg)-len(in.Rest)]...))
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

// RemoveLogEnd does to a folder what a start of the third release does.
func RemoveLogEnd(fs vfs.FS, dir string) error { return fs.RemoveAll(folder{fs, dir}.path(logEndName)) }

// DeliverToThirdRelease is Deliver for a group that acts as that release, which knows nothing of upgrades.
func (g *Group) DeliverToThirdRelease(from int, msg []byte) {
	g.post(func() { g.upgraded = 0 })
	g.Deliver(from, OfThirdRelease(msg))
}
