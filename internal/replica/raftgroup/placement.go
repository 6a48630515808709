package raftgroup

import (
	"cmp"
	"errors"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/wire"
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
	// own is 0 until the replica has drawn one, or has found it in its witness. An earlier release's witness has none.
	own uint64
	// settled says that no later one can have taken part in Raft.
	settled bool
}

func (g *Group) drawPlacement(leap uint64) {
	p, slot := &g.placement, g.config.Slot
	p.own = (p.known[slot] + leap + 2 + g.config.Runtime.Uint64()%placementSpread) &^ ended
	p.known[slot] = p.own
}

// storedPlacements is what a disk keeps.
type storedPlacements struct {
	kept witness.Placements
	// since is how far the disk had come when it took the number of its own slot.
	since witness.DiskState
	// upgraded is Group.upgraded.
	upgraded uint64
}

// witnessCovers reports whether the placement that the disk names for its slot is no later than the witness.
//
// An earlier release's witness names none. If that release has written the log since the disk took its number, it has run
// here after that placement, as it has after a step back. Otherwise the number may be a peer's news of a later one.
func (s *storedPlacements) witnessCovers(slot int, saw witness.Record) bool {
	own := saw.Placements[slot]
	return own >= s.kept[slot] || own == 0 && s.since.Before(saw.DiskState)
}

// with gives what a disk in the state now stores to keep p.
func (s storedPlacements) with(slot int, p witness.Placements, now witness.DiskState) storedPlacements {
	if p[slot]|ended != s.kept[slot]|ended {
		s.since = now
	}
	s.kept = p
	return s
}

// resumePlacement begins a replica from what its disk and witness know, and what the process knew before it was opened.
func (r *replica) resumePlacement() {
	g, p, slot := r.g, &r.g.placement, r.g.config.Slot
	r.placements.queued = r.placements.kept
	g.upgraded |= r.upgradedAtOpening &^ g.steppedBack
	p.known = endPlacements(p.known.Merge(r.placements.kept).Merge(r.witnessPlacements), g.steppedBack)
	r.keepPlacements()
	r.witnessed = r.witnessed && p.known[slot] == max(r.placements.kept[slot], r.witnessPlacements[slot])
	switch {
	case r.witnessed:
		p.own = r.witnessPlacements[slot]
	case g.trust.current:
		g.doubt()
	}
}

// learnPlacements takes in what a peer knows. It reports false if the replica has stopped as a result.
func (r *replica) learnPlacements(others witness.Placements) bool {
	g, p := r.g, &r.g.placement
	later := others[g.config.Slot] > cmp.Or(p.own, p.known[g.config.Slot]|ended)
	p.known = p.known.Merge(others)
	r.keepPlacements()
	if !later || p.own == 0 && !r.witnessed {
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
	case r.witnessed && r.witnessStands():
		p.settled = true
	case r.witnessed && p.own != 0:
	case p.own != 0 || len(g.unheard()) == 0 || g.oldCampaignsLost():
		if r.witnessed = false; p.own == 0 {
			g.drawPlacement(0)
		}
		p.settled = g.placementIsKept()
	}
	if p.settled && p.own == 0 { // the witness is an earlier release's
		g.drawPlacement(0)
	}
	r.keepPlacements()
	return p.settled
}

// witnessStands reports whether enough peers have been heard that one would have known of a later placement. A peer
// doesn't count if its own disk may be old. One of an earlier release knows no placements, and counts if it is current.
func (r *replica) witnessStands() bool {
	g, backers, earlier, confirmed := r.g, 0, 0, 0
	for slot := range g.peers {
		switch h := &g.peers[slot].hello; {
		case !g.trust.shown[slot].heard || h.echo != g.run:
		case !readsFormat4(h.run) && h.standing == standingCurrent:
			backers++
			earlier++
		case h.informed && h.placements[slot] == g.placement.known[slot]:
			if backers++; r.confirmsInherited(h) {
				confirmed++
			}
		}
	}
	enough := len(g.peers) / 2
	if g.placement.own == 0 {
		return earlier > 0 && backers >= enough || confirmed >= enough
	}
	return backers >= enough || len(g.unheard()) == 0
}

// placementIsKept reports whether the new placement is on the disk of every peer that can keep it, or of a majority
// of current ones. A peer that is rejoining learns it as it is admitted.
func (g *Group) placementIsKept() bool {
	all, current := 0, 0
	for slot := range g.peers {
		h := &g.peers[slot].hello
		if !g.trust.shown[slot].heard || h.placements[g.config.Slot] != g.placement.own && readsFormat4(h.run) && h.standing != standingEmpty {
			continue
		}
		if all++; h.standing == standingCurrent {
			current++
		}
	}
	return all == len(g.peers)-1 || current > len(g.peers)/2
}

// inheritPlacements gives a rejoining replica what the group of that lineage knows. It reports false until it has
// heard enough current peers that one knows each placement which its old disk kept.
func (g *Group) inheritPlacements(lineage uint64, ms members) bool {
	known, heard := witness.Placements{}, 0
	for slot := range g.peers {
		if p := &g.peers[slot]; p.lineage == lineage && p.hello.echo == g.run && p.hello.standing == standingCurrent {
			known = known.Merge(p.hello.placements)
			heard++
		}
	}
	if heard < min(len(ms)/2, ms.voters()) {
		return false
	}
	g.placement = placement{known: known, settled: true}
	g.drawPlacement(0)
	return true
}

// onPlacedMessage takes a Raft message that names its sender's placement. That of an earlier one is dropped: it is from
// a process that was paused or cut off while its disk was copied and started elsewhere.
func (r *replica) onPlacedMessage(from int, body []byte) error {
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
func (f folder) readPlacements(lineage uint64) (storedPlacements, error) {
	in, err := f.read(f.path(placementsName))
	if errors.Is(err, disk.ErrCorrupt) || UnreadableFile(err) != "" || err == nil && in.Uint() != lineage {
		return storedPlacements{}, nil
	}
	return storedPlacements{readPlacements(&in), witness.DiskState{Lineage: lineage, ID: in.Uint(), Seq: in.Uint()}, in.Uint()}, err
}

func (f folder) writePlacements(lineage uint64, s storedPlacements) error {
	data := wire.Uint(wire.Uint(appendPlacements(wire.Uint(nil, lineage), s.kept), s.since.ID), s.since.Seq)
	return disk.WriteFile(f.fs, f.path(placementsName), folderVersion, wire.Uint(data, s.upgraded))
}
