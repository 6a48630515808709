package raftgroup

import (
	"errors"
	"io/fs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
	"meridian.example/meridian/internal/replica/raftgroup/witness"
)

// An earlier release draws no placements, so a machine that a replica left under it still has a witness that looks good. The peers make up for that.
//
// A step back counts as a reboot, so the peers hear of it. Any other process of an earlier release, in a slot that has run this one,
// trusts a witness from before the upgrade, and is ignored.
//
// A witness that this release inherits counts only beside a peer that still runs an earlier one, or on the word of peers which heard
// the slot's last process. journal/bugs/upgrade-placement-not-kept.md has the argument.

var errBeforeUpgrade = errors.New("it has been upgraded, and this is an earlier release on a disk that may be from before that; run the later release there, or reboot its machine")

// ended is set in a slot's placement by the peers that hear it step back, which it may do on another machine. Drawn placements are even.
// It voids a witness of this release, and not the one that the replica inherits at its next upgrade.
const ended = 1

func endPlacements(p witness.Placements, slots uint64) witness.Placements {
	for slot := range p {
		if slots&(1<<slot) != 0 && p[slot] != 0 {
			p[slot] |= ended
		}
	}
	return p
}

func (g *Group) isUpgraded(slot int) bool { return g.upgraded&(1<<slot) != 0 }

// forgetUpgradesAfterStepBack is for a folder on which an earlier release has run, and so has not noted which peers went back meanwhile.
func (r *replica) forgetUpgradesAfterStepBack() error {
	f := r.g.folder
	if _, err := f.fs.Stat(f.path(logEndName)); r.placements.upgraded == 0 || !errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	r.placements.upgraded = 0
	if err := f.writePlacements(r.identity.lineage, r.placements.storedPlacements); !disk.NoRoom(err) {
		return err
	}
	return nil
}

// earlierRun is what has been heard of a slot's last process of an earlier release.
type earlierRun struct {
	run         uint64
	first, last raftlog.Point
}

// reached is a point that no disk which the replica had left before that process has got to, or zero if there is none yet.
func (e earlierRun) reached() raftlog.Point {
	if e.first.Less(e.last) {
		return e.last
	}
	return raftlog.Point{}
}

// hearRelease notes which release a hello is of, unless it is to be ignored.
func (g *Group) hearRelease(slot int, h *hello) error {
	if readsFormat4(h.run) {
		if h.echo == g.run {
			g.upgraded, g.steppedBack = g.upgraded|1<<slot, g.steppedBack&^(1<<slot)
		}
		return nil
	}
	if g.isUpgraded(slot) && h.standing == standingCurrent {
		return errBeforeUpgrade
	}
	if h.standing != standingCurrent { // the write before the echo stores this
		g.upgraded, g.steppedBack = g.upgraded&^(1<<slot), g.steppedBack|1<<slot
		g.placement.known = endPlacements(g.placement.known, 1<<slot)
	}
	e := &g.peers[slot].earlier
	if e.run != h.run || h.standing != standingCurrent {
		*e = earlierRun{run: h.run, first: h.last}
	}
	e.last = h.last
	return nil
}

// confirmsInherited reports whether a peer's hello lets a witness of an earlier release count.
func (r *replica) confirmsInherited(h *hello) bool {
	return h.reached != raftlog.Point{} && !r.log.Last().Less(h.reached)
}
