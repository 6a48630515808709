package vault

import (
	"cmp"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
)

// LayHot is Lay without the cold files, which the restored replicas read from the vault while they serve (R28).
func (v *Vault) LayHot(ctx context.Context, lineage uint64, fs vfs.FS, dir string) (Laid, error) {
	return v.read(ctx, lineage, true, func(p raftlog.Point) (layer, error) {
		l, err := raftgroup.NewLayer(fs, dir, p)
		return hotLayer{l}, err
	})
}

type hotLayer struct{ *raftgroup.Layer }

// wanted notes the files that may be left in the vault, and drops the lists that have no others. A file that is new in this snapshot may not be left: if it
// is damaged, the snapshot before and the log can still make it, but only until the outpost has gone on from here.
func (r *reading) wanted(m *manifest, description []byte) (*manifest, error) {
	to, hot := r.to.(hotLayer)
	if !hot {
		return m, nil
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
	r.left, err = to.Defer(description, func(f disk.File) bool {
		if before == nil {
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
