package sim

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// Files leave two disks while the third replica is down. It returns while it can't use a store, and so can't know that they are still there.
func TestAReplicaThatReturnsKeepsItsFilesUntilItHasReadBothStores(t *testing.T) {
	longtest.Slow(t)
	for name, retained := range map[string]int64{"by the log": 1 << 30, "by a snapshot": 1} {
		t.Run(name, func(t *testing.T) {
			w := coldWorld(t, 1, true, 0)
			leader, other, away := w.Roles(Far)
			had := away.coldFiles("streams/")
			away.Kill()
			w.Options.Group.RetainBytes, w.Options.Group.CatchUpBytes = retained, retained
			w.BoundDisks(tightBound)
			for _, m := range []*Machine{other, leader} {
				m.Kill()
				m.Start()
				w.Await(10*time.Second, m.String()+" to vote", m.votes)
			}
			left := func(m *Machine) bool {
				return slices.ContainsFunc(m.archived(), func(f transfer.File) bool { return f.Name == had[0].Name })
			}
			w.Await(30*time.Second, "a file to leave", func() bool { return left(leader) && left(other) })
			w.batches = append(w.batches, w.age(Far, 3)...)

			away.ArchiveFault = VaultUnreachable
			away.Start()
			w.Converge()
			w.batches = append(w.batches, w.age(Far, 3)...)
			w.Sim.Run(3 * time.Second)
			w.Require(!left(away), "it has deleted %s", had[0].Name)
			w.Require((away.standing().FetchedBytes > 0) == (retained == 1), "it has fetched %d bytes", away.standing().FetchedBytes)

			away.ArchiveFault = VaultWell
			w.Await(30*time.Second, "the file to leave the third disk", func() bool { return left(away) })
			w.finishWhole()
		})
	}
}
