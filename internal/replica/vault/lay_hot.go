package vault

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// LayHot is Lay without the cold files, which the restored replicas read from the vault while they serve (R28).
func (v Reader) LayHot(ctx context.Context, lineage uint64, fs vfs.FS, dir string) (Laid, error) {
	return v.LayWithout(ctx, lineage, fs, dir, nil)
}

// LayWithout is Lay without the archived files that the restored outpost has stored elsewhere. Its disks may have no room for those.
func (v Reader) LayWithout(ctx context.Context, lineage uint64, fs vfs.FS, dir string, stored func(transfer.File) bool) (Laid, error) {
	return v.read(ctx, lineage, true, func(p raftlog.Point) (layer, error) {
		l, err := raftgroup.NewLayer(fs, dir, p)
		return partLayer{l, stored}, err
	})
}

// partLayer goes without some cold files. stored is nil if it goes without all that it can.
type partLayer struct {
	*raftgroup.Layer
	stored func(transfer.File) bool
}

// wanted notes the files that may be left in the vault, and drops the lists that have no others. A file that is new in this snapshot may not be left: if it
// is damaged, the snapshot before and the log can still make it, but only until the outpost has gone on from here.
func (r *reading) wanted(m *manifest, description []byte) (_ *manifest, err error) {
	to, partial := r.to.(partLayer)
	if !partial {
		return m, nil
	} else if to.stored != nil {
		r.left, err = to.Defer(description, func(f transfer.File) bool { return f.Archived && to.stored(f) })
		return m, err
	}
	before, err := r.snapshotBefore()
	if err != nil {
		return nil, err
	}
	recent := map[string]bool{}
	for _, f := range m.Files {
		recent[f.Name] = true
	}
	sizes, err := r.sizesBefore(m, before)
	if err != nil {
		return nil, err
	}
	r.left, err = to.Defer(description, func(f transfer.File) bool {
		return before == nil || f.Archived || !recent[f.Name] && m.sharesList(before, shardOf(f.Name)) || sizes[f.Name] == f.Size
	})
	var leftIn [shards]int
	for name := range r.left {
		if !recent[name] {
			leftIn[shardOf(name)]++
		}
	}
	rest := *m
	rest.Settled = slices.DeleteFunc(slices.Clone(m.Settled), func(s settled) bool { return leftIn[s.List.shard()] == s.Files })
	return &rest, err
}

func (m *manifest) sharesList(other *manifest, s shard) bool {
	own, theirs := m.settledIn(s), other.settledIn(s)
	return own != nil && theirs != nil && *own == *theirs
}

// sizesBefore gives the sizes that an earlier snapshot, if any, has for m's files, but for those in lists that the two share. A damaged list counts as empty.
func (r *reading) sizesBefore(m, before *manifest) (map[string]int64, error) {
	if before == nil {
		return nil, nil
	}
	sizes := map[string]int64{}
	note := func(files []file) {
		for _, f := range files {
			sizes[f.Name] = f.size()
		}
	}
	note(before.Files)
	var hasNew [shards]bool
	for _, f := range m.Files {
		if _, known := sizes[f.Name]; !known {
			hasNew[shardOf(f.Name)] = true
		}
	}
	var mu sync.Mutex
	var failure error
	r.parallel(len(before.Settled), func(i int) {
		if list := &before.Settled[i]; hasNew[list.List.shard()] || !m.sharesList(before, list.List.shard()) {
			files, err := r.getSettled(list)
			mu.Lock()
			defer mu.Unlock()
			if note(files); !damaged(err) {
				failure = cmp.Or(failure, err)
			}
		}
	})
	return sizes, failure
}

// snapshotBefore gives the last snapshot before this one that can be read, or nil if there is none.
func (r *reading) snapshotBefore() (*manifest, error) {
	names, err := r.listSnapshots(r.name.Lineage)
	for _, name := range names[slices.Index(names, r.name)+1:] {
		m, err := r.getManifest(name)
		if !damaged(err) {
			return m, err
		}
	}
	return nil, err
}
