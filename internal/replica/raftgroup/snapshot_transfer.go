package raftgroup

import (
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/raftgroup/disktrust"
	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// maxTransferTasks bounds the transfer messages that wait for the files loop.
const maxTransferTasks = 4 * maxReplicas

// offerSnapshot tells a follower that the log no longer has what it needs. The
// follower fetches a snapshot by itself and restarts from it. It then accepts
// the repeated offer like an empty append, and Raft carries on from there. So
// the leader keeps no state about a transfer.
func (r *replica) offerSnapshot(slot network.Slot, progress tracker.Progress) {
	if base := r.log.Base(); r.g.isUp(slot) && progress.Next <= base.Index {
		r.send(&pb.Message{
			Type: pb.MsgSnap.Enum(), From: new(r.identity.id), To: new(r.members()[slot].id), Term: new(r.state.Term),
			Index: new(base.Index), LogTerm: new(base.Term), Commit: new(base.Index),
		})
	}
}

// onOffer turns an offer into an empty append, and starts a fetch if it is needed.
func (r *replica) onOffer(m *pb.Message) {
	m.Type = pb.MsgApp.Enum()
	if m.GetTerm() >= r.state.Term {
		r.leaderBase = m.GetIndex()
	}
	if r.fetching || r.g.forked() || m.GetTerm() < r.state.Term || !r.lacks(raftlog.Point{Term: m.GetLogTerm(), Index: m.GetIndex()}) {
		return
	}
	hotOnly, holders := r.mayLeaveCold(r.g.config.VaultHolds != nil && !r.coldFirst)
	r.fetch(r.pickSource(slotOf(m.GetFrom()), holders), hotOnly)
}

func (r *replica) fetch(from network.Slot, hotOnly bool) {
	r.fetching, r.hotOnly = true, hotOnly
	r.g.log.Info("fetching a snapshot", "from", from, "cold_files_first", !hotOnly)
	committed, last := r.committedTerms(), r.tip()
	r.onFiles(func() {
		if r.replaced, r.replacedEnd = committed, last; hotOnly {
			r.fetcher.StartHot(from)
		} else {
			r.fetcher.Start(from)
		}
	})
}

// pickSource starts with the leader, and moves on after each failure, since
// the leader's copy may be the damaged one. It keeps to those that have what is wanted, if there are any.
func (r *replica) pickSource(leader network.Slot, able network.SlotSet) network.Slot {
	sources := []network.Slot{leader}
	for slot := range network.Slotted(r.g.peers) {
		if h := &r.g.peers[slot].hello; slot != leader && r.g.isUp(slot) && h.applied > r.state.Commit {
			sources = append(sources, slot)
		}
	}
	if slices.ContainsFunc(sources, able.Has) {
		sources = slices.DeleteFunc(sources, func(slot network.Slot) bool { return !able.Has(slot) })
	}
	return sources[r.failures%len(sources)]
}

func (r *replica) lacks(p raftlog.Point) bool { return p.Index > r.state.Commit && !r.log.Has(p) }

func (r *replica) onFiles(task func()) {
	r.g.filesLoop.Post(func() {
		if !r.stopped.Load() {
			task()
		}
	})
}

func (r *replica) onTransfer(from network.Slot, e envelope) {
	if r.transferTasks >= maxTransferTasks {
		return
	}
	r.transferTasks++
	r.onFiles(func() {
		defer r.post(func() { r.transferTasks-- })
		if e.kind == kindChunk {
			r.g.mender.received.Add(int64(len(e.body)))
			r.fetcher.Deliver(from, e.body)
			return
		}
		reply, err := r.source.Serve(from, newEnvelope(kindChunk, r.identity.lineage, 0), e.body)
		if errors.Is(err, disk.ErrCorrupt) {
			r.mendInUse(err, func(err error) { r.post(func() { r.snapshotDamage = err }) })
		} else if err != nil && !errors.Is(err, disk.ErrCold) {
			r.report(fmt.Errorf("serve a snapshot: %w", err))
		}
		if reply != nil {
			r.g.config.Transport.Send(from, LaneBulk, reply)
		}
	})
}

// rejoinIfDamaged rejoins after damage to the snapshot that can't be mended, but only once the others have a majority
// without this replica. A peer was fetching from it, so leaving at once could lose the majority
// for good. Meanwhile its log is sound, and another replica can become the leader and serve that
// peer.
func (r *replica) rejoinIfDamaged() {
	if r.snapshotDamage == nil {
		return
	}
	g, ready := r.g, 0
	for slot := range network.Slotted(g.peers) {
		if h := &g.peers[slot].hello; g.isUp(slot) && h.standing == disktrust.Current && h.votes(slot) && h.commit.Index >= r.snapshot.Index {
			ready++
		}
	}
	if ready > g.size()/2 && r.members().voters() == g.size() {
		g.fail(r.snapshotDamage)
	} else if r.leading() && g.ticks%handOverTicks == 0 && r.successor() >= 0 {
		r.node.TransferLeader(r.members()[r.successor()].id)
	}
}

func (r *replica) startTransfers(s *stored) {
	c, f := &r.g.config, r.g.folder
	r.source = transfer.NewSource(c.Cold, r.g.filesLoop)
	r.startScrubbers(s.generation)
	r.files = s.files
	r.publishSnapshot(s)
	r.terms, r.termsStored = s.outline(), s.terms != nil
	if r.g.cold.inVault.Store(false); c.VaultHolds != nil {
		r.g.filesLoop.After(tick, r.watchVault)
	}
	var offered raftlog.Point
	r.fetcher = transfer.NewFetcher(transfer.Config{
		FS: c.FS, Loop: r.g.filesLoop, Runtime: c.Runtime,
		Head: f.path(offeredName), Dir: f.path(incomingName),
		Own: func() (string, []transfer.File) {
			return f.state(r.generation), r.g.cold.ownFiles(f.state(r.generation), r.files)
		},
		ChunkBytes: c.Options.ChunkBytes, Rate: c.Options.TransferRate,
		Send: func(to network.Slot, ask []byte) {
			c.Transport.Send(to, LaneBulk, append(newEnvelope(kindAsk, r.identity.lineage, len(ask)), ask...))
		},
		Arriving: func(from network.Slot) uint64 { return r.g.arriving(from, LaneBulk) },
		List: func() ([]transfer.File, error) {
			s, err := f.readSnapshot(f.path(offeredName))
			if err != nil {
				return nil, err
			}
			if _, differ := r.replaced.Parting(s.outline()); differ {
				return nil, ErrForked
			}
			if r.replacedEnd.mayLose(s.point.Term, s.outline()) {
				return nil, errUnproved
			}
			offered = s.point
			r.rejoinIfCrowded()
			return s.files, nil
		},
		Done: func(err error) {
			point := offered
			r.post(func() {
				if err != nil || !r.hotOnly || r.renewing {
					r.onFetched(point, err)
					return
				}
				r.confirmHolders(func(may bool) {
					if r.coldFirst, r.fetching = !may, may; may {
						r.onFetched(point, nil)
					}
				})
			})
		},
	})
}

func (r *replica) onFetched(point raftlog.Point, err error) {
	g, renews := r.g, r.renewing && point.Index >= r.snapshot.Index
	r.renewing = false
	switch {
	case errors.Is(err, transfer.ErrInterrupted) || errors.Is(err, disk.ErrCorrupt) || disk.NoRoom(err):
		g.log.Warn("the snapshot will be fetched again", "error", err)
		r.failures++
		g.after(upTicks*tick, func() { r.fetching = false })
	case errors.Is(err, errUnproved):
		g.startRejoin(errUnproved)
	case err != nil:
		g.fail(fmt.Errorf("fetch a snapshot: %w", err))
	case !r.lacks(point) && !renews || r.leading():
		r.failures++
		r.fetching = false
	case point.Index < r.leaderBase && !renews:
		// The leader's log no longer follows on from it. Left where they are, its files spare the next fetch all that is unchanged.
		g.log.Info("the snapshot is out of date already; fetching what has changed", "index", point.Index)
		if point.Index <= r.fetched {
			r.failures++
		}
		r.fetched = point.Index
		g.after(upTicks*tick, func() { r.fetching = false })
	default:
		// The log is kept if it turns out to hold the snapshot's last entry,
		// so nothing that could be committed is dropped.
		g.log.Info("installing a snapshot", "index", point.Index)
		hotOnly := r.hotOnly
		g.reopen(func() error { return g.folder.install(hotOnly, g.retains(), g.cold.ownFiles) })
	}
}
