package raftgroup

import "meridian.example/meridian/internal/replica/raftgroup/takeover"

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

// TakeoverPhase is the phase that the disk has. It is for a simulation, which has one thread.
func (g *Group) TakeoverPhase() takeover.Phase { return g.takeover.Record().Phase }

// QueuedResponses counts the messages that wait for the next write.
func (g *Group) QueuedResponses() int { return len(g.replica.queued.responses) }
