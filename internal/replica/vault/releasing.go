package vault

import (
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/ledger/archiving"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/cold"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// The log says which files both stores once had. A replica may come to that long afterwards, and by then have the last copy.
// So each replica reads a verified file from both stores itself, just before it deletes it. The leader's own verification counts as that.

// releaseRounds is for how many rounds such a reading holds.
const releaseRounds = 6

// releaser is the archivist's state for that.
type releaser struct {
	// released is what the next snapshot may delete.
	released atomic.Pointer[release]
	// read has the files that have been read back, until they have left or that is too long ago.
	read release
	// reading is the files that are being read. Its marks are of those that have been.
	reading *batch
	// idle is the listing and the state in which nothing was left to do, and readAt when to try again what has failed.
	idle struct {
		listing  *raftgroup.Listing
		verified uint64
	}
	readAt time.Duration
}

// release is some files' marks, and the time until which they may be deleted.
type release struct {
	marks map[uint64]bool
	until time.Duration
}

// Released gives the marks of the files that the replica may delete now. It doesn't block.
func (k *Keeper) Released() map[uint64]bool { return k.archivist.mayDelete() }

func (a *archivist) mayDelete() map[uint64]bool {
	if r := a.released.Load(); r != nil && a.Runtime.Now() < r.until {
		return r.marks
	}
	return nil
}

func (a *archivist) noteRead(marks []uint64) {
	a.read = release{map[uint64]bool{}, a.Runtime.Now() + releaseRounds*a.Options.Round}
	for _, mark := range marks {
		a.read.marks[mark] = true
	}
}

// withdraw forgets what has been read, since a store is in doubt.
func (a *archivist) withdraw() {
	a.released.Store(nil)
	a.read, a.reading = release{}, nil
}

// release takes a step towards deleting the verified files that the disk still has. It reports whether it has read from the stores.
func (a *archivist) release(v *View, pins *archiving.State) (busy bool) {
	listing, now := a.pins.Listing(), a.Runtime.Now()
	switch {
	case !v.shipping() || !a.passed() || !v.State.Whole() || pins.Whole != a.archive.vault.making || listing.Lineage != v.Lineage:
		a.withdraw()
		return false
	case a.reading != nil:
		a.readOn(v, listing.Lineage)
		return true
	case listing == a.idle.listing && pins.Sum == a.idle.verified:
		return false
	}
	verified, out := pins.VerifiedSet(), a.mayDelete()
	next, unread := release{map[uint64]bool{}, a.read.until}, []transfer.File(nil)
	waits := false
	for i := range listing.Files {
		f := &listing.Files[i]
		if f.Archived || !f.MayWait() {
			continue
		}
		switch mark := cold.Mark(listing.Lineage, f); {
		case !verified[mark]:
		case out[mark]:
			waits = true
		case a.read.marks[mark] && now < a.read.until:
			next.marks[mark] = true
		default:
			unread = append(unread, *f)
		}
	}
	switch {
	case waits: // for its snapshot
	case len(next.marks) > 0:
		a.released.Store(&next)
		a.pins.HurrySnapshot()
	case len(unread) == 0:
		a.idle.listing, a.idle.verified = listing, pins.Sum
	case now >= a.readAt:
		a.reading = &batch{left: extentWalk{files: unread}}
		return true
	}
	return false
}

// readOn reads the next extent. A file that a store doesn't give stays on the disk, from where the others can fetch it.
func (a *archivist) readOn(v *View, lineage uint64) {
	b := a.reading
	file, left := b.left.files[0], len(b.left.files)
	if err := a.verify(v, b); err != nil {
		if a.readAt <= a.Runtime.Now() {
			a.Log.Warn("a file that has left other disks stays on this one", "file", file.Name, "err", err)
		}
		b.left, b.inVault, a.readAt = extentWalk{files: b.left.files[1:]}, nil, a.Runtime.Now()+a.Options.Round
	} else if len(b.left.files) < left {
		b.marks = append(b.marks, cold.Mark(lineage, &file))
	}
	if b.left.ended() || len(b.marks) == batchFiles {
		a.reading = nil
		a.noteRead(b.marks)
	}
}
