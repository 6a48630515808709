package sim

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"meridian.example/meridian/internal/base/longtest"
)

// leaveGap has Far swap its first replica for a fourth, so that no replica's slot is its place in a list.
func (w *World) leaveGap() (lowest, highest *Machine) {
	z := w.resizer()
	z.add(Far)
	z.wait()
	z.remove(w.Outposts[Far][0])
	z.wait()
	return w.Outposts[Far][0], w.Outposts[Far][2]
}

func (w *World) handLeadTo(m *Machine) {
	w.t.Helper()
	w.Sim.Run(time.Second)
	if leader := w.Leader(m.Home); leader != m {
		leader.Replica.Group().YieldTo(m.Slot)
	}
	w.Await(10*time.Second, m.String()+" to lead", func() bool { return w.Leader(m.Home) == m })
	w.Settle(m.Home)
}

func TestAfterARemovalOnlyTheFullDiskStopsWriting(t *testing.T) {
	longtest.Slow(t)
	w := CalmWorld(t)
	_, short := w.leaveGap()
	for _, free := range []int64{full, roomy} {
		short.Kill()
		short.Start()
		short.diskFree = free
		w.Sim.Run(2 * time.Second)
		for _, m := range w.Outposts[Far] {
			paused := m.Replica.Standing().LogPaused
			w.Require(paused == (m.diskFree == full), "%v has %d MiB free, and its log is paused: %t", m, m.diskFree>>20, paused)
		}
	}
	w.Finish()
}

func TestOneLowDiskRefusesNoPaymentWhileAReplicaIsAdded(t *testing.T) {
	longtest.Slow(t)
	w := CalmWorld(t)
	leader, short, _ := w.Roles(Far)
	short.diskFree = tight
	z := w.resizer()
	added := z.add(Far)
	for end := w.Sim.Now() + 30*time.Second; z.busy[Far] || !added.votes(); {
		w.Require(w.Sim.Now() < end, "the addition doesn't end")
		w.Must(w.tryOnce(leader))
	}
	for range 50 {
		w.Must(w.tryOnce(leader))
	}
	w.Finish()
}

func TestAfterARemovalALeaderThatAloneCantReachTheVaultGivesWay(t *testing.T) {
	longtest.Slow(t)
	w := vaultWorld(t)
	lowest, leader := w.leaveGap()
	w.handLeadTo(leader)
	leader.VaultFault = VaultUnmounted
	w.Await(time.Minute, "a replica that reaches the vault to lead", func() bool { return w.Leader(Far) == lowest })
	w.Settle(Far)
	w.Require(w.storedInVault(), "it doesn't ship")
}

func TestAfterARemovalASlowFirstSnapshotIsNotInterrupted(t *testing.T) {
	longtest.Slow(t)
	w := vaultWorld(t)
	w.leaveGap()
	w.grow(10)
	w.AwaitVault(Far)
	var slow *Machine
	for _, m := range w.Outposts[Far] {
		m.once(errorfs.OpOpenDir, "/files", func() {
			if slow == nil {
				slow = m
				m.process.Hold(m.loopName("vault-files"))
			}
		})
	}
	w.NewVault(Far)
	w.Await(30*time.Second, "the upload to begin", func() bool { return slow != nil })
	for end := w.Sim.Now() + 30*time.Second; w.farShipping().Damage == nil; w.Sim.Run(10 * ms) {
		w.Require(w.Sim.Now() < end, "the vault is not found to be empty")
	}
	upload := w.farShipping().Upload
	w.Sim.Run(2 * time.Second)
	w.Require(w.farShipping().Upload == upload, "upload %+v has given way to %+v", upload, w.farShipping().Upload)
	slow.process.Release()
	w.AwaitVault(Far)
}
