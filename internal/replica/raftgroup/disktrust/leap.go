package disktrust

import "meridian.example/meridian/internal/base/network"

// Raft lets a leader replace a follower's entries, because an elected leader has all that was ever committed. That fails
// if the group has gone on without some replica's disk, and its own disks may be old. Such a group therefore leaps to a
// distant term, by which a returning replica can tell. journal/outlines.md has the argument.

const (
	// LeapTerms is the least that a leap skips. A random number of terms, up to as many again, keeps two leaps from one old disk apart.
	LeapTerms = 1 << 36
	// nearTerms is more elections than a replica is likely to miss. One that does miss more only sets its data aside for nothing.
	nearTerms = 1 << 16
)

// LeapBetween reports whether a leap may lie between two terms.
func LeapBetween(a, b uint64) bool { return max(a, b)-min(a, b) > nearTerms }

// LeapFrom gives the term in which to go on without a peer's disk.
func (m *Machine) LeapFrom(term uint64) uint64 { return term + LeapTerms + m.run%LeapTerms }

// lacksADisk reports whether a peer has shown no disk, and no leader stands in for that.
func (m *Machine) lacksADisk(g *Group) bool {
	for slot := range g.Awaited.All() {
		if g.Peers[slot].Leading {
			return false
		}
	}
	return g.Awaited&m.heardWho(g, func(_ network.Slot, r *Report) bool { return r.Standing == Empty }) != 0
}
