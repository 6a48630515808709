package vault

import (
	"math"
	"slices"
)

// garbage lists a lineage's objects that the kept snapshots make needless, in the order in which to delete them.
// It spares what was written by the given upload or a later one, the log from an index on, and what other lineages' snapshots use.
// The first of kept must be intact. Of the absorbed lineages it spares only the records, and the extents that are still used.
func (v *Vault) garbage(lineage uint64, kept []SnapshotName, upload, keepLog uint64, absorbed ...uint64) (names []string, err error) {
	snapshots, err := list(v, snapshotShelf, "", "", parseSnapshotName)
	if err != nil {
		return nil, err
	}
	needed, oldest := slices.Clone(kept), keepLog
	for _, s := range snapshots {
		switch {
		case slices.Contains(kept, s):
		case slices.Contains(absorbed, s.Lineage):
			names = append(names, s.String())
		case s.Lineage != lineage:
			needed = append(needed, s)
		case s.Upload < upload:
			names = append(names, s.String())
		}
	}
	used := map[string]bool{}
	for _, s := range needed {
		m, err := v.getManifest(s)
		if damaged(err) && s != kept[0] {
			continue
		} else if err != nil {
			return nil, err
		}
		for _, e := range m.extents() {
			used[e.Name] = true
		}
		if s.Lineage == lineage {
			oldest = min(oldest, s.Index)
		}
	}
	for _, ancestor := range absorbed {
		if names, err = v.appendUnused(names, ancestor, used, math.MaxUint64, math.MaxUint64); err != nil {
			return nil, err
		}
	}
	return v.appendUnused(names, lineage, used, upload, oldest)
}

// appendUnused appends a lineage's unused extents from before an upload, and its log from before the index oldest.
func (v *Vault) appendUnused(names []string, lineage uint64, used map[string]bool, upload, oldest uint64) ([]string, error) {
	extents, err := list(v, extentShelf, join(lineage), "", parseExtentName)
	if err != nil {
		return nil, err
	}
	for _, e := range extents {
		if e.upload < upload && !used[e.text] {
			names = append(names, extentShelf+e.text)
		}
	}
	log, err := v.listLog(lineage, 0)
	if err != nil {
		return nil, err
	}
	for _, object := range log {
		// The object that reaches the snapshot stays, so that the log always has a head.
		if object.last < oldest {
			names = append(names, object.String())
		}
	}
	tails, err := list(v, tailShelf, join(lineage), "", parseTailName)
	for _, tail := range tails {
		if tail.last.Index < oldest {
			names = append(names, tail.String())
		}
	}
	return names, err
}
