package disktrust

import (
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
)

// shown is what the peers have shown of their disks during this run.
type shown struct {
	heard network.SlotSet
	term  [network.MaxReplicas]uint64
	last  [network.MaxReplicas]raftlog.Point
}

// Hear takes in a peer's report, and says whether it may let the replica advance.
//
// It keeps the highest term and the shortest log that the peer has shown. The shortest is enough, because every report covers
// all that this replica may have forgotten. A longer one might never be reached, because a peer can lose an uncommitted tail.
func (m *Machine) Hear(from network.Slot, r Report) bool {
	if r.Echo != m.run || m.current || !m.passesFence(&r) {
		return false
	}
	s := &m.shown
	if !s.heard.Has(from) || r.Last.Less(s.last[from]) {
		s.last[from] = r.Last
	}
	s.heard, s.term[from] = s.heard.With(from), max(s.term[from], r.Term)
	return true
}

// floor is the highest term and the furthest log that some peers have shown.
func (s *shown) floor(peers network.SlotSet) (term uint64, last raftlog.Point) {
	for slot := range peers.All() {
		term = max(term, s.term[slot])
		if last.Less(s.last[slot]) {
			last = s.last[slot]
		}
	}
	return term, last
}

// Unheard has those of some peers that have shown nothing yet.
func (m *Machine) Unheard(peers network.SlotSet) network.SlotSet { return peers &^ m.shown.heard }

// heardWho has the peers that have shown their disks, and whose latest report passes a test.
func (m *Machine) heardWho(g *Group, test func(network.Slot, *Report) bool) (slots network.SlotSet) {
	for slot := range m.shown.heard.All() {
		if test(slot, &g.Peers[slot]) {
			slots = slots.With(slot)
		}
	}
	return slots
}

// heardEnough reports whether what the peers have shown covers all that an old copy of a disk may have forgotten.
func (m *Machine) heardEnough(g *Group) bool {
	return m.Unheard(g.Awaited) == 0 || m.oldCampaignsLost(g)
}

// oldCampaignsLost reports whether no campaign from before this run can still be won,
// so that a vote which this replica has forgotten elects nobody.
//
// That holds once a majority of current voters, all in one term, have an entry that their leader
// made after this run first saw the leader's log. Any earlier candidate lacks that entry.
// Those voters have not voted in a later term, and will now refuse that candidate for its log.
func (m *Machine) oldCampaignsLost(g *Group) bool {
	term, _ := m.shown.floor(g.Awaited)
	backers := m.heardWho(g, func(_ network.Slot, r *Report) bool {
		return r.Echo == m.run && r.Standing == Current && r.Term == term && r.Votes
	})
	for leader := range backers.All() {
		if g.Peers[leader].Leading {
			holders := m.heardWho(g, func(_ network.Slot, r *Report) bool { return r.Last.Term == term && m.shown.last[leader].Less(r.Last) })
			return g.Seats.Enough(backers&holders, 1)
		}
	}
	return false
}
