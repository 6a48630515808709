package raftgroup

import (
	"bytes"
	"context"
	"log"
	"log/slog"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// unreadable is the panic that carries a failed read of the log out through
// Raft, which has no way to return one.
type unreadable struct{ err error }

// storage implements raft.Storage on top of the log.
type storage struct{ r *replica }

func (s storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	state := s.r.state
	return &pb.HardState{Term: &state.Term, Vote: &state.Vote, Commit: &state.Commit}, s.r.members().confState(), nil
}

func (s storage) FirstIndex() (uint64, error) { return s.r.log.Base().Index + 1, nil }

func (s storage) LastIndex() (uint64, error) { return s.r.log.Last().Index, nil }

func (s storage) Term(index uint64) (uint64, error) {
	if term, ok := s.r.log.Term(index); ok {
		return term, nil
	}
	if index < s.r.log.Base().Index {
		return 0, raft.ErrCompacted
	}
	return 0, raft.ErrUnavailable
}

func (s storage) Entries(lo, hi, maxSize uint64) ([]*pb.Entry, error) {
	if lo <= s.r.log.Base().Index {
		return nil, raft.ErrCompacted
	}
	entries, err := s.r.log.Entries(lo, hi, maxSize)
	if err != nil {
		panic(unreadable{err})
	}
	return entries, nil
}

// Snapshot never gives one. Snapshots travel outside Raft: see offerSnapshot.
func (storage) Snapshot() (*pb.Snapshot, error) { return nil, raft.ErrSnapshotTemporarilyUnavailable }

// raftLogger sends Raft's running commentary to the debug level.
func raftLogger(to *slog.Logger) raft.Logger {
	return &raft.DefaultLogger{Logger: log.New(debugWriter{to}, "", 0)}
}

type debugWriter struct{ to *slog.Logger }

func (w debugWriter) Write(line []byte) (int, error) {
	if w.to.Enabled(context.Background(), slog.LevelDebug) {
		w.to.Debug("raft", "says", string(bytes.TrimSpace(line)))
	}
	return len(line), nil
}
