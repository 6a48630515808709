package vault

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"meridian.example/meridian/internal/ledger/archiving"
	"meridian.example/meridian/internal/ledger/shipping"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/cold"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// A bounded disk is shared out in sixteenths. The snapshot's files may take 10, and once they do, files leave until they take 9.
// The cache has 2 at most, and package replica shares out the rest.
const (
	leaveAbove, leaveTo, overAbove = 10, 9, 12
	// mostCached is enough for some thousand rows of statements. The cache's index then takes about 4 MB of memory.
	mostCached = 2 << 30
	// batchFiles bounds a pin, and so the files that a replica deletes at once. Each batch costs every replica a snapshot.
	batchFiles = 256
	// The newest files of each series leave after all others. Sixteen segments or volumes are read together, to make the next volume.
	lastToLeave = 16
)

// CacheBytes is the room for extents of archived files on a disk with a bound, which may be 0 for none.
func CacheBytes(bound int64) int64 { return min(cmp.Or(bound/8, mostCached), mostCached) }

// Crowded reports whether files are to leave a disk that keeps so many bytes of them.
func Crowded(kept, bound int64) bool { return bound > 0 && kept > bound/16*leaveAbove }

// Overfull reports whether the files that a replica keeps leave too little of a bound for the rest.
func Overfull(kept, bound int64) bool { return bound > 0 && kept > bound/16*overAbove }

// batch is the files of one pin.
type batch struct {
	marks []uint64
	left  extentWalk
	// inVault reads from the snapshot that was the vault's newest once the pin was committed, and from no other.
	inVault *Parts
}

// leave takes the next step towards deleting files: it pins some, reads an extent back from both stores, or commits that all have been.
func (a *archivist) leave(v *View, listing *raftgroup.Listing, pins *archiving.State) (_ *archiving.Command, pause time.Duration, err error) {
	idle, b := a.Options.Round/5, a.batch
	switch well := a.storesAreWell(v); {
	case len(pins.Pinned) > 0 && (!well || b == nil || !slices.Equal(b.marks, pins.Pinned)): // it may be an earlier leader's
		a.batch = nil
		return &archiving.Command{Unpin: true}, 0, nil
	case len(pins.Pinned) == 0:
		if a.batch = nil; !well || a.Runtime.Now() < a.retryAt {
			return nil, idle, nil
		}
		if a.batch, err = a.plan(v, listing, pins); a.batch == nil {
			if err == nil {
				a.stalled.Store(nil)
			}
			return nil, idle, err
		}
		return &archiving.Command{Pin: a.batch.marks, Tables: describeTables(a.batch.left.files)}, 0, nil
	case b.left.ended():
		if err := a.archive.vault.checkInPlace(); err != nil {
			return nil, 0, err
		}
		a.stalled.Store(nil)
		a.noteRead(b.marks)
		return &archiving.Command{Verify: true}, 0, nil
	}
	return nil, a.breath(), a.verify(v, b)
}

// storesAreWell reports whether the vault is whole, and every replica that is heard can use both stores.
func (a *archivist) storesAreWell(v *View) bool {
	return v.State.Whole() && a.Replica.Reports().Where(func(r Report) bool { return r.Trouble != "" || r.Archive != "" }) == 0
}

// giveUpBatch has the pin dropped, and raises the alarm until a later batch gets through. Damage to the vault need not wait for its read-back.
func (a *archivist) giveUpBatch(v *View, why error) {
	if a.stalled.Swap(new(why.Error())) == nil {
		a.Log.Warn("files can't leave the disks", "err", why)
	}
	a.batch, a.retryAt = nil, a.Runtime.Now()+a.Options.Round
	if bad, ok := errors.AsType[badExtentError](why); ok {
		a.Replica.Commit(*damageReport(&v.State, &shipping.Damage{What: why.Error(), Extents: []string{bad.name}}), func(error) {}) // or else the next batch does
	}
}

// newest opens the vault's newest snapshot.
func (a *archivist) newest(v *View) (*Parts, error) {
	vault, err := a.open()
	if err != nil {
		return nil, err
	}
	m, err := vault.getManifest(snapshotName(v.Lineage, v.State.Snapshots[0]))
	return &Parts{vault: vault, files: &finder{vault: vault, manifest: m}}, err
}

// verify reads the batch's next extent back from the vault, and then from the archive, which it first gives the extent.
func (a *archivist) verify(v *View, b *batch) (err error) {
	if b.inVault == nil {
		if b.inVault, err = a.newest(v); err != nil {
			return err
		}
	}
	p := b.left.part()
	data, err := b.inVault.readListed(p)
	if data == nil {
		return cmp.Or(err, fmt.Errorf("%s doesn't give %s back, so that file stays on the disks", b.inVault.vault, p.Name))
	}
	if err = a.archive.secure(p, func(transfer.Part) ([]byte, error) { return data, nil }); err == nil {
		b.left.advance()
	}
	return err
}

// plan picks the oldest files that the vault has, if the disk has too many. Otherwise it gives nil.
func (a *archivist) plan(v *View, listing *raftgroup.Listing, pins *archiving.State) (*batch, error) {
	kept := listing.Kept + a.pins.Indexed()
	if !Crowded(kept, a.Archive.Disk) {
		return nil, nil
	}
	verified, owed := pins.VerifiedSet(), a.pins.Owed()
	candidates := slices.DeleteFunc(oldestFirst(listing.Files), func(f transfer.File) bool {
		leaves := !f.Archived && verified[cold.Mark(listing.Lineage, &f)]
		if leaves {
			kept -= f.Size
		}
		return f.Archived || leaves || owed(f.Name)
	})
	if !Crowded(kept, a.Archive.Disk) || len(candidates) == 0 {
		return nil, nil
	}
	inVault, err := a.newest(v)
	b := new(batch)
	for _, f := range candidates[:min(len(candidates), batchFiles)] {
		if err != nil || kept <= a.Archive.Disk/16*leaveTo {
			break
		}
		var listed file
		if listed, err = inVault.files.find(f.Name); listed.Content == contentOf(&f) {
			b.marks, b.left.files, kept = append(b.marks, cold.Mark(listing.Lineage, &f)), append(b.left.files, f), kept-f.Size
		}
	}
	if err != nil || len(b.marks) == 0 {
		return nil, err
	}
	return b, nil
}

// oldestFirst orders the cold files. A file has no date, but its name ends with its number in a series, such as one stream's segments.
// So its age is taken to be its place among the files of that series.
func oldestFirst(files []transfer.File) []transfer.File {
	series := map[string][]transfer.File{}
	for _, f := range files {
		name := f.Name[:strings.LastIndexAny(f.Name, "-/")+1]
		series[name] = append(series[name], f)
	}
	place := map[string]float64{}
	for _, files := range series {
		slices.SortFunc(files, func(a, b transfer.File) int { return cmp.Compare(a.Name, b.Name) })
		for i, f := range files {
			if place[f.Name] = float64(i+1) / float64(len(files)); i >= len(files)-lastToLeave {
				place[f.Name]++
			}
		}
	}
	ordered := slices.DeleteFunc(slices.Clone(files), func(f transfer.File) bool { return !f.MayWait() })
	slices.SortFunc(ordered, func(a, b transfer.File) int {
		return cmp.Or(cmp.Compare(place[a.Name], place[b.Name]), cmp.Compare(a.Name, b.Name))
	})
	return ordered
}
