package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/check"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/cold"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
	"meridian.example/meridian/internal/replica/status"
	"meridian.example/meridian/internal/replica/vault"
)

// BoundDisks gives each outpost an archive beside its vault, and a bound on its disks, which replicas use from their next start.
func (w *World) BoundDisks(bound int64) {
	for home := range entry.Outpost(len(w.Outposts)) {
		o := &w.Net.Outposts[home]
		o.Vault, o.Archive, o.Disk = "vault", "archive", bound
		w.Archives = append(w.Archives, w.newStore(home, vault.KindArchive))
	}
	w.Sim.After(150*ms, w.watchLeaving(map[*raftgroup.Listing]bool{}, map[leftFile]bool{}))
}

// NewArchive replaces an outpost's archive with an empty one.
func (w *World) NewArchive(home entry.Outpost) {
	w.Archives[home] = w.newStore(home, vault.KindArchive)
	w.Archives[home].harmed = true
}

// SpoilArchive is like SpoilVault.
func (w *World) SpoilArchive(home entry.Outpost, fault VaultFault) {
	for _, m := range w.Outposts[home] {
		m.ArchiveFault = fault
	}
}

// archiveOf is nil if the outpost's archive can't be opened.
func (w *World) archiveOf(home entry.Outpost) *vault.Archive {
	if w.Archives == nil {
		return nil
	}
	archive, err := vault.OpenArchive(w.Archives[home], vault.OwnerOf(w.Net, home))
	if err != nil {
		return nil
	}
	return &archive
}

type leftFile struct {
	home entry.Outpost
	mark uint64
}

// watchLeaving shows the checker each file as soon as any replica has deleted it.
func (w *World) watchLeaving(listings map[*raftgroup.Listing]bool, seen map[leftFile]bool) func() {
	return func() {
		for _, m := range w.Machines() {
			if m.process == nil || listings[m.listing()] {
				continue
			}
			listings[m.listing()] = true
			for _, f := range m.archived() {
				if left := (leftFile{m.Home, cold.Mark(0, &f)}); !seen[left] {
					seen[left] = true
					m.showLeft(f, false)
				}
			}
		}
		w.Sim.After(150*ms, w.watchLeaving(listings, seen))
	}
}

func (m *Machine) listing() *raftgroup.Listing { return m.Replica.Group().Listing() }

func (m *Machine) archived() []transfer.File {
	return slices.DeleteFunc(slices.Clone(m.listing().Files), func(f transfer.File) bool { return !f.Archived })
}

// copiesOf reads a file from the vault and the archive, as far as they give it.
func (m *Machine) copiesOf(f transfer.File, calm bool) (copies [2]check.StoredCopy) {
	w := m.w
	copies[0] = check.StoredCopy{Store: "the vault", Excused: !calm && w.Vaults[m.Home].harmed}
	copies[1] = check.StoredCopy{Store: "the archive", Excused: !calm && w.Archives[m.Home].harmed}
	for i, read := range []cold.Source{w.OpenVault(m.Home).Parts(m.listing().Lineage).Read, w.archiveOf(m.Home).Read} {
		for extent := range f.Extents.Sums {
			copies[i].Data = append(copies[i].Data, read(f.Extent(extent))...)
		}
	}
	return copies
}

func (m *Machine) showLeft(f transfer.File, calm bool) {
	m.w.Checker.SawLeft(m.String(), check.LeftFile{Name: f.Name, Size: f.Size, CRC: f.Sum}, m.copiesOf(f, calm))
}

// AwaitStores gives the scrubs the time to mend both stores of an outpost, and then shows the checker every file that has left.
func (w *World) AwaitStores(home entry.Outpost) {
	short := func(m *Machine) bool {
		return slices.ContainsFunc(m.archived(), func(f transfer.File) bool {
			copies := m.copiesOf(f, true)
			return slices.ContainsFunc(copies[:], func(c check.StoredCopy) bool { return int64(len(c.Data)) < f.Size && !c.Excused })
		})
	}
	for end := w.Sim.Now() + time.Minute; w.Sim.Now() < end && slices.ContainsFunc(w.Outposts[home], short); {
		w.Sim.Run(2 * time.Second)
	}
	for _, m := range w.Outposts[home] {
		for _, f := range m.archived() {
			m.showLeft(f, true)
		}
	}
}

// showDisk gives the checker what the machine really has of its snapshot's files and its cache.
func (m *Machine) showDisk() {
	var used, couldLeave int64
	sizeOf := func(path string) int64 {
		if info, err := m.disk.Stat(path); err == nil {
			return info.Size()
		}
		return 0
	}
	states, _ := m.disk.List(dataDir)
	for _, f := range m.listing().Files {
		for _, state := range states {
			size := sizeOf(dataDir + "/" + state + "/" + f.Name)
			if used += size; f.Cold {
				couldLeave += size
			}
		}
	}
	m.w.Checker.SawDisk(m.String(), m.w.Net.Outposts[m.Home].Disk, used+sizeOf(dataDir+"/cache"), couldLeave)
}

// archiveTroubled reports whether the alarm is about anything but a bound that is too low.
func (m *Machine) archiveTroubled() bool {
	return slices.ContainsFunc(m.Own().Alarms, func(a status.Alarm) bool {
		return a.Kind == status.AlarmArchive && !strings.Contains(a.Detail, "raise the bound")
	})
}

// ArchiveFaults lists what can befall the stores of the files that leave m's disk. A storm destroys bytes in only one store of each outpost.
func (s *Storm) ArchiveFaults(m *Machine) []Fault {
	home := m.Home
	fault := pick(s.Sim, VaultFull, VaultUnreachable, VaultUnmounted, VaultSwapped, VaultForgetful)
	job, wait := pick(s.Sim, "vault-archive", "archive-reads"), pick(s.Sim, 50*ms, time.Second, 5*time.Second)
	mend := Fault{"mend the archive", func() { s.SpoilArchive(home, VaultWell) }}
	faults := []Fault{
		mend, mend, mend,
		{fmt.Sprint("archive fault ", fault), func() { m.ArchiveFault = fault }},
		{fmt.Sprint("archive fault ", fault, " in the outpost"), func() { s.SpoilArchive(home, fault) }},
		{fmt.Sprint("its ", job, " loop waits up to ", wait), func() { s.slowLoops[m.loopName(job)] = wait }},
	}
	damage := func(v *Vault, shelf string) Fault {
		return Fault{"damage an object of " + shelf, func() {
			if names := v.Objects(shelf); len(names) > 0 {
				v.Damage(pick(s.Sim, names...), s.rand)
			}
		}}
	}
	if s.harmsArchives {
		return append(faults, damage(s.Archives[home], "cold"), damage(s.Archives[home], "cold"), Fault{"lose the archive", func() { s.NewArchive(home) }})
	}
	return append(append(faults, damage(s.Vaults[home], "files"), damage(s.Vaults[home], "files")), s.VaultFaults(m)...)
}
