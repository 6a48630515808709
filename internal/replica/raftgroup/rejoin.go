package raftgroup

import (
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/raftgroup/witness"
)

// rejoin is the state of a replica that has given up its id.
type rejoin struct {
	cause    error
	ticket   uint64
	admitted bool
}

// startRejoin withdraws the replica from Raft and asks the others for a new id. The folder stays
// as it is until they have committed the removal of the old id, which proves that they can do
// without it.
func (g *Group) startRejoin(cause error) {
	g.log.Warn("rejoining the group", "cause", cause)
	g.unreadable, g.cold.closedFor = nil, nil
	g.rejoin = &rejoin{cause: cause, ticket: g.config.Runtime.Uint64() | 1}
	g.trust.GiveUp()
	g.takeover.End(cause)
	g.closeReplica(func() {})
	g.sendHellos()
}

// seekAdmission empties the folder and takes the new id, once a peer's committed members carry
// this replica's ticket, and the group is known to have all that the folder has committed.
func (g *Group) seekAdmission(from network.Slot, lineage uint64, ms members) {
	if ms == nil || g.rejoin.admitted || g.forked() {
		return
	}
	claims := g.peers[from].hello.takeovers.Finished()
	judged, keep := g.judgeStake(from)
	if !judged || ms.at(g.config.Slot).ticket != g.rejoin.ticket || ms[g.config.Slot].vacant || !g.inheritPlacements(lineage, claims.Circle(), ms) {
		return
	}
	g.rejoin.admitted, g.unreadable, g.stake = true, nil, stake{}
	id := identity{lineage: lineage, id: ms[g.config.Slot].id, replicas: len(ms)}
	id.takeovers.Claims = claims
	g.log.Info("admitted as a learner", "id", id.id)
	cause, first := g.rejoin.cause, witness.Record{DiskState: witness.DiskState{Lineage: id.lineage, ID: id.id}, Placements: g.trust.Known()}
	g.reopen(func() error {
		g.cold.Stop()
		if g.retains() {
			if err := g.folder.retainAll(); err != nil {
				return err
			}
		}
		if keep || g.folder.has(settingAsideName) {
			g.log.Error("setting the data aside for `meridian backup compare`", "under", g.folder.dir, "cause", errUnproved)
			if err := g.folder.moveAside(); err != nil {
				return err
			}
		}
		if err := g.folder.keepUnreadable(cause); err != nil {
			return err
		}
		if err := g.folder.clear(); err != nil {
			return err
		}
		if err := g.config.Witness.Record(first); err != nil {
			return err
		}
		return g.folder.format(id)
	})
}
