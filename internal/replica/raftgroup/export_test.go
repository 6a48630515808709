package raftgroup

// IsRaftMessage tells Raft's own messages from heartbeats and the rest.
func IsRaftMessage(msg []byte) bool {
	e, _ := openEnvelope(msg)
	return e.kind == kindRaft
}

// IsChunk reports whether a message is part of a snapshot.
func IsChunk(msg []byte) bool {
	e, _ := openEnvelope(msg)
	return e.kind == kindChunk
}
