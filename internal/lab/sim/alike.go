package sim

import (
	"path"
	"strings"

	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// snapshotFiles gives what the machine's snapshot lists, or nothing if that can't be read.
func (m *Machine) snapshotFiles() (files []transfer.File) {
	held, err := raftgroup.HoldSnapshot(m.disk, dataDir)
	if err != nil {
		return nil
	}
	for _, f := range held.Files {
		files = append(files, f.File)
	}
	m.w.Must(held.Close())
	return files
}

// requireAlike checks R28's rule that an outpost's replicas write the same streams, details, trails and key tables. It compares the
// snapshots' sums and not the files, in which a fault may have left damage that nothing has found yet.
func (w *World) requireAlike() {
	type name struct {
		lineage uint64
		home    int
		file    string
	}
	first := map[name]transfer.File{}
	for _, m := range w.staying() {
		lineage, _ := raftgroup.LineageOf(m.disk, dataDir)
		for _, f := range m.snapshotFiles() {
			cold := strings.HasPrefix(f.Name, "streams/stream-") || path.Dir(f.Name) == "details" || path.Dir(f.Name) == "trail" || path.Dir(f.Name) == "keys" && strings.Contains(f.Name, "-")
			at := name{lineage, int(m.Home), f.Name}
			if other, seen := first[at]; !seen && cold && f.Extents.Bytes > 0 {
				first[at] = f
			} else if seen && f.Extents.Bytes > 0 {
				w.Require(agree(&f, &other), "%s at %v differs from another replica's", f.Name, m)
			}
		}
	}
}

// agree compares the extents that both copies of a file have whole.
func agree(a, b *transfer.File) bool {
	for i := range min(a.Size, b.Size) / a.Extents.Bytes {
		if a.Extents.Sums[i] != b.Extents.Sums[i] {
			return false
		}
	}
	return a.Size != b.Size || a.Same(b)
}
