package raftlog

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Fetch is Entries for a reader on another loop. It only finds the entries, and the function that it
// returns reads them. That fails if the log has been compacted or closed meanwhile.
func (l *Log) Fetch(lo, hi uint64, maxBytes int64) func() ([]*pb.Entry, error) {
	end := lo + 1
	for end < hi && l.Bytes(lo-1, end) <= maxBytes {
		end++
	}
	firstCached := l.Last().Index + 1 - uint64(len(l.cache))
	split := min(max(firstCached, lo), end)
	onDisk := slices.Clone(l.places[lo-l.base.Index-1 : split-l.base.Index-1])
	var cached []*pb.Entry
	if split < end {
		cached = slices.Clone(l.cache[split-firstCached : end-firstCached])
	}
	return func() (entries []*pb.Entry, err error) {
		for i, p := range onDisk {
			e, err := p.read(lo + uint64(i))
			if err != nil {
				return nil, err
			}
			entries = append(entries, e)
		}
		return append(entries, cached...), nil
	}
}
