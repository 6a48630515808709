package vault

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/cold"
	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
)

// addAttempts bounds how often Add starts over because a running replica saved a snapshot at the wrong moment.
const addAttempts = 20

var (
	// ErrHasMore refuses to add a disk to a backup that goes further.
	ErrHasMore = errors.New("the backup has more than this disk")
	// ErrForked means that two logs of one lineage differ, as they do once old disks have been put back.
	ErrForked = errors.New("two different histories")
)

// Added describes what a backup holds after Add.
type Added struct {
	// Commit is the last entry that is known to be committed, and Last the last entry of all.
	Commit uint64
	Last   raftlog.Point
	// Bytes is what was sent.
	Bytes int64
}

// Add adds to a backup what it lacks of the data in dir, which is of the given lineage. A replica may be running from dir.
// withTail adds the entries that the disk doesn't know to be committed. Add reads all of the snapshot, and all of
// the backup that the result relies on, and replaces what is damaged. Nothing else may write to the backup meanwhile.
// The sources have the files that have left dir, so that the backup is whole by itself, but for the losses.
func (v *Vault) Add(ctx context.Context, l Lineage, fs vfs.FS, dir string, withTail bool, losses Losses, sources ...cold.Source) (added Added, err error) {
	if _, err := openAs(v.store, v.Owner, KindBackup); err != nil {
		return added, err
	}
	for range addAttempts {
		a := adder{ctx: ctx, vault: v, lineage: l, withTail: withTail, losses: losses, sources: sources, Added: Added{Bytes: added.Bytes}}
		err = a.add(fs, dir)
		if added = a.Added; a.logDone || !damaged(err) && !errors.Is(err, os.ErrNotExist) {
			break
		}
	}
	return added, err
}

type adder struct {
	ctx      context.Context
	vault    *Vault
	lineage  Lineage
	withTail bool
	losses   Losses
	sources  []cold.Source
	// serial is above every number that the lineage's objects have been written under, so it makes new names.
	serial  uint64
	logDone bool
	Added
}

func (a *adder) add(fs vfs.FS, dir string) (err error) {
	held, err := raftgroup.HoldSnapshot(fs, dir, a.sources...)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, held.Close()) }()
	if err := a.record(); err != nil {
		return err
	}
	// The log goes first, since a running replica soon overwrites it.
	err = raftgroup.ReadLog(fs, dir, held.Point, func(log *raftlog.Log, commit, end uint64) error {
		return a.addLog(log, held.Point, commit, end)
	})
	if err != nil {
		return err
	}
	a.logDone = true
	return a.addSnapshot(held)
}

// record writes a record of the lineage for each Add, whose serial numbers that Add's objects.
func (a *adder) record() error {
	records, err := list(a.vault, lineageShelf, join(a.lineage.ID), "", parseRecordName)
	if err != nil {
		return err
	}
	snapshots, err := a.vault.listSnapshots(a.lineage.ID)
	if err != nil {
		return err
	}
	for _, r := range records {
		a.serial = max(a.serial, r.serial)
	}
	for _, s := range snapshots {
		a.serial = max(a.serial, s.Upload)
	}
	a.serial++
	return a.vault.putLineage(a.lineage, a.serial)
}

func (a *adder) addLog(log *raftlog.Log, snapshot raftlog.Point, commit, end uint64) error {
	v, id := a.vault, a.lineage.ID
	head, err := v.Head(id)
	if err != nil {
		return err
	}
	if head.Shown > commit && (!a.withTail || head.Shown > end) {
		return fmt.Errorf("%w: it reaches log entry %d, and the disk %d", ErrHasMore, head.Shown, commit)
	}
	names, err := v.listLog(id, 0)
	if err != nil {
		return err
	}
	has, err := a.compare(log, names, snapshot.Index)
	if err != nil {
		return err
	}
	for has < commit {
		entries, err := log.Entries(has+1, commit+1, logObjectBytes)
		if err != nil {
			return err
		}
		last := has + uint64(len(entries))
		size, err := v.putEntries(logName{lineage: id, mark: mark{last, a.serial}, first: has + 1, last: last}.String(), entries)
		if err := errors.Join(err, a.ctx.Err()); err != nil {
			return err
		}
		has, a.Bytes = last, a.Bytes+int64(size)
	}
	a.Commit, a.Last = has, snapshot
	if has > snapshot.Index {
		term, _ := log.Term(has)
		a.Last = raftlog.Point{Term: term, Index: has}
	}
	if !a.withTail || end <= has {
		return nil
	}
	entries, err := log.Entries(has+1, end+1, 2*maxObject) // too long a tail fails, and is not cut short
	if err != nil {
		return err
	}
	size, err := v.putEntries(tailName{id, log.Last(), a.Last}.String(), entries)
	a.Last, a.Bytes = log.Last(), a.Bytes+int64(size)
	return err
}

// compare checks the backup's entries against the disk's, where both have them. It gives the
// index up to which the backup's intact objects continue the snapshot.
func (a *adder) compare(log *raftlog.Log, names []logName, snapshot uint64) (has uint64, err error) {
	var intact []logName
	for _, name := range names {
		if name.last <= log.Base().Index {
			continue
		}
		theirs, err := a.vault.getLog(name)
		if damaged(err) {
			continue
		} else if err := errors.Join(err, a.ctx.Err()); err != nil {
			return 0, err
		}
		for _, e := range theirs {
			if index := e.GetIndex(); index > log.Base().Index && index <= log.Last().Index {
				own, err := log.Entries(index, index+1, 0)
				if err != nil {
					return 0, err
				}
				if own[0].GetTerm() != e.GetTerm() || !bytes.Equal(own[0].Data, e.Data) {
					return 0, fmt.Errorf("%w: the disk and %s differ at log entry %d", ErrForked, a.vault, index)
				}
			}
		}
		intact = append(intact, name)
	}
	return reach(intact, snapshot), nil
}

func (a *adder) addSnapshot(held *raftgroup.HeldSnapshot) error {
	v := a.vault
	plan := uploadPlan{lineage: a.lineage.ID, number: a.serial, extentBytes: extentBytes, losses: a.losses}
	own, err := v.listSnapshots(plan.lineage)
	if plan.bases = own[:min(len(own), 1)]; err == nil && len(own) == 0 {
		plan.bases, err = v.foreignBases(a.lineage)
	}
	if err == nil {
		plan.avoid, err = a.damagedIn(plan.bases)
	}
	if err != nil {
		return err
	}
	u, err := v.newUpload(plan, held)
	for done := false; err == nil && !done; {
		if err = a.ctx.Err(); err == nil {
			done, err = u.step()
		}
	}
	if u != nil {
		a.Bytes += u.sent
	}
	return err
}

func (a *adder) damagedIn(bases []SnapshotName) (bad []string, err error) {
	for _, name := range bases {
		m, err := a.vault.getManifest(name)
		if damaged(err) {
			continue
		} else if err != nil {
			return nil, err
		}
		if bad, err = a.appendDamaged(bad, m.extents()); err != nil {
			return nil, err
		}
		for i := range m.Settled {
			files, err := a.vault.getSettled(&m.Settled[i])
			if err == nil {
				bad, err = a.appendDamaged(bad, extentsOf(files))
			}
			if err != nil && !damaged(err) {
				return nil, err
			}
		}
	}
	return bad, nil
}

func (a *adder) appendDamaged(bad []string, extents []extent) ([]string, error) {
	errs := make([]error, len(extents))
	a.vault.parallel(len(extents), func(i int) {
		if errs[i] = a.ctx.Err(); errs[i] == nil {
			_, errs[i] = a.vault.getExtent(extents[i])
		}
	})
	for i, err := range errs {
		if damaged(err) {
			bad = append(bad, extents[i].Name)
		} else if err != nil {
			return nil, err
		}
	}
	return bad, nil
}

// Trim deletes what a backup has of a lineage beyond its newest snapshot and the log after it.
// It keeps the files that other lineages share. Nothing else may write to the backup meanwhile.
func (v *Vault) Trim(lineage uint64) error {
	if _, err := openAs(v.store, v.Owner, KindBackup); err != nil {
		return err
	}
	own, err := v.listSnapshots(lineage)
	if err != nil || len(own) == 0 {
		return err
	}
	newest := slices.MaxFunc(own, func(a, b SnapshotName) int { return int(a.Upload) - int(b.Upload) })
	garbage, err := v.garbage(lineage, []SnapshotName{newest, own[0]}, newest.Upload, newest.Index)
	for _, name := range garbage {
		if err = v.remove(name); err != nil {
			break
		}
	}
	return err
}
