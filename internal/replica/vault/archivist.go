package vault

import (
	"cmp"
	"fmt"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/ledger/archiving"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// Archiving is what a Keeper needs to let files leave a bounded disk. Store is nil if the outpost has no archive.
type Archiving struct {
	Store Store
	// Disk is the bound in bytes, or 0 if no more files are to leave.
	Disk    int64
	Replica ArchivingReplica
}

// ArchivingReplica is what the archivist needs of its replica, beyond Replica. No method waits for long.
type ArchivingReplica interface {
	// Pins gives the replicated state, unless the ledger is closed or its format has none.
	Pins() (_ archiving.State, ok bool)
	CommitPins(c archiving.Command, done func(error))
	Listing() *raftgroup.Listing
	// HurrySnapshot has the replica cut one soon. Files leave only with a snapshot, which a full disk can't wait for.
	HurrySnapshot()
	// Indexed is the size of the index of references, which is in no Listing and never leaves.
	Indexed() int64
	// Owed gives the test of whether a link has yet to deliver some of a file. That stays on the disks, since a link must not depend on a store.
	Owed() func(name string) bool
}

const archivistName = "archive"

// archivist looks after the archive (R28). At the leader it has files leave, a batch at a time (leaving.go), and reads the archive
// through (archive_scrub.go). At every replica it looks now and then whether the archive is there, since any may have to read from it,
// and it releases the replica's own copies (releasing.go).
type archivist struct {
	*job
	pins  ArchivingReplica
	calls *watchedStore
	// reads has a loop of its own, so that a caller's read never waits behind a batch.
	reads loop.Loop
	// concern is what the leader has found wrong with the archive, and stalled why its last batch has failed.
	concern, stalled atomic.Pointer[string]

	archive  Archive
	lookedAt time.Duration
	batch    *batch
	// retryAt is when to try again after a batch has failed.
	retryAt time.Duration
	scrub   archiveScrub
	releaser
	losses knownLosses
}

func newArchivist(s *site) *archivist {
	a := &archivist{pins: s.Archive.Replica, calls: &watchedStore{Store: s.Archive.Store, now: s.Runtime.Now}, reads: s.Runtime.NewLoop("archive-reads")}
	a.job = s.newJob(archivistName, a.step)
	return a
}

// ReadArchive calls done with an extent of an archived file, or with nil.
func (k *Keeper) ReadArchive(p transfer.Part, done func([]byte)) {
	a := k.archivist
	a.reads.Post(func() { done(k.archiveIn(a.calls).Read(p)) })
}

// archiveIn doesn't look at the marker, since whatever is read has a sum.
func (s *site) archiveIn(store Store) Archive {
	return Archive{&Vault{store: store, Owner: s.Owner, root: s.Owner.root()}}
}

func (a *archivist) step() {
	v, now := a.Replica.View(), a.Runtime.Now()
	pins, known := a.pins.Pins()
	leads := known && v.Leading && !v.Recovering && a.passed() && v.shipping()
	if !leads {
		a.batch, a.retryAt, a.scrub = nil, 0, archiveScrub{}
		a.concern.Store(nil)
		a.stalled.Store(nil)
	}
	var err error
	if a.archive.vault == nil || now >= a.lookedAt+a.Options.Round/5 {
		a.archive, err = OpenArchive(a.calls, a.Owner)
		a.lookedAt = now
	}
	var command *archiving.Command
	pause := a.Options.Round / 5
	switch {
	case err != nil:
	case known && a.release(&v, &pins):
		pause = a.breath()
	case leads:
		command, pause, err = a.lead(&v, &pins)
	case pins.Whole != "" && pins.Whole != a.archive.vault.making:
		err = fmt.Errorf("%s is not the archive that the leader uses; every replica must reach the same", a.calls)
	}
	if err != nil {
		a.archive, a.batch = Archive{}, nil
		a.withdraw()
		if !leads || len(pins.Pinned) == 0 {
			a.fail(err)
			return
		}
		a.note(err)
		command = &archiving.Command{Unpin: true} // or else the vault would grow for as long as the archive is down
	} else {
		a.mended()
	}
	if command == nil {
		a.rest(pause)
		return
	}
	command.After = pins.Changed
	a.pins.CommitPins(*command, a.then(func() { a.rest(0) }))
}

// lead does a little of what is due. It gives a command to commit, or else the pause until its next turn.
func (a *archivist) lead(v *View, pins *archiving.State) (_ *archiving.Command, pause time.Duration, err error) {
	listing := a.pins.Listing()
	_ = a.losses.follow(a.site, v) // the vault's trouble is not the archive's, and the last losses that were read still hold
	switch {
	case listing.Lineage != v.Lineage:
		return nil, retryEvery, nil
	case pins.Whole != a.archive.vault.making && pins.Whole != "":
		return &archiving.Command{Doubt: true}, 0, nil
	case pins.Whole == "":
		a.batch = nil
		return a.check(listing, pins)
	}
	a.concern.Store(nil)
	// The scrub keeps its pace beside the batches.
	if damage, err := a.scrubIfDue(listing, pins); err != nil {
		return nil, 0, err
	} else if damage {
		return &archiving.Command{Doubt: true}, 0, nil
	}
	command, pause, err := a.leave(v, listing, pins)
	if err != nil {
		a.giveUpBatch(v, err)
	}
	return command, min(pause, max(a.scrub.dueAt-a.Runtime.Now(), 0)), nil
}

func (a *archivist) worry(format string, args ...any) {
	a.concern.Store(new(fmt.Sprintf(format, args...)))
}

// report says why this replica can't use the archive, or else what the leader is doing about damage.
func (a *archivist) report(now time.Duration) string {
	if waited, _ := a.calls.longestWaits(); waited > hungAfter {
		return fmt.Sprintf("%s has not answered for %v", a.calls, waited.Round(time.Second))
	}
	if t, failing := a.troubles.Load(a.name); failing && now >= t.(trouble).since+lasting {
		return t.(trouble).text
	}
	return textOf(&a.concern)
}

func textOf(p *atomic.Pointer[string]) string { return *cmp.Or(p.Load(), new("")) }
