package raftgroup

import (
	"fmt"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// extentChunks makes an extent 2 MiB, which is what a flipped bit costs. A snapshot has 4 MiB of sums for each TiB of its files.
const extentChunks = 8

// snapshots is a replica's part in saving, serving and fetching snapshots.
type snapshots struct {
	// snapshot is the newest that is on disk or on its way there.
	snapshot   raftlog.Point
	generation uint64
	// fetching says that a fetch is under way or about to be installed, and hotOnly that it leaves out the cold files.
	// renewing says that its purpose is only to be rid of a cold file that the others no longer have.
	fetching, hotOnly, renewing bool
	// coldFirst says that the last fetch found too few holders of the cold files.
	coldFirst     bool
	transferTasks int
	// terms outlines the log up to snapshot. termsStored says that the snapshot on disk has its outline.
	terms       Terms
	termsStored bool
	// leaderBase is where the leader's log began at its last offer, and fetched is the last snapshot that was too old for that.
	leaderBase, fetched uint64
	// failures counts the fetches that came to nothing.
	failures int
	// snapshotDamage is set when serving a snapshot has found its files damaged.
	snapshotDamage error

	// These belong to the files loop.
	files     []transfer.File // of the snapshot on disk
	source    *transfer.Source
	fetcher   *transfer.Fetcher
	scrubbers scrubbers
	mending   bool
	// replaced outlines what the snapshot that is being fetched must contain, and replacedEnd is where the log ended as the fetch began.
	replaced    Terms
	replacedEnd tip
}

// SaveSnapshot stores a snapshot whose files are synced already, and truncates
// the log. After done(nil), and not before, the machine may delete the files
// that only older snapshots list. It must leave snap unchanged until done.
func (g *Group) SaveSnapshot(snap Snapshot, done func(error)) {
	r := g.serving.Load()
	if r == nil || g.halted.Load() {
		done(ErrSuperseded)
		return
	}
	for _, file := range snap.Files {
		if !transfer.Valid(file) {
			done(fmt.Errorf("a snapshot can't list %q of %d bytes", file.Name, file.Size))
			return
		}
	}
	g.post(func() {
		if g.replica != r || snap.Index < r.snapshot.Index || snap.Index > r.dispatched.Index || snap.Index == 0 {
			done(ErrSuperseded)
			return
		}
		r.configurations = r.configurations[r.configurationAt(snap.Index):]
		s := &stored{point: raftlog.Point{Index: snap.Index}, state: snap.State, rest: snap.Rest, generation: r.generation, members: r.configurations[0].members}
		s.point.Term, _ = r.log.Term(snap.Index)
		r.snapshot, r.terms = s.point, r.terms.through(r.log, snap.Index).from(g.leastCommit(snap.Index))
		if r.termsStored = !r.tip().outdated; r.termsStored { // the lack of an outline marks old data until its tip is decided
			s.terms = r.terms
		}
		fetching := r.fetching
		g.filesLoop.Post(func() { done(r.save(s, &snap, fetching)) })
	})
}

// leastCommit is the lowest of an index and those that the peers have last shown to be committed.
func (g *Group) leastCommit(index uint64) uint64 {
	for slot := range network.Slotted(g.peers) {
		if g.isPeer(slot) && g.seats().All().Has(slot) {
			index = min(index, g.peers[slot].hello.commit.Index)
		}
	}
	return index
}

// save runs on the files loop. The Raft loop supplies fetching, because a fetch that has ended on
// this loop may still be waiting there to be installed.
func (r *replica) save(s *stored, snap *Snapshot, fetching bool) (err error) {
	if r.stopped.Load() {
		return ErrSuperseded
	}
	f := r.g.folder
	if s.files, err = transfer.Summarize(f.fs, f.state(s.generation), snap.Files, r.files, r.extentBytes(s)); err == nil && snap.Verify != nil {
		err = snap.Verify()
	}
	var leaving []transfer.File
	if err == nil {
		for i := range s.files { // or else a peer would ask this replica for the file before it can serve
			s.files[i].Cold = s.files[i].Cold || r.g.cold.lacks(f.state(s.generation), s.files[i].Name)
		}
		leaving = r.markArchived(s.files)
		if r.g.retains() {
			err = f.retainReplaced(f.state(s.generation), r.files, s.files)
			r.g.cold.hasRetained.Store(f.has(retainedName))
		}
	}
	if err == nil {
		err = f.writeSnapshot(s)
	}
	if err == nil {
		left := r.g.cold.Leave(leaving) // first, since the scrub goes by what is left
		r.noteFiles(s.files)
		r.publishSnapshot(s)
		index := s.point.Index
		r.post(func() { r.compact(index) })
		if left != nil { // the snapshot stands, and only a start can finish this
			r.report(fmt.Errorf("delete archived files: %w", left))
		}
		if !fetching {
			err = f.dropIncoming()
		}
	}
	if err != nil && !disk.NoRoom(err) {
		r.report(fmt.Errorf("save a snapshot: %w", err))
	}
	return err
}

// extentBytes is zero while a release that reads no Extents may still run in the group.
func (r *replica) extentBytes(s *stored) int64 {
	if c := &r.g.config; s.terms != nil && (c.SumsExtents == nil || c.SumsExtents()) {
		return extentChunks * c.Options.ChunkBytes
	}
	return 0
}

// compact keeps what the peers still lack, within bounds. Followers do so too,
// since one of them may be the next leader.
func (r *replica) compact(covered uint64) {
	g := r.g
	index := covered
	for slot := range network.Slotted(g.peers) {
		limit := g.config.Options.RetainBytes
		if (g.isUp(slot) || g.ticks < g.peers[slot].fetchingUntil) && !r.logPaused(slot) {
			limit = g.config.Options.CatchUpBytes
		}
		if g.isPeer(slot) && g.seats().All().Has(slot) {
			index = min(index, r.log.Retain(g.peers[slot].hello.commit.Index, covered, limit))
		}
	}
	if g.config.Shipped != nil {
		if shipped, wanted := g.config.Shipped(); wanted {
			index = min(index, r.log.Retain(shipped, covered, g.config.Options.RetainBytes))
		}
	}
	free := r.log.Compact(index)
	g.spareLoop.Post(func() {
		if err := free(); err != nil {
			r.report(fmt.Errorf("free the Raft log: %w", err))
		}
	})
}

func (r *replica) publishSnapshot(s *stored) {
	r.scrubbers.machine.Prune()
	r.g.publishListing(r.identity.lineage, s)
	r.source.Publish(s.point.Index, r.g.folder.path(snapshotName), r.g.folder.state(s.generation), s.files)
}
