package raftgroup

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/wire"
)

const wireVersion = 1

type kind byte

const (
	kindHello kind = iota + 1
	kindAbout
	kindAsk
	kindChunk
	kindForward
	kindDigest
	kindHeartbeat
	kindSynced
	kindRaft
	kindProbe
	kindAskTerms
	kindTerms
	kindAskPart
	kindPart
	kinds
)

// envelope is the outside of every message between replicas.
type envelope struct {
	kind    kind
	lineage uint64
	body    []byte
}

// newEnvelope starts a message, with room for a body of about size bytes.
func newEnvelope(k kind, lineage uint64, size int) []byte {
	return wire.Uint(append(make([]byte, 0, 12+size), wireVersion, byte(k)), lineage)
}

func openEnvelope(msg []byte) (envelope, error) {
	in := wire.Reader{Rest: msg}
	if err := disk.CheckVersion("its message", in.Byte(), wireVersion); err != nil {
		return envelope{}, err
	}
	e := envelope{kind: kind(in.Below(uint64(kinds))), lineage: in.Uint()}
	if e.body = in.Rest; e.kind < kindHello {
		in.Fail()
	}
	return e, in.Err()
}

// LaneOfLong gives the lane of a long message from its first bytes, since a connection doesn't name its own.
func LaneOfLong(begun []byte) Lane {
	if len(begun) < 2 {
		return LaneControl
	}
	switch kind(begun[1]) {
	case kindRaft:
		return LaneLog
	case kindChunk, kindPart, kindForward:
		return LaneBulk
	}
	return LaneControl
}

// encodeRaft leaves out the fields that never cross the network. Unlike
// protobuf, this encoding lets the receiver use entries without copying them.
func encodeRaft(lineage, placement uint64, m *pb.Message) []byte {
	size := 64 + len(m.Context)
	for _, e := range m.Entries {
		size += 16 + len(e.Data)
	}
	msg := append(wire.Uint(newEnvelope(kindRaft, lineage, size), placement), byte(m.GetType()))
	for _, v := range [...]uint64{m.GetFrom(), m.GetTo(), m.GetTerm(), m.GetLogTerm(), m.GetIndex(), m.GetCommit(), m.GetRejectHint()} {
		msg = wire.Uint(msg, v)
	}
	msg = wire.Uint(wire.Bytes(wire.Bool(msg, m.GetReject()), m.Context), len(m.Entries))
	for _, e := range m.Entries {
		msg = wire.Bytes(append(wire.Uint(msg, e.GetTerm()), byte(e.GetType())), e.Data)
	}
	return msg
}

func decodeRaft(body []byte) (*pb.Message, error) {
	in := wire.Reader{Rest: body}
	m := &pb.Message{Type: pb.MessageType(in.Byte()).Enum()}
	v := new([7]uint64)
	for i := range v {
		v[i] = in.Uint()
	}
	m.From, m.To, m.Term, m.LogTerm, m.Index, m.Commit, m.RejectHint = &v[0], &v[1], &v[2], &v[3], &v[4], &v[5], &v[6]
	m.Reject, m.Context = new(in.Bool()), in.Bytes()
	for n := in.Count(); n > 0 && in.Err() == nil; n-- {
		m.Entries = append(m.Entries, &pb.Entry{
			Index: new(m.GetIndex() + 1 + uint64(len(m.Entries))),
			Term:  new(in.Uint()),
			Type:  pb.EntryType(in.Below(uint64(pb.EntryConfChange) + 1)).Enum(),
			Data:  in.Bytes(),
		})
	}
	return m, in.Close()
}
