package sim

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/copies"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
	"meridian.example/meridian/internal/replica/status"
	"meridian.example/meridian/internal/replica/vault"
)

// spoilStart flips a bit in every object of Far's vault that a file of a machine begins with.
func (w *World) spoilStart(m *Machine, f transfer.File) {
	w.t.Helper()
	start, v, found := raftgroup.ReadPart(m.disk, dataDir, transfer.Part{Name: f.Name, Size: min(f.Size, 256)}), w.Vaults[Far], false
	w.Require(len(start) > 0, "the disk lacks %s", f.Name)
	for _, name := range v.Objects("files") {
		if data, _ := v.Get(name); bytes.HasPrefix(data, start) {
			data[0] ^= 1
			w.Must(v.Put(name, data))
			found, v.harmed = true, true
		}
	}
	w.Require(found, "the vault lacks %s", f.Name)
}

// settledInVault is a coldWorld whose oldest files are in both of the vault's snapshots.
func settledInVault(t *testing.T) *aged {
	w := coldWorld(t, 7, true, 0)
	for first := w.farShipping().Upload.Number; w.farShipping().Upload.Number < first+3; {
		w.batches = append(w.batches, w.age(Far, 4)...)
	}
	w.AwaitVault(Far)
	return w
}

// payInTheDark makes a payment that only Far and its vault have, and gives the check that it has been kept.
func (w *World) payInTheDark() (requireKept func()) {
	w.Blackout(Far, true)
	b := w.fromFar(31)
	first := w.payUnchecked(Far, b)
	w.Require(w.storedInVault(), "the vault lacks the payment")
	return func() {
		w.Blackout(Far, false)
		w.awaitServing(Far)
		again := w.payUnchecked(Far, b)
		w.Require(again.Replayed && again.ID(Far) == first.ID(Far), "it was answered with %+v, and then with %+v", first, again)
	}
}

func TestARestoreTakesADamagedExtentFromAnyCopy(t *testing.T) {
	longtest.Slow(t)
	for name, backupHasIt := range map[string]bool{"the backup has it": true, "no copy has it": false} {
		t.Run(name, func(t *testing.T) {
			w := settledInVault(t)
			m := w.Leader(Far)
			backup, _, err := m.backUp(raftgroup.Export)
			w.Must(err)
			requireKept, old := w.payInTheDark(), m.coldFiles("keys/")[0]
			w.spoilStart(m, old)
			if !backupHasIt {
				w.Must(backup.Remove(backupDir + "/state-0/" + old.Name))
			}
			w.destroy(Far)
			choice, err := m.restoreFrom(seen{backups: []*vfs.MemFS{backup}, vault: true}, ledger.Restore{})
			w.Must(err)
			w.Require(choice.Name == "vault" && slices.Contains(choice.Lacking, old.Name) != backupHasIt, "it chose %s, which lacks %v", choice.Name, choice.Lacking)
			w.Revive(Far)
			requireKept()
			w.Require((m.standing().Lacking == 0) == backupHasIt, "the restored replica lacks %d bytes", m.standing().Lacking)
		})
	}
}

func TestALastDiskWithADamagedFileIsMendedFromTheVault(t *testing.T) {
	longtest.Slow(t)
	w := settledInVault(t)
	w.SpoilVault(Far, VaultFull)
	w.batches = append(w.batches, w.age(Far, 1)...)
	last := w.Leader(Far)
	old := last.coldFiles("streams/")[0]
	last.CutPower()
	kept, _, err := last.backUp(raftgroup.Salvage)
	w.Must(err)
	file, err := kept.OpenReadWrite(backupDir+"/state-0/"+old.Name, vfs.WriteCategoryUnspecified)
	w.Must(err)
	_, err = file.WriteAt([]byte("damage"), old.Size/2)
	w.Must(errors.Join(err, file.Close()))
	w.destroy(Far)
	choice, err := last.restoreFrom(seen{backups: []*vfs.MemFS{kept}, vault: true}, ledger.Restore{})
	w.Require(err == nil && choice.Name == "0", "it chose %+v: %v", choice.Copy, err)
	w.SpoilVault(Far, VaultWell)
	w.Revive(Far)
	w.awaitServing(Far)
	w.finishWhole()
}

func TestAGapInTheVaultsLogIsBridgedByAnOlderBackup(t *testing.T) {
	w := vaultWorld(t)
	v := w.Vaults[Far]
	w.Await(time.Minute, "a log that goes well beyond the snapshot", func() bool {
		head, err := w.OpenVault(Far).Head(0)
		return err == nil && head.Index > head.Snapshot+10 && head.Index < head.Snapshot+30
	})
	log := v.Objects("log")
	w.Sim.Run(300 * ms)
	backup, _, err := w.Leader(Far).backUp(raftgroup.Export)
	w.Must(err)
	requireKept := w.payInTheDark()
	w.destroy(Far)
	v.Damage(log[len(log)-1], w.rand)
	_, err = w.Outposts[Far][0].restoreFrom(seen{vault: true}, ledger.Restore{})
	w.Require(errors.As(err, new(*copies.Unreadable)), "with no backup, the restore gave %v", err)
	w.restoreFromVault(Far, backup)
	requireKept()
}

// blindOnce gives one of its listings as empty.
type blindOnce struct {
	vault.Store
	listings, blindAt int
}

func (s *blindOnce) List(prefix, after string, progress func()) ([]string, error) {
	if s.listings++; s.listings == s.blindAt {
		return nil, nil
	}
	return s.Store.List(prefix, after, progress)
}

func TestOneEmptyListingCostsARestoreNothing(t *testing.T) {
	w := vaultWorld(t)
	w.payInTheDark()
	want := w.inVault()
	for blindAt := 0; ; blindAt++ {
		store := &blindOnce{Store: w.Vaults[Far], blindAt: blindAt}
		v, err := vault.Open(store, vault.OwnerOf(w.Net, Far))
		w.Must(err)
		set := copies.Set{FS: vfs.NewMem(), Home: Far, Scratch: "/scratch", LeavesCold: true}
		var choice copies.Choice
		if err = set.AddVault(t.Context(), copies.VaultName, v); err == nil {
			set.AddGenesis("peers")
			choice, err = set.Choose(t.Context())
		}
		w.Require(errors.Is(err, vault.ErrMayPass) && blindAt > 0 || err == nil && choice.Last().Index == want, "with listing %d empty, it chose %+v of %d: %v", blindAt, choice.Committed, want, err)
		if blindAt > store.listings {
			return
		}
	}
}

// A restore forgets which files had left the disks.
func TestTheArchiveIsAskedForAFileThatIsNotKnownToBeThere(t *testing.T) {
	longtest.Slow(t)
	w := coldWorldWith(t, 7, 0, func(w *World) {
		w.AddVaults()
		w.BoundDisks(1 << 40)
	})
	for first := w.farShipping().Upload.Number; w.farShipping().Upload.Number < first+3; {
		w.batches = append(w.batches, w.age(Far, 4)...)
	}
	w.AwaitVault(Far)
	m := w.Leader(Far)
	old := m.coldFiles("keys/")[0]
	for i := range old.Extents.Sums {
		p, name := old.Extent(i), xxh3.HashString(old.Name)
		object := fmt.Sprintf("%s.simulated/cold/%02x/%016x-%016x-%016x", w.Net.Name(Far), name%256, name, p.Offset, p.Sum)
		w.Must(w.Archives[Far].Put(object, raftgroup.ReadPart(m.disk, dataDir, p)))
	}
	w.spoilStart(m, old)
	w.destroy(Far)
	w.restoreFromVault(Far)
	m = w.Outposts[Far][0]
	w.awaitServing(Far)
	w.Await(time.Minute, "the file to be fetched", func() bool { return m.standing().Lacking == 0 })
}

func TestWhatNoCopyHasIsListedAsLostOnAnOperatorsWord(t *testing.T) {
	longtest.Slow(t)
	for _, newVault := range []bool{false, true} {
		t.Run(fmt.Sprint("new vault ", newVault), func(t *testing.T) {
			w := settledInVault(t)
			m := w.Leader(Far)
			old := m.coldFiles("streams/")[0]
			w.spoilStart(m, old)
			w.destroy(Far)
			w.restoreFromVault(Far)
			w.awaitServing(Far)
			w.Await(2*time.Minute, "the damage to be found", func() bool { return strings.Contains(w.Leader(Far).vaultAlarm(), "damaged") })
			w.Sim.Run(10 * time.Second)
			w.Require(!w.storedInVault(), "the vault went on without the operator's word")

			if newVault {
				w.NewVault(Far)
				w.Vaults[Far].harmed = true
			}
			w.Must(w.OpenVault(Far).GiveUpLost())
			w.Await(time.Minute, "the alarms to clear", func() bool {
				leader := w.Leader(Far)
				return leader != nil && !leader.Alarmed(status.AlarmVault) && !leader.Alarmed(status.AlarmHistory)
			})
			first := w.Vaults[Far].Objects("snapshots")
			for slices.ContainsFunc(first, func(name string) bool {
				return w.Vaults[Far].has(name) && strings.Contains(name, fmt.Sprintf("/%016x-", w.farShipping().Lineage.ID))
			}) {
				w.batches = append(w.batches, w.age(Far, 4)...)
				w.Require(len(w.batches) < 150, "the vault is not pruned")
			}

			m = w.Leader(Far)
			lineage := m.listing().Lineage
			losses, err := w.OpenVault(Far).Losses(lineage)
			w.Must(err)
			backup, err := vault.Create(vault.Folder(vfs.NewMem(), backupDir), vault.OwnerOf(w.Net, Far), vault.KindBackup)
			w.Must(err)
			_, err = backup.Add(t.Context(), vault.Lineage{ID: lineage}, m.copyDisk(), dataDir, false, losses, w.OpenVault(Far).Parts(lineage).Read)
			w.Must(err)
			laid, err := backup.Verify(t.Context(), lineage)
			w.Require(err == nil && slices.Equal(laid.Lacking, []string{old.Name}), "the backup lacks %v: %v", laid.Lacking, err)
			w.Require(backup.Parts(lineage).Read(old.Extent(len(old.Extents.Sums)-1)) != nil, "the rest of the file is given up too")

			requireKept := w.payInTheDark()
			w.destroy(Far)
			w.restoreFromVault(Far)
			requireKept()
			w.Await(time.Minute, "the next lineage to inherit the loss", w.storedInVault)
			c := w.attempt(one(w.oldRow(9)))
			w.Require(c.lastErr == nil && c.Answers[0].Replayed, "an old retry that needs nothing lost got %+v, %v", c.Answers, c.lastErr)
		})
	}
}

func TestASilentArchiveFailsNoReadThatTheVaultCanServe(t *testing.T) {
	longtest.Slow(t)
	w := boundedWorld(t, 7)
	for _, m := range w.Outposts[Far] {
		m.Kill() // which empties its cache
		m.Start()
		m.process.Hold(m.loopName("archive-reads"))
	}
	w.awaitServing(Far)
	c := w.attempt(one(w.oldRow(0)))
	w.Require(c.lastErr == nil && c.Answers[0].Replayed, "an old retry got %+v, %v", c.Answers, c.lastErr)
}

// `backup compare` replays a copy in this way.
func TestKnownIssueACopyThatLacksPartOfAnOldFileCantBeReplayed(t *testing.T) {
	longtest.Slow(t)
	w := settledInVault(t)
	w.spoilStart(w.Leader(Far), w.Leader(Far).coldFiles("keys/")[0])
	fs := vfs.NewMem()
	_, err := vault.Reader{Vault: w.OpenVault(Far), Spares: new(vault.Spares), MayLack: true}.Lay(t.Context(), w.farShipping().Lineage.ID, fs, backupDir)
	w.Must(err)
	err = raftgroup.Replay(fs, backupDir, "/scratch", func(string, *raftgroup.Snapshot) error { return nil }, func(uint64, []byte) error { return nil })
	w.Require(err == nil || errors.Is(err, disk.ErrCold), "the replay gave %v", err)
	knowntest.ExpectFailure(t, err == nil, "the replay gave %v", err)
}
