package raftgroup

import (
	"errors"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/replica/raftgroup/disktrust"
	"meridian.example/meridian/internal/replica/raftgroup/witness"
)

// A witness knows only its own machine, so it can't tell that the replica has since run on another. The peers can.
//
// A replica that starts with no witness begins a new placement. It draws a number above all that its peers know for its
// slot, and stays out of Raft until a majority of the others has that on disk. Its witness then holds the number.
// A replica that starts with a witness stays out of Raft until enough peers to make a majority with it have shown that
// they know no later number. Any two such sets of peers overlap, unless an operator has vouched in place of the first.
// journal/bugs/stale-witness-after-move.md has the argument.

const (
	// placementSpread bounds the random step between placements. It keeps two processes from drawing one number.
	placementSpread = 1 << 24
	// vouchedLeap puts an operator's word ahead of any placement that only the absent peers know.
	vouchedLeap = 1 << 40
)

// placement is a process's knowledge of placements.
type placement struct {
	known witness.Placements
	// own is 0 until the replica has drawn one, or has found it in its witness.
	own uint64
	// drawnAmong has the peers of which it had heard enough by then. If it learns of others, it must hear enough of those.
	drawnAmong network.SlotSet
	// settled says that no later one can have taken part in Raft.
	settled bool
}

func (g *Group) drawPlacement(leap uint64) {
	p, slot := &g.placement, g.config.Slot
	p.own = p.known[slot] + leap + 1 + g.config.Runtime.Uint64()%placementSpread
	p.known[slot] = p.own
}

// resumePlacement begins a replica from what its disk and witness know, and what the process knew before it was opened.
func (r *replica) resumePlacement() {
	g, p, slot := r.g, &r.g.placement, r.g.config.Slot
	r.placements.queued = r.placements.kept
	p.known = p.known.Merge(r.placements.kept).Merge(r.saw.Placements)
	r.keepPlacements()
	// The snapshot is ahead of the placements after a restore, or if it was saved just before a crash.
	if stored := p.known[disktrust.SeatsPlace]; (stored != 0 || !r.members().plain()) && disktrust.SeatsIn(stored) != r.members().seats() {
		r.noteSeats()
	}
	reopened := p.settled && p.own == r.saw.Placements[slot]
	r.witnessed = r.witnessed && (r.saw.Placed || reopened) && p.known[slot] == r.saw.Placements[slot]
	switch {
	case r.witnessed:
		p.own = r.saw.Placements[slot]
	case g.trust.current:
		g.doubt()
	}
}

// learnPlacements takes in what a peer knows. It reports false if the replica has stopped as a result.
func (r *replica) learnPlacements(others witness.Placements) bool {
	g, p := r.g, &r.g.placement
	p.known = p.known.Merge(others)
	r.keepPlacements()
	if p.own == 0 || others[g.config.Slot] <= p.own {
		return true
	}
	g.log.Warn("this replica has been started elsewhere since this machine's witness began, so its disk may be an old copy")
	if p.own, r.witnessed = 0, false; !p.settled {
		return true
	}
	g.doubt()
	g.reopen(func() error { return nil })
	return false
}

// keepPlacements has the next write store what is new.
func (r *replica) keepPlacements() {
	if known := r.g.placement.known; known != r.placements.queued {
		r.placements.queued = known
		r.queued.then = append(r.queued.then, r.g.sendHellos)
	}
}

// settlePlacement reports whether the replica may take part in Raft, and works towards that.
func (r *replica) settlePlacement() bool {
	g, p := r.g, &r.g.placement
	switch {
	case p.settled:
	case r.witnessed:
		p.settled = g.witnessStands()
	case p.own != 0 && p.drawnAmong == g.awaited() || g.heardEnough():
		if p.own == 0 {
			g.drawPlacement(0)
		}
		p.drawnAmong, p.settled = g.awaited(), g.placementIsKept()
	}
	r.keepPlacements()
	return p.settled
}

// witnessStands reports whether enough peers have been heard that one would have known of a later placement. A peer
// doesn't count if its own disk may be old.
func (g *Group) witnessStands() bool {
	backers := network.SlotSet(0).With(g.config.Slot)
	for slot := range network.Slotted(g.peers) {
		h := &g.peers[slot].hello
		if g.trust.shown[slot].heard && h.echo == g.run && h.informed && h.placements[slot] == g.placement.known[slot] {
			backers = backers.With(slot)
		}
	}
	return backers.Count() > 1 && g.seats().Enough(backers, 1) || len(g.unheard()) == 0
}

// placementIsKept reports whether the new placement is on the disk of every peer that can keep it, or of a majority
// of current ones. A peer that is rejoining learns it as it is admitted.
func (g *Group) placementIsKept() bool {
	var all, current network.SlotSet
	for slot := range network.Slotted(g.peers) {
		h := &g.peers[slot].hello
		if !g.trust.shown[slot].heard || h.placements[g.config.Slot] != g.placement.own && h.standing != disktrust.Empty {
			continue
		}
		if all = all.With(slot); h.standing == disktrust.Current {
			current = current.With(slot)
		}
	}
	return g.awaited()&^all == 0 || g.seats().Enough(current, 1)
}

// inheritPlacements gives a rejoining replica what the group of that lineage knows. It reports false until it has
// heard enough current peers that one knows each placement which its old disk kept.
func (g *Group) inheritPlacements(lineage uint64, ms members) bool {
	known, heard := witness.Placements{}, network.SlotSet(0)
	for slot := range network.Slotted(g.peers) {
		if p := &g.peers[slot]; p.lineage == lineage && p.hello.echo == g.run && p.hello.standing == disktrust.Current {
			known = known.Merge(p.hello.placements)
			heard = heard.With(slot)
		}
	}
	if !ms.seats().Enough(heard, 0) && (heard&ms.counted()).Count() < ms.voters() {
		return false
	}
	g.placement = placement{known: known, settled: true}
	g.drawPlacement(0)
	return true
}

// onPlacedMessage takes a Raft message that names its sender's placement. That of an earlier one is dropped: it is from
// a process that was paused or cut off while its disk was copied and started elsewhere.
func (r *replica) onPlacedMessage(from network.Slot, body []byte) error {
	var sender witness.Placements
	in := wire.Reader{Rest: body}
	if sender[from] = in.Uint(); sender[from] < r.g.placement.known[from] {
		return in.Err()
	}
	if sender[from] > r.g.placement.known[from] {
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
