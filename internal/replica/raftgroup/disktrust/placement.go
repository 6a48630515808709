package disktrust

import (
	"meridian.example/meridian/internal/base/network"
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

// Known has the latest placement that is known of each slot.
func (m *Machine) Known() witness.Placements { return m.known }

// Own is the placement under which this process acts, or 0 if it has none yet.
func (m *Machine) Own() uint64 { return m.own }

func (m *Machine) draw(leap uint64) {
	m.own = m.known[m.slot] + leap + 1 + m.random()%placementSpread
	m.known[m.slot] = m.own
}

// News is what a peer's placements mean for this replica.
type News int

// The kinds of news.
const (
	Harmless News = iota
	// Displaced says that the replica has been started elsewhere, so that its disk may be an old copy.
	Displaced
	// Deposed says so of a replica that may be taking part. It must stop, and open its folder again.
	Deposed
)

// Learn takes in the placements that a peer knows.
func (m *Machine) Learn(others witness.Placements) News {
	m.known = m.known.Merge(others)
	if m.own == 0 || others[m.slot] <= m.own {
		return Harmless
	}
	if m.own, m.witnessed = 0, false; !m.settled {
		return Displaced
	}
	m.doubt()
	return Deposed
}

// settle reports whether the replica may take part in Raft, and works towards that.
func (m *Machine) settle(g *Group, own Log, s *Step) bool {
	switch {
	case m.settled:
	case m.witnessed:
		m.settled = m.witnessStands(g)
	case g.Unfinished:
	case m.own != 0 && m.drawnAmong == g.Awaited || m.heardEnough(g):
		if m.own == 0 {
			m.draw(0)
		}
		if m.drawnAmong = g.Awaited; m.placementIsKept(g) {
			m.settled = !m.needsVault(g, own) || m.mayAsk(Start{Placement: m.own}, s)
			break
		}
		fallthrough
	default:
		m.settled = m.threeOfFour(g, own, s)
	}
	return m.settled
}

// witnessStands reports whether enough peers have been heard that one would have known of a later placement. A peer
// doesn't count if its own disk may be old.
func (m *Machine) witnessStands(g *Group) bool {
	backers := m.heardWho(g, func(slot network.Slot, r *Report) bool {
		return r.Echo == m.run && r.Informed && r.Placements[slot] == m.known[slot]
	})
	return backers != 0 && g.Seats.Enough(backers.With(m.slot), 1) || m.Unheard(g.Awaited) == 0
}

// placementIsKept reports whether the new placement is on the disk of every peer that can keep it, or of a majority
// of current ones. A peer that is rejoining learns it as it is admitted.
func (m *Machine) placementIsKept(g *Group) bool {
	keepers := m.heardWho(g, func(_ network.Slot, r *Report) bool { return r.Placements[m.slot] == m.own || r.Standing == Empty })
	current := m.heardWho(g, func(_ network.Slot, r *Report) bool { return r.Standing == Current })
	return g.Awaited&^keepers == 0 || g.Seats.Enough(keepers&current, 1)
}

// Inherit gives a rejoining replica the placements of the group that has admitted it. The reports must all be from that group,
// which counts some slots and has that many voters. It reports false until it has heard enough current peers that one
// knows each placement which its old disk kept.
func (m *Machine) Inherit(g *Group, counted network.SlotSet, voters int) bool {
	known, heard := witness.Placements{}, network.SlotSet(0)
	for slot, r := range network.Slotted(g.Peers[:]) {
		if r.Echo == m.run && r.Standing == Current {
			known, heard = known.Merge(r.Placements), heard.With(slot)
		}
	}
	if !g.Seats.Enough(heard, 0) && (heard&counted).Count() < voters {
		return false
	}
	m.placement = placement{known: known, settled: true}
	m.draw(0)
	return true
}
