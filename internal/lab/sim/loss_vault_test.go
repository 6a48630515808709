package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/lab/check"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/copies"
	"meridian.example/meridian/internal/replica/raftgroup"
)

// eachTenthSeed keeps the runs with vaults, which are slow, to a tenth of the others.
func eachTenthSeed(t *testing.T, run func(*testing.T, Variant)) {
	EachSeed(t, func(t *testing.T, v Variant) {
		if v.Seed-*firstSeed < max(*seeds/10, 1) && (v.Speed != 1 || v.Seed-*firstSeed < 2) {
			run(t, v)
		}
	})
}

// addHealthyVaults has replicas keep more log than they write between two shipments, as they do in production.
// Otherwise a vault's log has gaps until the next snapshot, and a restore is right to refuse it.
func (w *World) addHealthyVaults() {
	w.AddVaults()
	w.Options.Group.RetainBytes = 4 << 20
}

// TestRandomRestoresFromVaults destroys whole outposts under load, in and out of blackouts, and restores them
// from healthy vaults alone. Every answer that is a second old must stand: its id, its key or its refusal.
func TestRandomRestoresFromVaults(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	eachTenthSeed(t, func(t *testing.T, v Variant) {
		s, stop := beginLosses(t, v, (*World).addHealthyVaults)
		s.vaultsAlone = true
		var sample func()
		sample = func() {
			now := s.tick()
			s.Sim.After(time.Second, func() { s.aSecondAgo = now })
			s.Sim.After(10*ms, sample)
		}
		sample()
		for range 6 {
			m := pick(s.Sim, s.Machines()...)
			if leader := s.Leader(m.Home); leader != nil && s.rand.IntN(2) == 0 { // a new shipper takes over
				s.strike(leader, []Fault{{"restart", func() { leader.Kill(); leader.Start() }}})
				s.Sim.Run(3 * time.Second)
			}
			s.strike(m, s.linkFaults(m))
			s.Sim.Run(s.upTo(3 * time.Second))
			s.strike(m, s.losses(m))
			if s.rand.IntN(3) > 0 { // or else the next loss is likely to overlap this one
				s.strike(m, []Fault{{"heal all until the recoveries end", s.recover}})
			}
		}
		stop()
		t.Logf("%+v", s.judge())
	})
}

// TestRandomRestoresFromEveryCopy is TestRandomRestores with vaults, which have faults too. Each restore sees the vault,
// any disk that is left and two backups, and must keep all that any of them has.
func TestRandomRestoresFromEveryCopy(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	eachTenthSeed(t, func(t *testing.T, v Variant) {
		t.Logf("%+v", runLosses(t, v, (*Storm).VaultFaults, (*World).AddVaults))
	})
}

// restoreFromEveryCopy plays an operator who discards whatever a refusal names.
func (s *lossStorm) restoreFromEveryCopy(first *Machine, r ledger.Restore) {
	home, site := first.Home, s.sites[first.Home]
	lost, all := site.lost, seen{vault: true}
	var given []*backup
	if lost.disk != nil {
		given = append(given, lost.disk)
	}
	for range min(len(site.backups), 2) {
		given = append(given, pick(s.Sim, site.backups...))
	}
	if s.vaultsAlone {
		given = nil
	}
	for _, b := range given {
		all.backups = append(all.backups, b.disk)
	}
	// A refusal excuses the loss of what the copies had, since the operator gives some of them up.
	described, whole := check.Backup{Salvaged: !s.vaultsAlone && lost.disk != nil}, true
	for {
		choice, err := first.restoreFrom(all, r)
		gap := false
		if conflict, ok := errors.AsType[*copies.Conflict](err); ok {
			all.discard, whole = append(all.discard, conflict.Sides[0]...), false
		} else if unreadable, ok := errors.AsType[*copies.Unreadable](err); ok {
			all.discard, gap = append(all.discard, unreadable.Name), strings.HasSuffix(unreadable.Name, copies.GapSuffix)
		} else {
			s.Must(err)
			if *narrate {
				fmt.Printf("at=%v RESTORE %v from %s, without %v\n", s.Sim.Now(), first, choice.Name, all.discard)
			}
			break
		}
		// An outpost's very first snapshot may be on its way for as long as any command.
		founding := len(s.Vaults[home].Objects("snapshots")) == 0 && (!lost.open || lost.ended-lost.began < time.Second)
		s.Require(!s.vaultsAlone || founding || s.logsHaveGaps && gap, "a healthy vault is refused: %v", err)
	}
	for _, b := range given {
		if whole && lost.open {
			described.Count = max(described.Count, lost.shared(home, b.has))
		}
		if whole && b == lost.disk && lost.open {
			described.Count = max(described.Count, b.Count)
		}
		if whole && b.Of == lost.life {
			described.Of = b.Of
		}
	}
	s.users.evidence.Life(home).RestoredFrom(described)
}

func vaultedWorld(t *testing.T) *World {
	t.Parallel()
	w := NewWorld(t, loop.NewSim(1), SmallNetwork(3, 3, func() time.Duration { return lightTime }))
	w.AddVaults()
	w.Heal()
	w.payEverywhere()
	w.Converge()
	w.opened = nil
	return w
}

func TestAStaleDiskLosesNothingThatAnotherCopyHas(t *testing.T) {
	longtest.Slow(t)
	for _, other := range []string{"a backup", "the vault"} {
		t.Run(other, func(t *testing.T) {
			w := vaultedWorld(t)
			w.Blackout(Far, true)
			_, _, survivor := w.Roles(Far)
			survivor.Isolate(true)
			b := w.fromFar(31)
			first := w.payUnchecked(Far, b)
			all := seen{backups: []*vfs.MemFS{nil, w.backUp(Far)}}
			if other == "the vault" {
				w.Sim.Run(time.Second)
				all = seen{backups: []*vfs.MemFS{nil}, vault: true}
			}
			all.backups[0] = w.salvageLastDisk(survivor)
			w.destroy(Far)
			_, err := w.Outposts[Far][0].restoreFrom(all, ledger.Restore{})
			w.Must(err)
			w.Revive(Far)
			w.Blackout(Far, false)
			w.awaitServing(Far)
			again := w.payUnchecked(Far, b)
			w.Require(again.Replayed && again.ID(Far) == first.ID(Far), "it was answered with %+v, and then with %+v", first, again)
			w.requireOneLedger()
		})
	}
}

// The last disk doesn't know that its newest entries are committed, and the vault does. They keep their ids, and only the rest is made again.
func TestALastDisksTailFollowsItsVault(t *testing.T) {
	w := vaultedWorld(t)
	w.Blackout(Far, true)
	leader, _, _ := w.Roles(Far)
	shipped, unshipped := w.fromFar(31), w.fromFar(32)
	first := w.payUnchecked(Far, shipped)
	w.Sim.Run(time.Second)
	w.SpoilVault(Far, VaultUnreachable)
	second := w.payUnchecked(Far, unshipped)
	last := w.salvageLastDisk(leader)
	w.destroy(Far)
	w.SpoilVault(Far, VaultWell)
	w.restoreFromVault(Far, last)
	w.Blackout(Far, false)
	w.awaitServing(Far)
	a, b := w.payUnchecked(Far, shipped), w.payUnchecked(Far, unshipped)
	w.Require(a.Replayed && a.ID(Far) == first.ID(Far) && b.Replayed && b.Number == second.Number, "%+v and %+v now get %+v and %+v", first, second, a, b)
	w.requireOneLedger()
}

// The old disks go on while the vault is away, until they have a snapshot beyond its end. No entry of the two logs can then be compared.
func TestARestoreRefusesOldDisksThatHaveOvertakenTheirVault(t *testing.T) {
	longtest.Slow(t)
	for _, putBack := range []bool{true, false} {
		t.Run(fmt.Sprint("put back: ", putBack), func(t *testing.T) {
			w := vaultedWorld(t)
			w.Blackout(Far, true)
			var old []*vfs.MemFS
			for _, m := range w.Outposts[Far] {
				old = append(old, m.copyDisk())
			}
			w.Sim.Run(300 * ms)
			w.payUnchecked(Far, w.fromFar(31))
			w.Sim.Run(time.Second)
			for i, m := range w.Outposts[Far] {
				if m.CutPower(); putBack {
					m.disk = old[i]
				}
			}
			w.startFarWithoutVault()
			w.Sim.Run(15 * time.Second)
			w.payUnchecked(Far, w.fromFar(32))
			last := w.salvageLastDisk(w.Leader(Far))
			w.destroy(Far)
			choice, err := w.Outposts[Far][0].restoreFrom(seen{backups: []*vfs.MemFS{last}, vault: true}, ledger.Restore{})
			w.Require(errors.As(err, new(*copies.Conflict)) == putBack && (putBack || choice.Name == "0"), "it takes %v, with %v", choice.Copy, err)
		})
	}
}

func TestAGapInAVaultStopsARestoreUntilItIsDiscardedOrFilled(t *testing.T) {
	w := vaultedWorld(t)
	w.Blackout(Far, true)
	b := w.fromFar(31)
	first := w.payUnchecked(Far, b)
	w.Sim.Run(time.Second)
	w.Await(time.Minute, "a log that goes well beyond the snapshot", func() bool {
		head, err := w.OpenVault(Far).Head(0)
		return err == nil && head.Index > head.Snapshot+40 && head.Index < head.Snapshot+50
	})
	backup, _, err := w.Leader(Far).backUp(raftgroup.Salvage)
	w.Must(err)
	w.destroy(Far)
	v, m := w.Vaults[Far], w.Outposts[Far][0]
	log := v.Objects("log")
	for _, name := range log[:len(log)-1] {
		v.Damage(name, w.rand)
	}
	_, err = m.restoreFrom(seen{vault: true}, ledger.Restore{})
	gap, _ := errors.AsType[*copies.Unreadable](err)
	w.Require(gap != nil && gap.Name == "vault"+copies.GapSuffix, "the restore gives %v", err)
	_, err = m.restoreFrom(seen{vault: true, discard: []string{gap.Name}}, ledger.Restore{})
	w.Must(err)
	m.Wipe()
	w.restoreFromVault(Far, backup)
	w.Blackout(Far, false)
	w.awaitServing(Far)
	again := w.payUnchecked(Far, b)
	w.Require(again.Replayed && again.ID(Far) == first.ID(Far), "it was answered with %+v, and then with %+v", first, again)
}

func (w *World) awaitServing(homes ...entry.Outpost) {
	for _, home := range homes {
		w.Await(2*time.Minute, "the outpost to serve", func() bool { return w.Leader(home) != nil && w.inspect(w.Leader(home)).Serves() })
	}
}
