package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/copies"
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
	w.Must(errors.Join(w.vouchFor(second), w.vouchFor(last)))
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

func TestKnownIssueOldDisksOverwriteAReplicaThatCannotShowItsCommits(t *testing.T) {
	for name, pay := range map[string]func(*World, *ledger.Batch) (fuller *Machine){
		"it stopped before it recorded the commit": func(w *World, b *ledger.Batch) *Machine {
			fuller, answered := w.Leader(Far), false
			fuller.Replica.SubmitAsync(b, func(_ ledger.Receipt, err error) { answered = err == nil })
			w.Require(w.Sim.RunUntil(time.Second, func() bool { return answered }), "it is not acknowledged")
			fuller.CutPower()
			return fuller
		},
		"its disk is damaged": func(w *World, b *ledger.Batch) *Machine {
			w.payUnchecked(Far, b)
			w.Sim.Run(time.Second)
			fuller := w.Leader(Far)
			fuller.CutPower()
			fuller.flipBit(dataDir+"/snapshot", 12)
			return fuller
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := CalmWorld(t)
			w.planted, w.opened = true, nil
			w.Blackout(Far, true)
			putBack, b := w.imageDisks(), w.fromFar(31)
			fuller := pay(w, b)
			full := fuller.disk
			putBack()
			others := slices.DeleteFunc(slices.Clone(w.Outposts[Far]), func(m *Machine) bool { return m == fuller })
			for _, m := range others {
				m.Start()
			}
			w.Sim.Run(time.Second)
			w.Must(errors.Join(w.vouchFor(others[0]), w.vouchFor(others[1])))
			w.Sim.Run(time.Second)
			fuller.disk = full
			fuller.Start()
			w.Sim.Run(10 * time.Second)

			follows := false
			fuller.Receive(0, func(r *replica.Replica) { r.ReadAsync(func(_ *ledger.Ledger, err error) { follows = err == nil }) })
			w.Sim.Run(time.Second)
			knowntest.ExpectFailure(t, !follows, "the only replica with the payment follows the old disks")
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
