package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/copies"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/status"
)

// Two replicas come back on old disks, and go on without the third, which alone has a payment.
func TestAFullerReplicaThatReturnsToOldDisksKeepsItsData(t *testing.T) {
	longtest.Slow(t)
	for _, c := range []fullerCase{
		{halted: true}, {halted: true, restarted: true},
		{halted: true, overtaken: true}, {halted: true, overtaken: true, restarted: true},
		{}, {overtaken: true}, {unmarked: true}, {overtaken: true, unmarked: true},
		{replaced: true}, {replaced: true, overtaken: true, unmarked: true},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			w, first, again := c.run(t)
			w.Require(again.Replayed && again.ID(Far) == first.ID(Far), "it was answered with %+v, and then with %+v", first, again)
			w.requireOneLedger()
		})
	}
}

// fullerCase says what happens to the old disks. unmarked means that the vault was out of reach before they were copied.
// replaced means that an empty disk has taken the place of the fuller one meanwhile.
type fullerCase struct{ overtaken, halted, restarted, unmarked, replaced bool }

// run gives the payment's answers, at first and after a restore from the third replica's disk.
func (c fullerCase) run(t *testing.T) (_ *World, _, _ ledger.Answer) {
	w := vaultedWorld(t)
	w.planted = true
	w.Blackout(Far, true)
	fuller, second, last := w.Roles(Far)
	if c.unmarked {
		w.SpoilVault(Far, VaultUnreachable)
		w.Sim.Run(time.Second)
	}
	old := map[*Machine]*vfs.MemFS{second: second.copyDisk(), last: last.copyDisk()}
	if !c.unmarked {
		w.Sim.Run(time.Second)
	}
	w.SpoilVault(Far, VaultUnreachable)
	b := w.fromFar(31)
	first := w.payUnchecked(Far, b)
	w.Sim.Run(100 * ms)
	fuller.CutPower()
	restart := func(images map[*Machine]*vfs.MemFS) {
		for _, m := range []*Machine{second, last} {
			if m.CutPower(); images != nil {
				m.disk = images[m]
			}
		}
		second.Start()
		last.Start()
	}
	w.Options.Group.RetainBytes = 4 << 20
	if c.overtaken {
		w.Options.Group.RetainBytes = 8 << 10
	}
	restart(old)
	w.Sim.Run(time.Second)
	w.Must(errors.Join(w.vouchWithoutVault(second), w.vouchWithoutVault(last)))
	if w.Sim.Run(time.Second); c.overtaken {
		w.Sim.Run(15 * time.Second)
	}
	if c.halted {
		w.SpoilVault(Far, VaultWell)
		w.Sim.Run(2 * time.Second)
		w.requireFarCaught()
	}
	if c.restarted {
		restart(nil)
	}
	if c.replaced {
		full := fuller.copyDisk()
		fuller.Wipe()
		fuller.Start()
		w.Sim.Run(5 * time.Second)
		fuller.CutPower()
		fuller.disk = full
	}
	fuller.Start()
	w.Sim.Run(10 * time.Second)
	w.SpoilVault(Far, VaultWell)
	w.Sim.Run(2 * time.Second)
	fuller.Receive(0, func(r *replica.Replica) {
		r.ReadAsync(func(_ *ledger.Ledger, err error) { w.Require(err != nil, "it answered a read") })
	})
	w.Sim.Run(time.Second)

	kept := w.salvageLastDisk(fuller)
	w.destroy(Far)
	both := seen{backups: []*vfs.MemFS{kept}, vault: true}
	if c.unmarked && c.overtaken { // the vault has taken a snapshot from the old disks, so the operator must choose
		_, err := w.Outposts[Far][0].restoreFrom(both, ledger.Restore{})
		w.Require(errors.As(err, new(*copies.Conflict)), "the restore gives %v", err)
		both.discard = []string{"vault"}
	}
	_, err := w.Outposts[Far][0].restoreFrom(both, ledger.Restore{})
	w.Must(err)
	w.Revive(Far)
	w.Blackout(Far, false)
	w.awaitServing(Far)
	return w, first, w.payUnchecked(Far, b)
}

// unprovedCase says why the fuller disk can't show that its payment was committed, and what the old disks did without it.
// Unless it is damaged, it stopped before it recorded the commit. unvouched means that an empty disk stood in for it, or that it said it had none.
type unprovedCase struct{ damaged, overtaken, unvouched bool }

// run starts the fuller replica again, once the others have gone on from old disks.
func (c unprovedCase) run(w *World, b *ledger.Batch) (fuller *Machine, first ledger.Answer) {
	w.planted, w.opened = true, nil
	w.Blackout(Far, true)
	putBack := w.imageDisks()
	fuller = w.Leader(Far)
	fuller.Replica.SubmitAsync(b, func(r ledger.Receipt, err error) {
		w.Must(err)
		first = r.Answers[0]
	})
	w.Require(w.Sim.RunUntil(time.Second, func() bool { return first.Outcome == ledger.Accepted }), "it is not acknowledged")
	if c.damaged {
		w.Sim.Run(time.Second)
	}
	if fuller.CutPower(); c.damaged {
		fuller.flipBit(dataDir+"/snapshot", 12)
	}
	full := fuller.disk
	putBack()
	if w.Options.Group.RetainBytes = 4 << 20; c.overtaken {
		w.Options.Group.RetainBytes = 8 << 10
	}
	others := slices.DeleteFunc(slices.Clone(w.Outposts[Far]), func(m *Machine) bool { return m == fuller })
	for _, m := range others {
		m.Start()
	}
	switch w.Sim.Run(time.Second); {
	case !c.unvouched:
		w.Must(errors.Join(w.vouchFor(others[0]), w.vouchFor(others[1])))
	case !c.damaged:
		fuller.Wipe()
		fuller.Start()
		w.Sim.Run(5 * time.Second)
		fuller.CutPower()
	}
	if w.Sim.Run(time.Second); c.overtaken {
		w.Sim.Run(15 * time.Second)
	}
	fuller.disk = full
	fuller.Start()
	w.Sim.Run(15 * time.Second)
	return fuller, first
}

func TestAReplicaThatCannotShowItsCommitsSetsItsDataAside(t *testing.T) {
	longtest.Slow(t)
	for _, c := range []unprovedCase{{}, {overtaken: true}, {unvouched: true}, {damaged: true}, {damaged: true, unvouched: true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			w := CalmWorld(t)
			b := w.fromFar(31)
			fuller, first := c.run(w, b)
			for _, m := range w.Outposts[Far] {
				w.Require(m.Alarmed(status.AlarmSetAside), "%v has no alarm", m)
				w.Require(m.Replica.Group().Status().Why == "", "%v says: %s", m, m.Replica.Group().Status().Why)
			}

			fuller.CutPower()
			const rebuilt = "/rebuilt"
			w.Must(errors.Join(fuller.disk.Rename(dataDir, rebuilt), fuller.disk.Rename(rebuilt+"/"+raftgroup.SetAsideName, dataDir), disk.SyncDir(fuller.disk, "/")))
			if c.damaged {
				fuller.flipBit(dataDir+"/snapshot", 12)
			}
			w.rebuildFar(w.salvageLastDisk(fuller))
			again := w.payUnchecked(Far, b)
			w.Require(again.Replayed && again.Number == first.Number, "it was answered with %+v, and then with %+v", first, again)
		})
	}
}

// A restore moves a disk's tail up by one entry. If the vault has that tail as committed, the two lineages differ from there on.
func TestAMarkInADisksTailDoesNotMoveTheParting(t *testing.T) {
	w := vaultedWorld(t)
	w.Blackout(Far, true)
	_, survivor, _ := w.Roles(Far)
	var image *vfs.MemFS
	var commit uint64
	for end := w.Sim.Now() + time.Minute; image == nil; w.Sim.Run(2 * ms) {
		w.Require(w.Sim.Now() < end, "no mark was seen in the disk's tail")
		copied := survivor.copyDisk()
		c, err := copies.Read(copied, dataDir, "", Far)
		if w.Must(err); len(c.Shipped) > 0 && c.Shipped[len(c.Shipped)-1] > c.Commit {
			image, commit = copied, c.Commit
		}
	}
	w.Sim.Run(time.Second)
	survivor.CutPower()
	survivor.disk = image
	last := w.salvageLastDisk(survivor)
	w.destroy(Far)
	_, err := w.Outposts[Far][0].restoreFrom(seen{backups: []*vfs.MemFS{last}}, ledger.Restore{})
	w.Must(err)
	w.Revive(Far)
	w.Blackout(Far, false)
	w.awaitServing(Far)
	parent := w.farShipping().Lineage.Parent
	w.Require(parent != nil && parent.Index <= commit, "the logs are the same up to %d, and the parting is %+v", commit, parent)
}

// A copy can end after its last mark, as a vault does whose snapshot has overtaken its log.
func TestThePartingIsAtTheEndOfTheRestoredCopy(t *testing.T) {
	w := vaultedWorld(t)
	w.Blackout(Far, true)
	w.payUnchecked(Far, w.fromFar(31))
	leader := w.Leader(Far)
	leader.CutPower()
	c, err := copies.Read(leader.copyDisk(), dataDir, "", Far)
	w.Must(err)
	w.Require(len(c.Shipped) > 0 && c.Shipped[len(c.Shipped)-1] < c.Commit, "the copy ends at %d, with the marks %v", c.Commit, c.Shipped)
	last := w.salvageLastDisk(leader)
	w.destroy(Far)
	_, err = w.Outposts[Far][0].restoreFrom(seen{backups: []*vfs.MemFS{last}}, ledger.Restore{})
	w.Must(err)
	w.Revive(Far)
	w.Blackout(Far, false)
	w.awaitServing(Far)
	parent := w.farShipping().Lineage.Parent
	w.Require(parent != nil && parent.Index == c.Commit, "the logs are the same up to %d, and the parting is %+v", c.Commit, parent)
}
