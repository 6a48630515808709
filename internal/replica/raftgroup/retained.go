package raftgroup

import (
	"errors"
	"maps"
	"os"
	"slices"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// A replica deletes no old file until a majority has all of the history (R28). Until then, another replica's snapshot may list a file
// that only this one has ever had whole, or this one may have to take such a snapshot itself. So a file that it would delete gets a hard link
// under retainedName, from where the replica gives it to its peers and to itself. That folder outlives a rejoin.

const retainedName = "retained"

// retains reports whether too few replicas have all of the history for this one to delete any. Any goroutine may call it.
func (g *Group) retains() bool { return !g.cold.heldByMajority.Load() }

// retain links those of some files of a machine's folder that are there. A name that is taken keeps its file.
func (f folder) retain(dir string, names []string) error {
	folders := map[string]bool{}
	for _, name := range names {
		to := f.fs.PathJoin(f.path(retainedName), name)
		if folder := f.fs.PathDir(to); !folders[folder] {
			if err := disk.MakeDir(f.fs, folder); err != nil {
				return err
			}
			folders[folder] = true
		}
		if err := f.fs.Link(f.fs.PathJoin(dir, name), to); err != nil && !errors.Is(err, os.ErrExist) && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	for _, folder := range slices.Sorted(maps.Keys(folders)) {
		if err := disk.SyncDir(f.fs, folder); err != nil {
			return err
		}
	}
	return nil
}

// retainReplaced keeps the cold files of one snapshot that are not cold files of the next. A file stops being cold shortly before a merge deletes it.
func (f folder) retainReplaced(dir string, before, after []transfer.File) error {
	_, replaced := transfer.Split(onlyCold(before), onlyCold(after))
	names := make([]string, len(replaced))
	for i := range replaced {
		names[i] = replaced[i].Name
	}
	return f.retain(dir, names)
}

// retainAll is for a replica that is about to rejoin, and may have no snapshot to say which of its files are cold.
func (f folder) retainAll() error {
	states, err := f.states()
	if errors.Is(err, os.ErrNotExist) { // a new disk
		return nil
	}
	for _, dir := range states {
		err = errors.Join(err, f.retain(dir, f.namesUnder(dir, "")))
	}
	return err
}

// namesUnder lists the files in a sub-folder and below it, leaving out any that it can't see.
func (f folder) namesUnder(dir, within string) (names []string) {
	listed, _ := f.fs.List(f.fs.PathJoin(dir, within))
	slices.Sort(listed)
	for _, base := range listed {
		name := f.fs.PathJoin(within, base)
		if info, err := f.fs.Stat(f.fs.PathJoin(dir, name)); err == nil && info.IsDir() {
			names = append(names, f.namesUnder(dir, name)...)
		} else if err == nil {
			names = append(names, name)
		}
	}
	return names
}

// followHolders runs on the Raft loop.
func (c *coldFiles) followHolders(h Holders) {
	g := c.g
	held := h.Replicas.Count() > g.size()/2
	c.heldByMajority.Store(held)
	// A replica that is still filling in may need the folder itself.
	if held && h.Replicas.Has(g.config.Slot) && c.hasRetained.Swap(false) {
		g.filesLoop.Post(func() {
			if g.retains() {
				c.hasRetained.Store(true)
			} else {
				_ = g.folder.fs.RemoveAll(g.folder.path(retainedName)) // that only frees room, and the next start tries again
			}
		})
	}
}

// retainedDonor gives a replica what it has retained itself.
func (c *coldFiles) retainedDonor(p transfer.Part, done func([]byte)) {
	f := c.g.folder
	done(transfer.ReadPart(f.fs, f.path(retainedName), p, nil))
}
