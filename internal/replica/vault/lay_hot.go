package vault

import (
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

// wanted drops the files that may be left in the vault. A file that is new in this snapshot may not: if it
// is damaged, the snapshot before and the log can still make it, but only until the outpost has gone on from here.
func (r *reading) wanted(files []file, description []byte) ([]file, error) {
	to, hot := r.to.(hotLayer)
	if !hot {
		return files, nil
	}
	before, err := r.sizesBefore()
	if err != nil {
		return nil, err
	}
	left, err := to.Defer(description, func(f disk.File) bool { return before == nil || before[f.Name] == f.Size })
	return slices.DeleteFunc(slices.Clone(files), func(f file) bool { return left[f.Name] }), err
}

// sizesBefore gives the files of the last snapshot before this one that can be read, or nil if there is none.
func (r *reading) sizesBefore() (map[string]int64, error) {
	names, err := r.vault.listSnapshots(r.name.Lineage)
	for _, name := range names[slices.Index(names, r.name)+1:] {
		m, err := r.vault.getManifest(name)
		if damaged(err) {
			continue
		} else if err != nil {
			return nil, err
		}
		sizes := map[string]int64{}
		for _, f := range m.Files {
			sizes[f.Name] = f.size()
		}
		return sizes, nil
	}
	return nil, err
}
