package vault

import (
	"fmt"
	"io"
	"slices"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// extentBytes is the most that an upload holds in memory. It makes 43,000 objects of a year's 170 GB.
const extentBytes = 4 << 20

// uploadPlan says what an upload may rely on.
type uploadPlan struct {
	lineage, number uint64
	// bases are the snapshots whose extents may be used again, the best first. Nobody may prune them before the upload has ended.
	bases []SnapshotName
	// avoid lists extents that are damaged.
	avoid []string
	// trustOrigin skips reading what a base has from the same copy of a file.
	trustOrigin bool
	extentBytes int64
}

// upload sends a snapshot, an extent at a time. It sends no bytes that a base has in the same place of the same file.
type upload struct {
	uploadPlan
	vault *Vault
	held  *raftgroup.HeldSnapshot
	// stored has the name of each usable extent, by its hash.
	stored map[string]string
	// earlier has each file of the best base that could be read, and trusted says that it has the same origin.
	earlier map[string]file
	trusted bool

	files []raftgroup.HeldFile
	// done has the files that have been begun, and seen is how much of the last has been covered.
	done []file
	seen transfer.File
	buf  []byte
	sent int64
}

func (v *Vault) newUpload(plan uploadPlan, held *raftgroup.HeldSnapshot) (*upload, error) {
	u := &upload{uploadPlan: plan, vault: v, held: held, stored: map[string]string{}}
	u.files = append([]raftgroup.HeldFile{held.Description}, held.Files...)
	listed, err := list(v, extentShelf, "", "", parseExtentName)
	if err != nil {
		return nil, err
	}
	usable := map[string]bool{}
	for _, name := range listed {
		usable[name.text] = !slices.Contains(plan.avoid, name.text)
		if name.lineage == plan.lineage && name.upload == plan.number { // it was interrupted
			u.stored[extent{Name: name.text}.hash()] = name.text
		}
	}
	for _, name := range plan.bases {
		base, err := v.getManifest(name)
		if damaged(err) {
			continue
		} else if err != nil {
			return nil, err
		}
		for _, e := range base.extents() {
			if usable[e.Name] {
				u.stored[e.hash()] = e.Name
			}
		}
		if u.earlier == nil {
			u.earlier, u.trusted = map[string]file{}, plan.trustOrigin && held.Origin != "" && string(base.Origin) == held.Origin
			for _, f := range base.Files[1:] {
				u.earlier[f.Name] = f
			}
		}
	}
	return u, nil
}

func (u *upload) putManifest() error {
	m := manifest{Term: u.held.Point.Term, Origin: []byte(u.held.Origin), Files: u.done}
	name := SnapshotName{u.lineage, u.number, u.held.Point.Index, xxh3.Hash(fmt.Append(nil, m))}
	size, err := u.vault.putJSON(name.String(), m)
	u.sent += int64(size)
	return err
}

// step reads at most one extent, and sends it if it is new. The last step sends the manifest.
// A step that fails may be tried again, unless the error is damage.
func (u *upload) step() (done bool, err error) {
	for len(u.done) == 0 || u.seen.Size == u.files[len(u.done)-1].Size {
		if n := len(u.done); n > 0 && u.seen.Sum != u.files[n-1].Sum {
			return false, disk.Corruptf("the replica's file %q has changed since its snapshot was saved", u.files[n-1].Name)
		}
		if len(u.done) == len(u.files) {
			err := u.putManifest()
			return err == nil, err
		}
		u.beginFile()
	}
	return false, u.nextExtent()
}

func (u *upload) beginFile() {
	source := u.files[len(u.done)]
	next, old := file{Name: source.Name, Sum: source.Sum}, u.earlier[source.Name]
	u.seen = transfer.File{}
	lost := func(e extent) bool { return u.stored[e.hash()] != e.Name }
	if u.trusted && old.size() <= source.Size && !slices.ContainsFunc(old.Extents, lost) {
		next.Extents, u.seen.Size, u.seen.Sum = slices.Clone(old.Extents), old.size(), old.Sum
	}
	u.done = append(u.done, next)
}

// nextExtent cuts the file where the base did, so that the same bytes have the same hash.
func (u *upload) nextExtent() error {
	source, f := u.files[len(u.done)-1], &u.done[len(u.done)-1]
	size := u.extentBytes
	if old := u.earlier[f.Name].Extents; len(f.Extents) < len(old) {
		size = min(max(old[len(f.Extents)].Size, 1), maxObject)
	}
	size = min(size, source.Size-u.seen.Size)
	u.buf = slices.Grow(u.buf[:0], int(size))[:size]
	if _, err := io.ReadFull(io.NewSectionReader(source.Content, u.seen.Size, size), u.buf); err != nil {
		return fmt.Errorf("read the replica's file %q: %w", f.Name, err)
	}
	sum := hash(u.buf)
	name, stored := u.stored[sum]
	if !stored {
		name = join(u.lineage, u.number) + "-" + sum
		if err := u.vault.put(extentShelf+name, u.buf); err != nil {
			return err
		}
		u.stored[sum], u.sent = name, u.sent+size
	}
	f.Extents = append(f.Extents, extent{name, size})
	_, _ = u.seen.Write(u.buf) // it only counts
	return nil
}

// foreignBases lists other lineages' snapshots, the best first for a lineage that has none of its own. Only a lineage prunes
// its own objects, and it stops when a later one appears.
func (v *Vault) foreignBases(l Lineage) ([]SnapshotName, error) {
	names, err := list(v, snapshotShelf, "", "", parseSnapshotName)
	var parent, others []SnapshotName
	for i, name := range names {
		switch {
		case name.Lineage == l.ID || i+1 < len(names) && names[i+1].Lineage == name.Lineage:
		case l.Parent != nil && name.Lineage == l.Parent.Lineage:
			parent = append(parent, name)
		default:
			others = append(others, name)
		}
	}
	return append(parent, others...), err
}
