package vault

import (
	"errors"
	"time"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/ledger/archiving"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/cold"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// The leader reads the archive through, again and again, as it does the vault. Damage seldom comes alone, so one bad extent puts the whole archive in
// doubt. It is then checked at full speed, and nothing leaves the disks until that has ended. A new archive begins in doubt, and so is filled in the same way.
//
// Each store is mended from the other by way of the replica's files: a read of an archived file asks one store and then the other.

// scrubCycle is the most that a pass takes at rest.
const scrubCycle = 5 * 24 * time.Hour

// archiveScrub is a pass over the archive.
type archiveScrub struct {
	// checks says that the pass began at the start, in the archive of this making and the state of this change, and is to end a doubt.
	checks  bool
	making  string
	changed uint64

	left  extentWalk
	count int
	dueAt time.Duration
	// unreadSince is when the replica first failed to give the next extent, and unmended names a file that it has been given up on.
	unreadSince *time.Duration
	unmended    string
}

// extentWalk is the extents of some files that are still to come.
type extentWalk struct {
	files  []transfer.File
	extent int
}

func (w *extentWalk) ended() bool         { return len(w.files) == 0 }
func (w *extentWalk) part() transfer.Part { return w.files[0].Extent(w.extent) }

// isLost reports whether the next extent is among some losses.
func (w *extentWalk) isLost(losses Losses) bool {
	p := w.part()
	return losses.Has(&w.files[0], p.Offset, p.Size)
}

func (w *extentWalk) advance() {
	if w.extent++; w.extent == len(w.files[0].Extents.Sums) {
		w.files, w.extent = w.files[1:], 0
	}
}

// begin takes the files that have left, those that will with the next snapshot, and the tables that may have left other replicas.
func (s *archiveScrub) begin(listing *raftgroup.Listing, pins *archiving.State) {
	*s = archiveScrub{dueAt: s.dueAt}
	verified, tables := pins.VerifiedSet(), readTables(pins.Tables)
	for i := range listing.Files {
		if f := &listing.Files[i]; f.Archived || f.MayWait() && verified[cold.Mark(listing.Lineage, f)] {
			s.left.files = append(s.left.files, *f)
			delete(tables, f.Name)
		}
	}
	s.left.files = append(s.left.files, tables.inOrder()...)
	for _, f := range s.left.files {
		s.count += len(f.Extents.Sums)
	}
}

// scrubIfDue reads one extent of an archive that is not in doubt. A new leader begins at an arbitrary file, so that frequent elections leave none unread.
func (a *archivist) scrubIfDue(listing *raftgroup.Listing, pins *archiving.State) (damage bool, _ error) {
	s, now := &a.scrub, a.Runtime.Now()
	if now < s.dueAt {
		return false, nil
	}
	if fresh := s.dueAt == 0; s.checks || s.left.ended() {
		if s.begin(listing, pins); fresh && !s.left.ended() {
			s.left.files = s.left.files[a.Runtime.Uint64()%uint64(len(s.left.files)):]
		}
	}
	if s.left.ended() {
		s.dueAt = now + a.Options.Round
		return false, nil
	}
	_, err := a.archive.get(s.left.part())
	if damaged(err) && s.left.isLost(a.losses.Losses) {
		err = nil
	}
	if damaged(err) {
		a.Log.Error("the archive is damaged; checking all of it", "err", err)
		return true, nil
	} else if err == nil {
		s.dueAt = now + min(a.Options.Round/10, scrubCycle/time.Duration(s.count))
		s.left.advance()
	}
	return false, err
}

// check secures one extent of an archive that is in doubt.
func (a *archivist) check(listing *raftgroup.Listing, pins *archiving.State) (_ *archiving.Command, pause time.Duration, _ error) {
	s, making, now := &a.scrub, a.archive.vault.making, a.Runtime.Now()
	if !s.checks || s.making != making || s.changed != pins.Changed {
		s.begin(listing, pins)
		if s.checks, s.making, s.changed = true, making, pins.Changed; s.count > 0 && a.concern.Load() == nil {
			a.worry("%s is new or damaged, so it is being checked and mended from the vault", a.calls)
		}
	}
	if s.left.ended() {
		if s.checks = false; s.unmended != "" {
			return nil, a.Options.Round / 5, nil
		}
		return &archiving.Command{Whole: making}, 0, nil
	}
	err := a.archive.secure(s.left.part(), a.readerOf(listing))
	_, unread := errors.AsType[unreadError](err)
	if unread && s.left.isLost(a.losses.Losses) {
		unread, err = false, nil
	}
	if unread {
		if s.unreadSince == nil {
			s.unreadSince = &now
		}
		if errors.Is(err, disk.ErrCold) && now < *s.unreadSince+a.Options.Round {
			return nil, soon, nil
		}
		s.unmended = s.left.part().Name // the rest can still be mended, and the next pass tries again
		a.worry("%s lacks part of %s, and the vault doesn't give it either", a.calls, s.unmended)
	} else if err != nil {
		return nil, 0, err
	}
	s.unreadSince = nil
	s.left.advance()
	return nil, a.breath(), nil
}

// breath is the pause between two extents at full speed. It keeps the work to about 100 MB/s, and leaves the disk to the Raft log in between.
func (a *archivist) breath() time.Duration { return a.Options.Round / 1000 }
