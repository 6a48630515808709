package raftgroup

import (
	"errors"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/replica/raftgroup/disktrust"
	"meridian.example/meridian/internal/replica/raftgroup/witness"
)

// This file stores placements, and passes them between replicas. Package disktrust has their rules.

// resumeTrust begins a replica from what its disk and witness know, and what the process knew before it was opened.
func (r *replica) resumeTrust() {
	r.g.trust.Open(r.placements.kept, r.saw, r.matchesWitness)
	if r.placements.queued = r.placements.kept; r.saw.Placed {
		r.placements.witnessed = r.saw.Placements[r.g.config.Slot]
	}
	r.keepPlacements()
	// The snapshot is ahead of the placements after a restore, or if it was saved just before a crash.
	if stored, ok := disktrust.SeatsIn(r.g.trust.Known()); (ok || !r.loggedMembers().plain()) && stored != r.loggedMembers().seats() {
		r.noteSeats()
	}
}

// learnPlacements takes in what a peer knows. It reports false if the replica has stopped as a result.
func (r *replica) learnPlacements(others witness.Placements) bool {
	g := r.g
	news := g.trust.Learn(others)
	r.keepPlacements()
	if news != disktrust.Harmless {
		g.log.Warn("this replica has been started elsewhere since this machine's witness began, so its disk may be an old copy")
	}
	if news == disktrust.Deposed {
		g.reopen(func() error { return nil })
	}
	return news != disktrust.Deposed
}

// keepPlacements has the next write store what is new.
func (r *replica) keepPlacements() {
	if known := r.g.trust.Known(); known != r.placements.queued {
		r.placements.queued = known
		r.queued.then = append(r.queued.then, r.g.sendHellos)
	}
}

// inheritPlacements gives a rejoining replica what the group of that lineage and circle knows, once it has heard enough of it.
func (g *Group) inheritPlacements(lineage, circle uint64, ms members) bool {
	view := disktrust.Group{Seats: ms.seats()}
	for slot := range network.Slotted(g.peers) {
		if p := &g.peers[slot]; p.lineage == lineage && p.hello.takeovers.Claims.Circle() == circle {
			view.Peers[slot] = p.hello.report(slot)
		}
	}
	return g.trust.Inherit(&view, ms.counted(), ms.voters())
}

// onPlacedMessage takes a Raft message that names its sender's placement. That of an earlier one is dropped: it is from
// a process that was paused or cut off while its disk was copied and started elsewhere.
func (r *replica) onPlacedMessage(from network.Slot, body []byte) error {
	var sender witness.Placements
	in := wire.Reader{Rest: body}
	known := r.g.trust.Known()[from]
	if sender[from] = in.Uint(); sender[from] < known {
		return in.Err()
	}
	if sender[from] > known {
		r.learnPlacements(sender)
	}
	return r.onMessage(from, in.Rest)
}

func appendPlacements(dst []byte, p witness.Placements) []byte {
	for _, number := range p {
		dst = wire.Uint(dst, number)
	}
	return dst
}

func readPlacements(in *wire.Reader) (p witness.Placements) {
	for slot := range p {
		p[slot] = in.Uint()
	}
	return p
}

// readPlacements gives none if the file is missing or damaged. The witness has them too, and a replica with no witness
// learns them from its peers before it backs one. The file is for when all the machines have rebooted.
func (f folder) readPlacements(lineage uint64) (witness.Placements, error) {
	in, err := f.read(f.path(placementsName))
	if errors.Is(err, disk.ErrCorrupt) || UnreadableFile(err) != "" || err == nil && in.Uint() != lineage {
		return witness.Placements{}, nil
	}
	return readPlacements(&in), err
}

func (f folder) writePlacements(lineage uint64, kept witness.Placements) error {
	return disk.WriteFile(f.fs, f.path(placementsName), folderVersion, appendPlacements(wire.Uint(nil, lineage), kept))
}
