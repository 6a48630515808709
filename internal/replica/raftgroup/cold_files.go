package raftgroup

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/raftgroup/cold"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// A replica installs a snapshot without its cold files if enough others hold them (holders.go), and package cold fills them in.
// It then has the effect of every committed command, so it may vote (R28).
//
// The machine should need no cold byte to apply a command. If it does, it can't go on from the middle of that command. So the
// replica closes, fetches those bytes, and starts again from its snapshot, as it does for damage.
//
// A cold file never changes, but the others may delete it, as when they merge key tables. A replica that still lacks it then installs
// a snapshot of theirs, with no change to its log or its Raft id.

const (
	// A command that has missed one extent is likely to need the rest of that segment, and each miss costs a restart.
	extentsAroundAMiss, missPatience = 63, 30 * time.Second
	// An upload to the vault reads up to three extents of an archived file at once, and other reads go on beside it.
	leastCachedExtents = 8
	// firstStorePatience leaves a request the time to get its bytes from the vault, if the archive is silent.
	firstStorePatience = 1500 * time.Millisecond
	// missPause is the time between restarts while no other copy answers.
	missPause = time.Second
	// fillAfter is how long a replica that doesn't serve yet puts off what no read has asked for.
	fillAfter = 10 * time.Second
	// A peer that says that it has no such file may only be behind, so it is believed after goneAfter.
	// A replica that can't even stay open for a fetch gives up its id after strandedAfter.
	goneAfter, strandedAfter = 2 * time.Second, 20 * time.Second
)

// coldFiles belongs to the files loop, unless a field says otherwise. It outlives the replicas, since a closed one may wait for it.
type coldFiles struct {
	g *Group
	*cold.Filler
	lineage uint64
	// fillAt is when the fill begins even if the replica does not serve.
	fillAt time.Duration
	// asking counts the questions to the vault that are out. inVault is Holders.Vault, and any goroutine may read it.
	asking  int
	inVault atomic.Bool
	listing atomic.Pointer[Listing]
	// heldByMajority is for Group.retains, and hasRetained says that the folder of retained files is there.
	heldByMajority, hasRetained atomic.Bool
	// closedFor is the read that the replica is closed for. It belongs to the Raft loop.
	closedFor *disk.ColdRead
}

func newColdFiles(g *Group) *coldFiles {
	c, files := &g.config, &coldFiles{g: g}
	if c.Cold == nil {
		c.Cold = cold.Over(c.FS)
	}
	files.listing.Store(new(Listing))
	files.Filler = cold.NewFiller(cold.Config{
		FS: c.Cold, Loop: g.filesLoop, Now: c.Runtime.Now, Donors: files.donors, Rate: c.Options.FillRate,
		Cache: cold.Cache{
			Path: g.folder.path(cacheName), Bytes: c.Options.ColdCacheBytes, PageBytes: max(c.Options.ChunkBytes/4, 1),
			LeastBytes: leastCachedExtents * extentChunks * c.Options.ChunkBytes, Cramped: func() bool { return g.space(c.Slot) != SpaceEnough },
		},
		MayFill:  files.mayFill,
		OnDenied: func(d time.Duration) { g.post(func() { files.onDenied(d) }) },
		OnWhole:  func() { g.log.Info("this replica now has all of the history") },
		OnError:  func(err error) { g.post(func() { g.fail(fmt.Errorf("store old data: %w", err)) }) },
	})
	return files
}

// AwaitCold calls done, on any goroutine, once the bytes that a read has missed are here, or no other copy has given them in time.
func (g *Group) AwaitCold(miss *disk.ColdRead, patience time.Duration, done func(fetched bool)) {
	g.cold.Await(miss, 0, patience, done)
}

// Lacked lists the files of the newest snapshot that are still being fetched.
func (g *Group) Lacked() (lacked []transfer.File) {
	l := g.Listing()
	for i := 0; i < len(l.Files) && l.fs.Lacking() > 0; i++ {
		if f := l.Files[i]; !f.Archived && g.cold.lacks(l.dir, f.Name) {
			lacked = append(lacked, f)
		}
	}
	return lacked
}

// Missed says that the machine has stopped on a disk.ColdRead.
func (g *Group) Missed(err error) {
	if r := g.serving.Load(); r != nil {
		r.report(err)
	}
}

// start is called as a folder is opened.
func (c *coldFiles) start(lineage uint64, dir string, files []transfer.File) error {
	if c.lineage = lineage; c.FS.Lacking() == 0 { // or else a replica that keeps closing for old data would never fill in the rest
		c.fillAt = c.Now() + fillAfter
	}
	c.hasRetained.Store(c.g.folder.has(retainedName))
	return c.Start(dir, files)
}

// mayFill leaves the disk's last room to the log. It also leaves the machine to the replay of the log, until the replica serves.
func (c *coldFiles) mayFill() bool {
	g := c.g
	s := g.status.Load()
	return g.space(g.config.Slot) == SpaceEnough && (s.HasMajority && s.Role != RoleLearner || c.Now() >= c.fillAt)
}

// donors lists what the replica has retained, and the peers that have everything, the leader last. Then come the vault and the other peers, which after a restore read from it too.
// An archived file is in the archive and the vault. A peer has it only until its next snapshot, and it means nothing if one doesn't.
// The archive is also asked last, for any file: it may be slow, and a restore forgets which files had left.
func (c *coldFiles) donors(archived bool) (donors []cold.Donor) {
	g, lineage := c.g, c.lineage
	s := g.status.Load()
	if archived && g.config.ReadArchive != nil {
		donors = append(donors, cold.Donor{Name: "archive at once", Ask: g.mender.store(g.config.ReadArchive, firstStorePatience)})
	}
	if c.hasRetained.Load() {
		donors = append(donors, cold.Donor{Name: retainedName, Ask: c.retainedDonor})
	}
	var partial []cold.Donor
	add := func(slot network.Slot) {
		if slot < 0 || slot == g.config.Slot || !s.Up[slot] {
			return
		}
		// Half a snapshot's chunk gave the same speed and a lower p99 (journal/age.md).
		d := cold.Donor{Name: strconv.Itoa(int(slot)), Chunk: max(g.config.Options.ChunkBytes/2, 1), Whole: !archived && s.Holders.Replicas.Has(slot)}
		if d.Ask = func(p transfer.Part, done func([]byte)) { g.mender.ask(slot, lineage, p, done) }; d.Whole {
			donors = append(donors, d)
		} else {
			partial = append(partial, d)
		}
	}
	for slot := range s.Members.All() {
		if slot != s.Leader {
			add(slot)
		}
	}
	if add(s.Leader); g.config.ReadVault != nil {
		donors = append(donors, cold.Donor{Name: "vault", Ask: g.mender.vault(lineage)})
	}
	donors = append(donors, partial...)
	if g.config.ReadArchive != nil {
		donors = append(donors, cold.Donor{Name: "archive", Ask: g.mender.store(g.config.ReadArchive, vaultPatience)})
	}
	return donors
}

// closeAndFetch reports whether it has taken on an error. It runs on the Raft loop.
func (c *coldFiles) closeAndFetch(cause error) bool {
	g := c.g
	miss, ok := errors.AsType[*disk.ColdRead](cause)
	if !ok || g.replica == nil {
		return ok
	}
	g.log.Warn("a command needs old data; closing to fetch it", "error", cause)
	c.closedFor = miss
	var await func()
	await = func() {
		c.Await(miss, extentsAroundAMiss, missPatience, func(fetched bool) {
			g.post(func() {
				switch {
				case c.closedFor != miss:
				case fetched:
					c.closedFor = nil
					g.reopen(func() error { return nil })
				default:
					g.after(missPause, await)
				}
			})
		})
	}
	g.closeReplica(func() {
		c.fillAt = 0 // more may be missed
		await()
	})
	return true
}

// onDenied runs on the Raft loop, once a file has been missing for some time from a peer that lacks nothing.
func (c *coldFiles) onDenied(missing time.Duration) {
	g, r := c.g, c.g.replica
	switch whole := g.holders().Replicas.Without(g.config.Slot); {
	case c.closedFor != nil:
		// Replicas that lack the same file would leave together, so it leaves only if those that lack nothing are a majority.
		if missing >= strandedAfter && g.othersAreWell() && whole.Count() > g.size()/2 {
			cause := fmt.Errorf("the others no longer have a file that it needs: %w", c.closedFor)
			c.closedFor = nil
			g.startRejoin(cause)
		}
	case r == nil || r.node == nil || r.fetching || missing < goneAfter || whole == 0 || g.forked():
	case r.leading():
		if next := r.readySuccessor(); next >= 0 {
			r.transferLeadership(next)
		}
	default:
		g.log.Info("the others have replaced a file that this replica still lacks")
		sources := slices.Collect(whole.All())
		r.renewing = true
		r.fetch(sources[r.failures%len(sources)], true)
	}
}

// ownFiles are those of the snapshot on disk that the replica has whole.
func (c *coldFiles) ownFiles(dir string, files []transfer.File) []transfer.File {
	return slices.DeleteFunc(slices.Clone(files), func(f transfer.File) bool { return c.lacks(dir, f.Name) })
}

func (c *coldFiles) lacks(dir, name string) bool {
	return c.FS.Lacks(c.FS.PathJoin(dir, name))
}

// readPart appends a part of a file for a peer. While the replica rejoins, its files are where the next snapshot will be fetched.
func (c *coldFiles) readPart(p transfer.Part, dst []byte) []byte {
	f := c.g.folder
	dirs, _ := f.states()
	for _, dir := range append(dirs, f.path(retainedName), f.path(incomingName)) {
		if c.FS.Holds(f.fs.PathJoin(dir, p.Name), p.Offset, p.Offset+p.Size) {
			if with := transfer.ReadPart(f.fs, dir, p, dst); len(with) > len(dst) {
				return with
			}
		}
	}
	return dst
}
