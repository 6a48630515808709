package vault

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// Holds calls done with whether one of the vault's snapshots lists some files, with the same content. ReadPart can then give them.
// That the vault has all of the log says nothing about this.
func (k *Keeper) Holds(files []transfer.File, done func(bool)) {
	k.uploader.loop.Post(func() {
		v, err := k.open()
		done(err == nil && k.Replica.View().State.Damage == nil && k.holding.check(v, files))
	})
}

// holding remembers the last answer of Holds, and a hash of the question and of the vault's snapshots. It belongs to the uploader's loop.
type holding struct {
	asked uint64
	holds bool
}

func (h *holding) check(v *Vault, files []transfer.File) bool {
	names, err := list(v, snapshotShelf, "", "", parseSnapshotName)
	if err != nil {
		return false
	}
	asked := uint64(1)
	for i := range files {
		asked += markOf(files[i].Name, contentOf(&files[i]))
	}
	for _, name := range names {
		asked += xxh3.HashString(name.String())
	}
	if asked == h.asked {
		return h.holds
	}
	files = slices.SortedFunc(slices.Values(files), func(a, b transfer.File) int { return cmp.Compare(shardOf(a.Name), shardOf(b.Name)) })
	slices.SortStableFunc(names, func(a, b SnapshotName) int { return cmp.Compare(b.Index, a.Index) })
	var holds bool
	for i := 0; i < len(names) && !holds; i++ {
		if holds, err = v.lists(names[i], files); err != nil && !damaged(err) {
			return false
		}
	}
	h.asked, h.holds = asked, holds
	return holds
}

func (v *Vault) lists(snapshot SnapshotName, files []transfer.File) (bool, error) {
	m, err := v.getManifest(snapshot)
	if err != nil {
		return false, err
	}
	in := &finder{vault: v, manifest: m}
	for i := range files {
		if f, err := in.find(files[i].Name); err != nil || f.Content != contentOf(&files[i]) {
			return false, err
		}
	}
	return true, nil
}

// HasSnapshot reports whether the vault lists any.
func (v *Vault) HasSnapshot() bool {
	names, _ := list(v, snapshotShelf, "", "", parseSnapshotName) // what can't be listed is missing
	return len(names) > 0
}

// Lister gives the test of whether one of the vault's snapshots lists a file with the same content, and whether none of it is lost. It reads each list once, and no file.
func (v *Vault) Lister() func(*transfer.File) (listed, whole bool) {
	listed, read := map[uint64]bool{}, map[settled]bool{}
	note := func(files []file) {
		for _, f := range files {
			listed[markOf(f.Name, f.Content)] = true
		}
	}
	names, _ := list(v, snapshotShelf, "", "", parseSnapshotName) // what can't be read is missing
	for _, name := range names {
		m, err := v.getManifest(name)
		if err != nil {
			continue
		}
		note(m.Files)
		for _, s := range m.Settled {
			if !read[s] {
				files, _ := v.getSettled(&s)
				read[s] = true
				note(files)
			}
		}
	}
	return func(f *transfer.File) (bool, bool) {
		whole := listed[markOf(f.Name, contentOf(f))]
		return whole || listed[markOf(f.Name, partOf(contentOf(f)))], whole
	}
}
