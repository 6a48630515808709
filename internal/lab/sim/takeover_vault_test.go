package sim

import (
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/replica/raftgroup/takeover"
	"meridian.example/meridian/internal/replica/status"
	"meridian.example/meridian/internal/replica/vault"
)

// moveVault gives some machines another vault, one after the other.
func (w *World) moveVault(to *Vault, machines ...*Machine) {
	for _, m := range machines {
		m.Kill()
		m.ownVault = to
		m.Start()
		w.Await(10*time.Second, m.String()+" to serve", func() bool { return m.votes() && m.Replica.CheckDisks() == nil })
	}
}

func (w *World) yieldTo(m *Machine) {
	w.Await(10*time.Second, m.String()+" to lead", func() bool {
		if leader := w.Leader(m.Home); leader != nil && leader != m {
			leader.Replica.Group().YieldTo(m.Slot)
		}
		return w.Leader(m.Home) == m
	})
}

func (v *Vault) hasEmptySnapshot() bool {
	return slices.ContainsFunc(v.Objects("snapshots"), func(name string) bool {
		index, _ := strconv.ParseUint(strings.Split(path.Base(name), "-")[2], 16, 64)
		return index == 0
	})
}

// snapshotWorld is splitWorld with a snapshot in its vault, which otherwise would look emptied as soon as it fell behind.
func snapshotWorld(t *testing.T) (w *World, a, b []*Machine) {
	w, a, b = splitWorld(t)
	for len(w.Vaults[Near].Objects("snapshots")) < 2 || w.Vaults[Near].hasEmptySnapshot() {
		w.Require(w.Sim.Now() < time.Minute, "the vault has %v", w.Vaults[Near].Objects("snapshots"))
		w.Wait(w.Submit(w.Bulk(Near, 1000)))
		w.Sim.Run(200 * ms)
	}
	w.Options.Ledger.SnapshotWork = 1 << 30 // from the next start on
	w.Sim.Run(time.Second)
	return w, a, b
}

// ONE_DECIDER in model/vaults.pml: each building has a vault that it has filled, and each takes over while the other is out of reach.
func TestAVaultThatIsHalfMovedLetsOnlyOneBuildingTakeOver(t *testing.T) {
	w, a, b := snapshotWorld(t)
	w.moveVault(w.newStore(Near, vault.KindVault), b...)
	w.yieldTo(b[0])
	w.Sim.Run(8 * time.Second)
	warned := b[0].Alarmed(status.AlarmVault)
	each(a, func(m *Machine) { m.Isolate(true) })
	err := w.takeOver(takeover.Order{}, b...)
	w.Require(strings.Contains(fmt.Sprint(err), "the vault is being moved"), "a takeover in the new vault gave %v", err)
	w.Require(warned, "no alarm said that the move had not ended")
}

func TestAVaultThatHasBeenMovedDecidesInPlaceOfTheOldOne(t *testing.T) {
	w, a, b := snapshotWorld(t)
	old, moved := w.Vaults[Near], w.newStore(Near, vault.KindVault)
	w.moveVault(moved, w.Outposts[Near]...)
	w.Vaults[Near] = moved
	w.AwaitVault(Near)
	w.Sim.Run(2 * time.Second)

	each(b, func(m *Machine) { m.Isolate(true) })
	each(a, func(m *Machine) { m.ownVault = old })
	err := w.takeOver(takeover.Order{}, a...)
	w.Require(strings.Contains(fmt.Sprint(err), "the vault is being moved"), "a takeover in the old vault gave %v", err)
	each(a, (*Machine).CutPower)
	each(a, func(m *Machine) { m.ownVault = nil })
	each(b, func(m *Machine) { m.Isolate(false) })
	w.Must(w.takeOver(takeover.Order{}, b...))
	w.Finish()
}

// spoilRecord damages the newest object on each of some shelves.
func (w *World) spoilRecord(shelves ...string) {
	for _, shelf := range shelves {
		var newest string
		for _, name := range w.Vaults[Near].Objects(shelf) {
			if !strings.HasSuffix(name, "trial") {
				newest = name
			}
		}
		w.Require(newest != "", "nothing is under %s", shelf)
		w.Must(w.Vaults[Near].Put(newest, []byte("damaged by a test")))
	}
}

func TestTheRecordOfTakeoversIsReadBackAndMended(t *testing.T) {
	for _, shelves := range [][]string{{"takeovers"}, {"takeovers", "takeover-twins"}} {
		t.Run(fmt.Sprint(shelves), func(t *testing.T) {
			w, a, b := splitWorld(t)
			each(b, (*Machine).CutPower)
			w.Must(w.takeOver(takeover.Order{}, a...))
			w.spoilRecord(shelves...)
			w.Settle(Near)
			w.yieldTo(a[0])
			w.yieldTo(a[1])
			w.Settle(Near)
			w.AwaitVault(Near)
			w.Sim.Run(2 * time.Second)

			w.spoilRecord("takeovers") // the mended record has a twin too
			each(a, (*Machine).Kill)
			each(b, (*Machine).Start)
			w.Sim.Run(time.Second)
			each(b, func(m *Machine) { m.Replica.Group().Vouch(func(error) {}) })
			w.Sim.Run(time.Second)
			err := w.takeOver(takeover.Order{}, b...)
			w.Require(strings.Contains(fmt.Sprint(err), "replicas 1 and 2 took over"), "the other building's takeover gave %v", err)
			w.Finish()
		})
	}
}

func TestAStoreThatCantDecideRaisesTheAlarmAndStillGetsTheLog(t *testing.T) {
	w, a, b := splitWorld(t)
	w.Vaults[Near].replaces = true
	w.Await(10*time.Second, "the alarm", func() bool { return a[0].Alarmed(status.AlarmVault) })
	each(b, (*Machine).CutPower)
	w.Must(w.takeOver(takeover.Order{OnWord: true}, a...))
	w.Settle(Near)
	w.Sim.Run(time.Second)
	count, err := w.EntriesInVault(Near, a[0].Replica.Standing().Extent.Lineage)
	w.Require(err == nil && count >= w.count[Near], "the vault has %d of %d entries: %v", count, w.count[Near], err)

	w.Vaults[Near].replaces = false
	w.Await(3*time.Second, "the claim", func() bool { return len(w.Vaults[Near].Objects("takeover-twins")) > 0 })
	w.Finish()
}

// takeOverInACopy gives one building a copy of the vault, whose place its network files name so, and has it take over.
func takeOverInACopy(t *testing.T, place string) error {
	w, a, b := snapshotWorld(t)
	copied := w.newStore(Near, vault.KindVault)
	_, err := vfs.Clone(w.Vaults[Near].disk, copied.disk, vaultDir, vaultDir)
	w.Must(err)
	w.Net.Outposts[Near].Vault = place
	w.moveVault(copied, b...)
	w.yieldTo(b[0])
	w.Sim.Run(3 * time.Second)
	each(a, func(m *Machine) { m.Isolate(true) })
	return w.takeOver(takeover.Order{}, b...)
}

// A copy has the marker of its original, so only its place tells the two apart.
func TestACopyOfTheVaultInAnotherPlaceIsAnotherVault(t *testing.T) {
	if err := takeOverInACopy(t, "/copy"); !strings.Contains(fmt.Sprint(err), "the vault is being moved") {
		t.Errorf("a takeover in the copy gave %v", err)
	}
}

func TestKnownIssueACopyOfTheVaultUnderTheSameNameDecidesToo(t *testing.T) {
	err := takeOverInACopy(t, "")
	knowntest.ExpectFailure(t, err != nil, "a takeover in the copy gave %v", err)
}
