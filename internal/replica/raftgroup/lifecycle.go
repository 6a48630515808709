package raftgroup

import (
	"errors"
	"fmt"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
)

// load opens the folder and checks it against the witness. No other replica may be open.
func (g *Group) load() (*replica, *Snapshot, error) {
	c := &g.config
	id, err := g.folder.readIdentity(c.Slot)
	if err != nil {
		return nil, nil, err
	}
	stored, err := g.folder.readSnapshot(g.folder.path(snapshotName))
	if err != nil {
		return nil, nil, err
	}
	log, err := raftlog.Open(raftlog.Config{
		FS: c.FS, Dir: g.folder.path(logName), Rand: c.Runtime, Now: c.Runtime.Now, Background: g.spareLoop,
		Failed: g.logFailed, SegmentBytes: c.Options.SegmentBytes, CacheBytes: c.Options.CacheBytes,
	})
	if err != nil {
		return nil, nil, err
	}
	r := newReplica(g, id, log, stored)
	saw, err := r.checkWitness()
	if recorded, _ := g.folder.readLogEnd(); err == nil && recorded.Lineage == id.lineage && recorded.ID == id.id {
		err = g.folder.checkLogEnd(recorded, log)
	}
	if err == nil {
		r.placements.kept, err = g.folder.readPlacements(id.lineage)
	}
	if err == nil {
		err = g.folder.tidy(stored.generation)
	}
	if err == nil {
		err = g.cold.start(id.lineage, g.folder.state(stored.generation), stored.files)
	}
	if err == nil {
		err = log.Continue(stored.point)
	}
	if err == nil && r.matchesWitness {
		saw.DiskState = r.diskState() // the disk may be a write or two ahead
		err = c.Witness.Record(saw)
	}
	if r.keepsEnd = g.hasPeers() || stored.members.seats().All().Count() > 1; err == nil && r.keepsEnd {
		r.endFile, err = g.folder.openLogEnd(logEnd{r.diskState(), log.Last().Term})
	}
	if err != nil {
		return nil, nil, errors.Join(err, log.Close())
	}
	r.resume()
	r.saw = saw
	g.held.Store(r)
	return r, stored.forMachine(), nil
}

// begin puts a loaded replica to work.
func (g *Group) begin(r *replica, snap *Snapshot) {
	g.replica, g.rejoin = r, nil
	g.takeover.open(r)
	r.resumeTrust()
	dir, index := g.folder.state(r.generation), r.snapshot.Index
	r.onMachine(func() error {
		g.serving.Store(r)
		if err := g.config.Machine.Open(dir, snap); err != nil {
			g.serving.Store(nil)
			return err
		}
		g.applied.Store(index)
		return nil
	}, nil)
	r.compact(r.log.Base().Index) // frees the log that an installed snapshot has replaced
	g.updateTrust()
	g.sendHellos()
	if r.node == nil && !r.justRestored() {
		r.replay()
	}
}

// closeReplica stops the replica, if there is one. Once no loop uses the folder any more, it runs
// the function then on the files loop.
func (g *Group) closeReplica(then func()) {
	if r := g.replica; r != nil {
		g.replica, g.stake = nil, r.stake()
		r.stop()
	}
	g.publish()
	g.config.ApplyLoop.Post(func() {
		if g.serving.Load() != nil {
			g.config.Machine.Close()
			g.serving.Store(nil)
		}
		g.logLoop.Post(func() {
			g.filesLoop.Post(func() {
				if r := g.held.Swap(nil); r != nil {
					r.closeFiles()
				}
				if !g.halted.Load() {
					then()
				}
			})
		})
	})
}

// reopen stops the replica, changes the folder, and starts a replica from it.
func (g *Group) reopen(change func() error) {
	g.closeReplica(func() {
		if err := change(); err != nil {
			g.post(func() { g.fail(err) })
			return
		}
		r, snap, err := g.load()
		g.post(func() {
			if err != nil {
				g.fail(err)
				return
			}
			g.begin(r, snap)
		})
	})
}

// fail mends or rejoins after damage, looks into a failed read, and halts after any other error. A failed sync in
// particular is never retried: the kernel may have dropped the pages.
func (g *Group) fail(err error) {
	if g.cold.closeAndFetch(err) || g.mender.closeAndMend(err) {
		return
	}
	if errors.Is(err, disk.ErrCorrupt) && g.hasPeers() {
		g.startRejoin(err)
		return
	}
	if UnreadableFile(err) != "" && g.hasPeers() {
		g.awaitReadable(err)
		return
	}
	err = g.explain(err)
	g.log.Error("replica halted", "error", err)
	g.halt()
	g.status.Store(&Status{Role: RoleWaiting, Leader: -1, Why: "halted: " + err.Error(), Members: g.Counted()})
	g.config.OnFatal(err)
}

// logFailed halts the group from any loop, even if its replica has been replaced since.
func (g *Group) logFailed(err error) {
	g.post(func() { g.fail(fmt.Errorf("write the Raft log: %w", err)) })
}

func (g *Group) explain(err error) error {
	if errors.Is(err, disk.ErrCorrupt) {
		return fmt.Errorf("%w; an outpost of one replica has no peer to rebuild from, so restore it from a backup", err)
	}
	return err
}

func (g *Group) halt() {
	g.halted.Store(true)
	if r := g.replica; r != nil {
		g.replica = nil
		r.stop()
	}
	for _, p := range g.proposals.close() {
		g.refuse(p, ErrNoMajority)
	}
	failReads(g.reads.close(), ErrNoMajority)
}
