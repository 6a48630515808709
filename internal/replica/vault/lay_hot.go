package vault

import (
	"cmp"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// LayHot is Lay without the cold files, which the restored replicas read from the vault while they serve (R28).
func (v *Vault) LayHot(ctx context.Context, lineage uint64, fs vfs.FS, dir string) (Laid, error) {
	return v.LayWithout(ctx, lineage, fs, dir, nil)
}

// LayWithout is Lay without the archived files that the restored outpost has stored elsewhere. Its disks may have no room for those.
func (v *Vault) LayWithout(ctx context.Context, lineage uint64, fs vfs.FS, dir string, stored func(transfer.File) bool) (Laid, error) {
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
	var unread error
	var leftIn [shards]int
	sizes, read := map[string]int64{}, map[*settled]bool{}
	note := func(files []file) {
		for _, f := range files {
			sizes[f.Name] = f.size()
		}
	}
	if before != nil {
		note(before.Files)
	}
	r.left, err = to.Defer(description, func(f transfer.File) bool {
		if before == nil || f.Archived {
			return true
		}
		now, then := m.settledIn(shardOf(f.Name)), before.settledIn(shardOf(f.Name))
		if !recent[f.Name] && now != nil && then != nil && *now == *then {
			return true
		}
		if _, known := sizes[f.Name]; !known && !read[then] {
			files, err := r.vault.getSettled(then)
			if read[then] = true; !damaged(err) {
				unread = cmp.Or(unread, err)
			}
			note(files)
		}
		return sizes[f.Name] == f.Size
	})
	for name := range r.left {
		if !recent[name] {
			leftIn[shardOf(name)]++
		}
	}
	rest := *m
	rest.Settled = slices.DeleteFunc(slices.Clone(m.Settled), func(s settled) bool { return leftIn[s.List.shard()] == s.Files })
	return &rest, cmp.Or(err, unread)
}

// snapshotBefore gives the last snapshot before this one that can be read, or nil if there is none.
func (r *reading) snapshotBefore() (*manifest, error) {
	names, err := r.vault.listSnapshots(r.name.Lineage)
	for _, name := range names[slices.Index(names, r.name)+1:] {
		m, err := r.vault.getManifest(name)
		if !damaged(err) {
			return m, err
		}
	}
	return nil, err
}
