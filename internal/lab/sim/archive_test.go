package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/archiving"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/copies"
	"meridian.example/meridian/internal/replica/raftgroup/takeover"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
	"meridian.example/meridian/internal/replica/status"
	"meridian.example/meridian/internal/replica/vault"
)

// tightBound is so low that every cold file leaves.
const tightBound = 256 << 10

// boundedWorld is a coldWorld whose far outpost has deleted files of both kinds at every replica.
func boundedWorld(t *testing.T, seed uint64) *aged {
	w := coldWorldWith(t, seed, 0, func(w *World) {
		w.AddVaults()
		w.BoundDisks(tightBound)
	})
	w.awaitLeft("keys/")
	w.awaitLeft("streams/")
	return w
}

func (w *aged) awaitLeft(kind string) {
	w.t.Helper()
	for _, m := range w.Outposts[Far] {
		w.Await(30*time.Second, kind+" to leave "+m.String(), func() bool {
			return slices.ContainsFunc(m.archived(), func(f transfer.File) bool { return strings.HasPrefix(f.Name, kind) })
		})
	}
}

func (w *aged) archivedBytes() (most int64) {
	for _, m := range w.Outposts[Far] {
		most = max(most, m.listing().Archived)
	}
	return most
}

// requireOldReads retries the oldest batches, and reads a statement through at a replica.
func (w *aged) requireOldReads(m *Machine) {
	w.t.Helper()
	for _, batch := range []int{0, 4} {
		c := w.attempt(one(w.oldRow(batch)))
		w.Require(c.lastErr == nil && c.Answers[0].Replayed, "an old retry got %+v, %v", c.Answers, c.lastErr)
	}
	var page ledger.Page
	for first := true; first || len(page.Next) > 0; first = false {
		cursor := page.Next
		w.Await(30*time.Second, "a page", func() bool {
			var err error
			page, err = w.ledgerOf(m).Statement(w.oldRow(0).From, ledger.Period{}, cursor, 100)
			w.Require(err == nil || errors.Is(err, disk.ErrCold), "a statement gave %v", err)
			return err == nil
		})
	}
}

func (w *aged) awaitArchiveAlarm(raised bool) {
	w.t.Helper()
	w.Await(time.Minute, "the alarm to change", func() bool { return w.Outposts[Far][0].archiveTroubled() == raised })
}

func TestColdFilesLeaveABoundedDiskAndAreStillRead(t *testing.T) {
	w := boundedWorld(t, 1)
	_, follower, _ := w.Roles(Far)
	w.requireOldReads(follower)
	for _, f := range follower.archived() {
		w.Require(len(follower.contents(dataDir+"/state-0/"+f.Name)) == 0, "%s is still on the disk", f.Name)
	}
	w.Require(w.coldStops == 0 && follower.standing().Lacking == 0, "replicas stopped %d times", w.coldStops)
	w.finishWhole()
}

func TestOnlyTheOldestFilesLeaveAndTheDiskKeepsItsBound(t *testing.T) {
	longtest.Slow(t)
	const bound = 3 << 20
	w := coldWorldWith(t, 2, 0, func(w *World) {
		w.AddVaults()
		w.BoundDisks(bound)
	})
	w.Require(w.archivedBytes() == 0, "%d bytes have left a disk that keeps %d", w.archivedBytes(), w.Leader(Far).listing().Kept)
	for range 6 {
		w.batches = append(w.batches, w.age(Far, 12)...)
	}
	w.awaitLeft("keys/")
	w.Sim.Run(5 * time.Second)
	for _, m := range w.Outposts[Far] {
		m.showDisk()
		tables := m.coldFiles("keys/0-0")
		w.Require(tables[0].Archived && !tables[len(tables)-1].Archived, "%v has %v", m, tables)
		w.Require(!m.Alarmed(status.AlarmArchive), "%v keeps %d bytes", m, m.listing().Kept)
	}
	w.finishWhole()
}

func TestNothingLeavesWhileAStoreIsDown(t *testing.T) {
	longtest.Slow(t)
	for name, spoil := range map[string]func(*aged, VaultFault){
		"archive": func(w *aged, f VaultFault) { w.SpoilArchive(Far, f) },
		"vault":   func(w *aged, f VaultFault) { w.SpoilVault(Far, f) },
		"the archive of one follower": func(w *aged, f VaultFault) {
			_, follower, _ := w.Roles(Far)
			follower.ArchiveFault = f
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := boundedWorld(t, 3)
			spoil(w, VaultUnreachable)
			w.awaitArchiveAlarm(true)
			w.Sim.Run(time.Second)
			before := w.archivedBytes()
			w.batches = append(w.batches, slices.Concat(w.age(Far, 12), w.age(Far, 8))...)
			w.Require(w.archivedBytes() == before, "%d more bytes have left", w.archivedBytes()-before)
			w.requireOldReads(w.Leader(Far))
			spoil(w, VaultWell)
			w.awaitArchiveAlarm(false)
			w.Await(30*time.Second, "more to leave", func() bool { return w.archivedBytes() > before })
			w.finishWhole()
		})
	}
}

// The runbook's cure for a long blackout: the outpost has no archive until its disks are full.
func TestABoundMakesRoomOnDisksThatABlackoutHasFilled(t *testing.T) {
	longtest.Slow(t)
	w := coldWorld(t, 8, true, 0)
	w.Blackout(Far, true)
	w.batches = append(w.batches, w.age(Far, 5)...)
	for _, m := range w.Outposts[Far] {
		m.diskFree = full
	}
	w.Sim.Run(time.Second)
	w.Require(w.tryOnce(w.Leader(Far)) != nil, "a payment got through")
	w.BoundDisks(tightBound)
	for _, m := range w.Outposts[Far] {
		m.Kill()
		m.Start()
		w.Await(10*time.Second, m.String()+" to vote", m.votes)
	}
	w.awaitLeft("keys/")
	w.awaitLeft("streams/")
	w.finishWhole()
}

// The pin is dropped, or the vault would never be pruned again.
func TestAFullArchiveKeepsFilesOnTheDisks(t *testing.T) {
	longtest.Slow(t)
	w := coldWorldWith(t, 3, 0, func(w *World) {
		w.AddVaults()
		w.BoundDisks(tightBound)
		w.Sim.After(ms, func() { w.SpoilArchive(Far, VaultFull) })
	})
	w.awaitArchiveAlarm(true)
	w.Await(5*time.Second, "no pin", func() (none bool) {
		archiving.Part.Read(w.ledgerOf(w.Leader(Far)), func(s *archiving.State) { none = len(s.Pinned) == 0 })
		return none
	})
	w.Require(w.archivedBytes() == 0, "%d bytes have left", w.archivedBytes())
	w.SpoilArchive(Far, VaultWell)
	w.awaitLeft("keys/")
	w.awaitArchiveAlarm(false)
	w.finishWhole()
}

func TestWithNeitherStoreAnOldRequestIsTurnedAwayAlone(t *testing.T) {
	longtest.Slow(t)
	w := boundedWorld(t, 4)
	w.SpoilArchive(Far, VaultUnmounted)
	w.SpoilVault(Far, VaultUnreachable)
	c := w.attempt(one(w.oldRow(0)))
	w.Require(errors.Is(c.lastErr, replica.ErrUnavailable), "an old retry got %+v, %v", c.Answers, c.lastErr)
	w.Wait(w.Pay(w.PoorAccount(Far), w.PoorAccount(Near), 1))
	w.Await(20*time.Second, "the alarm", func() bool { return w.Leader(Far).Alarmed(status.AlarmHistory) })
	w.SpoilArchive(Far, VaultWell)
	w.Await(20*time.Second, "the alarm to clear", func() bool { return !w.Leader(Far).Alarmed(status.AlarmHistory) })
	w.requireOldReads(w.Leader(Far))
	w.Require(w.coldStops == 0, "replicas stopped %d times", w.coldStops)
	w.finishWhole()
}

// Each store in turn is destroyed, so all that is read at the end has been through both mends.
func TestEachStoreIsMendedFromTheOther(t *testing.T) {
	longtest.Slow(t)
	w := boundedWorld(t, 5)
	for _, harm := range []func(){
		func() { w.Archives[Far].Damage(pick(w.Sim, w.Archives[Far].Objects("cold")...), w.rand) },
		func() {
			for _, name := range w.Vaults[Far].Objects("files") {
				w.Vaults[Far].Damage(name, w.rand)
			}
		},
		func() { w.NewArchive(Far) },
		func() {
			w.NewVault(Far)
			w.Vaults[Far].harmed = true
		},
	} {
		harm()
		w.AwaitStores(Far)
		w.AwaitVault(Far)
		w.awaitArchiveAlarm(false)
		w.requireNoFindings()
	}
	w.requireOldReads(w.Leader(Far))
	w.finishWhole()
}

func TestRebuiltReplicasInheritThePins(t *testing.T) {
	longtest.Slow(t)
	w := boundedWorld(t, 6)
	before := w.archivedBytes()
	for _, m := range w.Outposts[Far] {
		w.rebuild(m)
		w.Require(m.listing().Archived >= before, "%v has %d of %d bytes as archived", m, m.listing().Archived, before)
		w.Settle(Far)
	}
	w.requireOldReads(w.Leader(Far))
	w.finishWhole()
}

// The other building is lost with the vault, so the survivors have the old files only in the archive.
func TestATakeoverInheritsThePins(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	w := &aged{World: NewWorld(t, loop.NewSim(1), inBuildings(SmallNetwork(3, 1, func() time.Duration { return lightTime }), "aabb")), earlier: map[*Machine]int64{}}
	w.makeFilesCold(0)
	w.AddVaults()
	w.BoundDisks(tightBound)
	w.begin().Watch()
	for _, batches := range []int{15, 10, 8} {
		w.batches = append(w.batches, w.age(Far, batches)...)
	}
	w.awaitLeft("keys/")
	a, b := w.Outposts[Far][0].halves()
	each(b, (*Machine).CutPower)
	w.NewVault(Far)
	w.Vaults[Far].harmed = true
	w.Must(w.takeOver(takeover.Order{OnWord: true}, a...))
	w.Settle(Far)
	w.requireOldReads(w.Leader(Far))
	each(b, (*Machine).Start)
	w.Await(time.Minute, "the old pair to vote", func() bool { return w.isWhole(Far) })
	w.finishWhole()
}

func TestARestoreInheritsThePins(t *testing.T) {
	longtest.Slow(t)
	for name, c := range map[string]struct{ disk, vault bool }{"from the vault": {false, true}, "from a disk and the archive": {true, false}, "from a disk and both": {true, true}} {
		t.Run(name, func(t *testing.T) {
			w := boundedWorld(t, 7)
			w.batches = append(w.batches, w.age(Far, 10)...)
			w.AwaitVault(Far)
			last := w.Leader(Far)
			last.CutPower()
			from := seen{vault: c.vault}
			if kept := last.copyDisk(); c.disk {
				w.Must(kept.Rename(dataDir, backupDir))
				from.backups = []*vfs.MemFS{kept}
			}
			if w.destroy(Far); !c.vault {
				w.NewVault(Far)
				w.Vaults[Far].harmed = true
				archive := w.Archives[Far]
				w.NewArchive(Far)
				_, err := last.restoreFrom(from, ledger.Restore{})
				w.Require(errors.Is(err, disk.ErrCold), "with no store, the restore gave %v", err)
				w.Archives[Far] = archive
			}
			_, err := last.restoreFrom(from, ledger.Restore{})
			w.Must(err)
			w.Revive(Far)
			w.Require(last.listing().Archived > 0, "the restore has brought every file back")
			w.awaitServing(Far)
			w.Settle(Far)
			w.requireOldReads(w.Leader(Far))
			before := w.archivedBytes()
			w.batches = append(w.batches, slices.Concat(w.age(Far, 12), w.age(Far, 8))...)
			w.Await(30*time.Second, "more to leave", func() bool { return w.archivedBytes() > before })
			w.finishWhole()
		})
	}
}

// The backup then has the only copy of the old files, and its log still says that they may leave.
func TestABackupRestoresABoundedOutpostThatHasLostBothStores(t *testing.T) {
	longtest.Slow(t)
	w := boundedWorld(t, 9)
	m := w.Leader(Far)
	lineage := m.listing().Lineage
	m.Kill()
	backup, err := vault.Create(vault.Folder(vfs.NewMem(), backupDir), vault.OwnerOf(w.Net, Far), vault.KindBackup)
	w.Must(err)
	_, err = backup.Add(t.Context(), vault.Lineage{ID: lineage}, m.disk, dataDir, true, vault.Losses{}, w.archiveOf(Far).Read)
	w.Must(err)
	w.destroy(Far)
	w.NewVault(Far)
	w.NewArchive(Far)

	set := copies.Set{FS: m.disk, Home: Far, Scratch: "/scratch", LeavesCold: true, Archive: w.archiveOf(Far)}
	w.Must(set.AddVault(t.Context(), "monday", backup))
	choice, err := set.Choose(t.Context())
	w.Must(err)
	w.Must(set.Restore(choice, dataDir, m.Slot, w.Net.Outposts[Far].Listed(), ledger.Restore{Life: closing.NewLife(9)}))
	w.Revive(Far)
	w.Require(m.listing().Archived == 0, "%d bytes are left in stores that lack them", m.listing().Archived)
	w.awaitServing(Far)
	w.Settle(Far)
	w.requireOldReads(w.Leader(Far))
	w.awaitLeft("keys/")
	w.finishWhole()
}

// TestRandomBoundedDisks adds faults of both stores to those of cold files, while those leave the disks.
func TestRandomBoundedDisks(t *testing.T) {
	longtest.Slow(t)
	eachPeerSeed(t, func(t *testing.T, v Variant) {
		if uint32(v.Seed)-uint32(*firstSeed) >= uint32(max(*seeds/50, 1)) { // each takes about 15 s
			return
		}
		v.Cold, v.Bounded, v.Shops, v.Details = true, true, v.Seed%3 == 0, v.Seed%4 == 2
		RunStorm(t, v, func(s *Storm, m *Machine) []Fault {
			if s.beforeFinish = func() { s.spoilParts(nil) }; s.rand.IntN(2) == 0 {
				return s.ArchiveFaults(pick(s.Sim, s.Outposts[s.old[0].Requests[0].From.Home()]...))
			}
			return s.ColdFaults(m)
		})
	})
}
