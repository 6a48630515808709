package vault

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// readAhead is how many log objects are fetched at once.
const readAhead = 16

// layLog adds the entries that continue the snapshot, up to the first that no intact object has.
// It reads every object, since two that overlap and differ are the sign of a fork.
func (r *reading) layLog(log []logName) error {
	log = slices.DeleteFunc(slices.Clone(log), func(n logName) bool { return n.last <= r.name.Index })
	var sums []uint64 // of the entries after the snapshot
	var pending []*pb.Entry
	var size int
	flush := func() (err error) {
		if len(pending) > 0 {
			err = r.to.Append(pending, true)
		}
		pending, size = nil, 0
		return err
	}
	for names := range slices.Chunk(log, readAhead) {
		if names[0].first > r.last.Index+1 {
			break
		}
		objects, errs := make([][]*pb.Entry, len(names)), make([]error, len(names))
		r.vault.parallel(len(names), func(i int) { objects[i], errs[i] = r.vault.getLog(names[i]) })
		for i, entries := range objects {
			if damaged(errs[i]) {
				r.damage = append(r.damage, errs[i])
			} else if err := cmp.Or(errs[i], r.ctx.Err()); err != nil {
				return err
			}
			for _, e := range entries {
				switch index, sum := e.GetIndex(), commandSum(e); {
				case index == r.last.Index+1:
					sums, pending, r.last, size = append(sums, sum), append(pending, e), pointOf(e), size+len(e.Data)
				case index > r.name.Index && index <= r.last.Index && sums[index-r.name.Index-1] != sum:
					return fmt.Errorf("%w: %s has two versions of log entry %d", ErrForked, r.vault, index)
				}
			}
			if size >= logObjectBytes {
				if err := flush(); err != nil {
					return err
				}
			}
		}
	}
	return flush()
}

// commandSum tells two versions of a log entry apart. It leaves out a change of members, which a restore
// blanks, so that a lineage's copy of such an entry equals its ancestor's.
func commandSum(e *pb.Entry) uint64 {
	if e.GetType() != pb.EntryNormal {
		return xxh3.HashSeed(nil, e.GetTerm())
	}
	return xxh3.HashSeed(e.Data, e.GetTerm())
}
