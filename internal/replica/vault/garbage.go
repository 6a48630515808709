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
	var needless []SnapshotName
	for _, s := range snapshots {
		switch {
		case slices.Contains(kept, s):
		case slices.Contains(absorbed, s.Lineage):
			names, needless = append(names, s.String()), append(needless, s)
		case s.Lineage != lineage:
			needed = append(needed, s)
		case s.Upload < upload:
			names, needless = append(names, s.String()), append(needless, s)
		}
	}
	n := needs{vault: v, used: map[string]bool{}, before: map[uint64]uint64{lineage: upload}}
	for _, s := range needed {
		m, err := v.getManifest(s)
		if damaged(err) && s != kept[0] {
			continue
		} else if err != nil {
			return nil, err
		}
		if n.add(m); s.Lineage == lineage {
			oldest = min(oldest, s.Index)
		}
	}
	for _, ancestor := range absorbed {
		n.before[ancestor] = math.MaxUint64
	}
	places, err := n.placesToSweep(needless, upload)
	for i := 0; i < len(places) && err == nil; i++ {
		names, err = n.appendUnused(names, places[i])
	}
	for i := 0; i < len(absorbed) && err == nil; i++ {
		names, err = v.appendOldLog(names, absorbed[i], math.MaxUint64)
	}
	if err != nil {
		return nil, err
	}
	return v.appendOldLog(names, lineage, oldest)
}

// needs is what some manifests use.
type needs struct {
	vault *Vault
	// manifests begins with the one that must be intact, and used has the extents that they name themselves.
	manifests []*manifest
	used      map[string]bool
	// before has, for each lineage that is pruned, the first upload that is spared.
	before map[uint64]uint64
}

func (n *needs) add(m *manifest) {
	n.manifests = append(n.manifests, m)
	for _, e := range m.extents() {
		n.used[e.Name] = true
	}
}

// placesToSweep gives the folders in which the needless snapshots leave something behind. One more takes its turn at each upload,
// for what was left by an upload that was given up, or by a crash while pruning. A backup is seldom trimmed, so all of it is swept.
func (n *needs) placesToSweep(needless []SnapshotName, upload uint64) ([]shard, error) {
	places := []shard{loose, shard(upload % shards)}
	for s := shard(0); s < shards && n.vault.Kind == KindBackup; s++ {
		places = append(places, s)
	}
	for _, name := range needless {
		m, err := n.vault.getManifest(name)
		if damaged(err) {
			continue
		} else if err != nil {
			return nil, err
		}
		for _, e := range m.extents() {
			if !n.used[e.Name] {
				places = append(places, e.shard())
			}
		}
	}
	slices.Sort(places)
	return slices.Compact(places), nil
}

// appendUnused appends the extents of one folder that are needless.
func (n *needs) appendUnused(names []string, place shard) ([]string, error) {
	listed, err := n.vault.listExtents(place)
	if err != nil {
		return nil, err
	}
	listed = slices.DeleteFunc(listed, func(e extentName) bool { return e.upload >= n.before[e.lineage] || n.used[e.text] })
	inLists := map[string]bool{}
	for i, m := range n.manifests {
		list := m.settledIn(place)
		if list == nil || len(listed) == 0 || inLists[list.List.Name] {
			continue
		}
		files, err := n.vault.getSettled(list)
		if damaged(err) && i == 0 { // the read-back will have it sent again
			return names, nil
		} else if err != nil && !damaged(err) {
			return nil, err
		}
		for _, e := range append(extentsOf(files), list.List) {
			inLists[e.Name] = true
		}
	}
	for _, e := range listed {
		if !inLists[e.text] {
			names = append(names, extentShelf+e.text)
		}
	}
	return names, nil
}

// appendOldLog appends a lineage's log from before the index oldest.
func (v *Vault) appendOldLog(names []string, lineage, oldest uint64) ([]string, error) {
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
