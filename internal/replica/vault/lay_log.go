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

// layLog adds the entries that continue the snapshot, up to the first that no intact object and no spare has.
// It reads every object, since two that overlap and differ are the sign of a fork.
func (r *reading) layLog(log []logName) error {
	log = slices.DeleteFunc(slices.Clone(log), func(n logName) bool { return n.last <= r.name.Index })
	var sums []uint64 // of the entries after the snapshot
	var pending []*pb.Entry
	var size int
	ended := false // at a gap that no spare has bridged
	flush := func() (err error) {
		if len(pending) > 0 {
			err = r.to.Append(pending, true)
		}
		pending, size = nil, 0
		return err
	}
	for names := range slices.Chunk(log, readAhead) {
		if names[0].first > r.last.Index+1 && (len(r.Spares.Logs) == 0 || ended) {
			break
		}
		objects, errs := make([][]*pb.Entry, len(names)), make([]error, len(names))
		r.parallel(len(names), func(i int) { objects[i], errs[i] = r.getLog(names[i]) })
		for i, entries := range objects {
			if damaged(errs[i]) {
				r.damage = append(r.damage, errs[i])
			} else if err := cmp.Or(errs[i], r.ctx.Err()); err != nil {
				return err
			}
			if len(entries) > 0 && entries[0].GetIndex() > r.last.Index+1 && !ended {
				bridge, tried := r.bridge(entries)
				entries, ended = append(bridge, entries...), tried && bridge == nil
			}
			for _, e := range entries {
				switch index, sum := e.GetIndex(), commandSum(e); {
				case index == r.last.Index+1:
					sums, pending, r.last, size = append(sums, sum), append(pending, e), pointOf(e), size+len(e.Data)
				case index > r.name.Index && index <= r.last.Index && sums[index-r.name.Index-1] != sum:
					return fmt.Errorf("%w: %s has two versions of log entry %d", ErrForked, r.Vault, index)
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

// bridge gives the entries from the end of the copy up to some that follow a gap. Log entries have no sums in any other object, and a spare may
// be the other side of a fork. So the spare must also have the next command after the gap, since the sides of a fork never meet again.
func (r *reading) bridge(after []*pb.Entry) (entries []*pb.Entry, tried bool) {
	i := slices.IndexFunc(after, func(e *pb.Entry) bool { return e.GetType() == pb.EntryNormal && len(e.Data) > 0 })
	if i < 0 {
		return nil, false
	}
	for _, log := range r.Spares.Logs {
		if theirs := log(r.last.Index+1, after[i].GetIndex()); len(theirs) > i && commandSum(theirs[len(theirs)-1]) == commandSum(after[i]) {
			return theirs[:len(theirs)-1-i], true
		}
	}
	return nil, true
}

// commandSum tells two versions of a log entry apart. It leaves out a change of members, which a restore
// blanks, so that a lineage's copy of such an entry equals its ancestor's.
func commandSum(e *pb.Entry) uint64 {
	if e.GetType() != pb.EntryNormal {
		return xxh3.HashSeed(nil, e.GetTerm())
	}
	return xxh3.HashSeed(e.Data, e.GetTerm())
}
