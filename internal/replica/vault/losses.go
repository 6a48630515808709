package vault

import (
	"slices"
	"strings"

	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// A snapshot can list part of a cold file as lost, so that one extent which no copy has doesn't end every later snapshot and backup.
// Only the first snapshot after an operator's word may list a new loss. Later snapshots, restores and backups inherit it.
// Nothing is deleted for a loss, and uploads keep trying to read what is lost, so a copy that turns up makes the file whole again.

const (
	// wordShelf has an object for each time that an operator has given up what no copy has.
	wordShelf = "given-up/"
	// lostName follows a shard's prefix in the name of an extent that is lost. No object has it.
	lostName = "lost"
	// retriedLosses is about how many lost extents one upload tries to read again. Each try asks every copy in vain.
	retriedLosses = 16
)

func (e extent) lost() bool { return strings.TrimPrefix(e.Name, e.shard().prefix()) == lostName }

// partOf is the file.Content of a file with lost extents. So nothing that compares contents takes that file for a copy.
func partOf(content uint64) uint64 { return content ^ 2 }

// GiveUpLost records an operator's word that the next snapshot may go without the extents that no copy gives.
func (v *Vault) GiveUpLost() error {
	last, err := v.lastWord()
	if err == nil {
		_, err = v.putJSON(wordShelf+join(last+1), struct{}{})
	}
	return err
}

// lastWord numbers the operator's last word, or is 0.
func (v *Vault) lastWord() (last uint64, _ error) {
	words, err := list(v, wordShelf, "", "", func(name string) (serial uint64, ok bool) { ok = split(name, &serial); return serial, ok })
	return slices.Max(append(words, 0)), err
}

// hasLost reports whether f lists as lost any of what a replica must have to read some bytes of source. A replica has each of source's extents whole, or not at all.
func (f *file) hasLost(source *transfer.File, offset, size int64) bool {
	if !source.MayWait() || f.Content != partOf(contentOf(source)) {
		return false
	}
	unit := source.Extents.Bytes
	from, end, at := offset/unit*unit, (offset+size+unit-1)/unit*unit, int64(0)
	for _, e := range f.Extents {
		if e.lost() && at < end && at+e.Size > from {
			return true
		}
		at += e.Size
	}
	return false
}

// Losses is what one snapshot lists as lost. It has one caller at a time. The zero value lists nothing.
type Losses struct{ files *finder }

// Losses reads those of a lineage's newest snapshot, or if it has none yet, of the snapshot that its first will build on.
func (v *Vault) Losses(lineage uint64) (Losses, error) {
	names, err := v.listSnapshots(lineage)
	if err == nil && len(names) == 0 {
		var lineages []Lineage
		lineages, err = v.Lineages()
		if i := slices.IndexFunc(lineages, func(l Lineage) bool { return l.ID == lineage }); i >= 0 {
			names, err = v.foreignBases(lineages[i])
		}
	}
	if err != nil || len(names) == 0 {
		return Losses{}, err
	}
	return v.lossesIn(names[0])
}

func (v *Vault) lossesIn(name SnapshotName) (Losses, error) {
	m, err := v.getManifest(name)
	if err != nil || m.Lost == 0 {
		return Losses{}, err
	}
	return Losses{&finder{vault: v, manifest: m}}, nil
}

// Any reports whether anything is lost.
func (l Losses) Any() bool { return l.files != nil }

// Has reports whether some bytes of a file are lost. What can't be read lists nothing.
func (l Losses) Has(f *transfer.File, offset, size int64) bool {
	if l.files == nil {
		return false
	}
	listed, _ := l.files.find(f.Name)
	return listed.hasLost(f, offset, size)
}

// knownLosses keeps the Losses of the snapshot that the replicated state has as the vault's newest. It belongs to one job.
type knownLosses struct {
	Losses
	name SnapshotName
}

func (k *knownLosses) follow(s *site, v *View) error {
	if !v.shipping() || len(v.State.Snapshots) == 0 {
		*k = knownLosses{}
		return nil
	}
	name := snapshotName(v.Lineage, v.State.Snapshots[0])
	if name == k.name {
		return nil
	}
	vault, err := s.open()
	if err != nil {
		return err
	}
	losses, err := vault.lossesIn(name)
	if err == nil || damaged(err) { // which the curator reports
		*k, err = knownLosses{losses, name}, nil
	}
	return err
}
