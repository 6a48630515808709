package vault

import (
	"slices"
	"time"
)

// keepAncestors is the mission time for which a restore leaves the earlier lineages whole, so that an operator can check its result against them.
const keepAncestors = 30 * 24 * time.Hour

// beginning is newLineage, with a note of whether the lineage has all that the vault has of its parent.
func (e *evidence) beginning(v *View) (_ *Lineage, err error) {
	l := e.newLineage(v)
	if l.Parent == nil {
		return l, nil
	}
	parent := *e
	parent.lineage = l.Parent.Lineage
	if parent.log, err = e.vault.listLog(parent.lineage, v.State.Confirmed); err == nil && parent.unexplained(&v.State, l.Parent.Index) == "" {
		l.Parent.Absorbed = parent.head()
	}
	return l, err
}

// absorbed lists the ancestors that have nothing which the state's own lineage lacks, once that has done without them for a while.
// The side of a fork that was given up is never among them, nor is a lineage that another needs in order to be read.
func (e *evidence) absorbed(v *View, after time.Duration) (ancestors []uint64, _ error) {
	s := &v.State
	// Having all of a parent's log keeps its payments only if the restore has ended, and has dropped none.
	if v.Recovering || v.Dropped || len(s.Snapshots) < 2 || s.WholeAt.Sub(max(s.BeganAt, s.Lineage.RestoredAt)) < after {
		return nil, nil
	}
	child := *s.Lineage
	for range e.lineages {
		from := child.Parent
		if from == nil || slices.ContainsFunc(e.lineages, func(l Lineage) bool { return l.ID != child.ID && e.leansOn(l, from.Lineage) }) {
			break
		}
		head, err := e.vault.Head(from.Lineage)
		i := slices.IndexFunc(e.lineages, func(l Lineage) bool { return l.ID == from.Lineage })
		if err != nil || i < 0 || head.Shown > from.Absorbed {
			return ancestors, err
		}
		ancestors, child = append(ancestors, from.Lineage), e.lineages[i]
	}
	return ancestors, nil
}

// leansOn reports whether a lineage can be read only through a parent's snapshot.
func (c *census) leansOn(l Lineage, parent uint64) bool {
	return l.Parent != nil && l.Parent.Lineage == parent && !slices.ContainsFunc(c.snapshots, func(s SnapshotName) bool { return s.Lineage == l.ID })
}
