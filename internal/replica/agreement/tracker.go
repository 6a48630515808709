// Package agreement finds out whether a replica's state is that of the majority
// of its outpost (R13).
//
// After each command a replica has a digest, which covers its state then and
// its digest before. So replicas that have the same digest at one index had the
// same at every earlier one. An index is confirmed once a majority is known to
// share this replica's digest there.
//
// A Tracker does no I/O and reads no clock. The caller must give it each digest and each report,
// and send the replies that it asks for. The caller must also hold back any output that depends on
// a state later than the confirmed index. Reports may be lost, repeated and reordered.
package agreement

import (
	"cmp"
	"slices"

	"meridian.example/meridian/internal/base/network"
)

const (
	// kept is the least number of its own digests that a replica remembers: several seconds' worth at capacity.
	kept = 1 << 14
	// maxClaims bounds what is remembered of a peer that is ahead.
	maxClaims = 64
)

// Point is a replica's digest after the command at Index.
type Point struct{ Index, Digest uint64 }

// Tracker is one replica's knowledge of who agrees with it. It is not safe for concurrent use.
type Tracker struct {
	peers []peer // by slot; the replica's own slot stays empty
	// members has the slots that count. self is 1 if this replica does.
	members   network.SlotSet
	self      int
	own       []Point
	confirmed uint64
	// order has the slots that have reported, by how far they have come, and then by who got there first.
	order []network.Slot
}

// peer holds the highest index at which each thing is known of another replica.
type peer struct {
	agreed   uint64 // its digest is ours
	differed uint64 // its digest is not ours
	outvoted uint64 // it has confirmed a digest that is not ours
	latest   uint64 // it has applied this much, by its last report
	ready    uint64 // Report.Ready
	asked    uint64 // it waits to hear that this is confirmed; 0 once it has been told
	ahead    []claim
}

// claim is a peer's digest at an index that this replica may not have reached.
type claim struct {
	Point
	confirmed bool
}

// New makes the tracker of a replica in an outpost of the given size.
func New(replicas int) *Tracker {
	return &Tracker{peers: make([]peer, network.MaxReplicas), members: network.FirstSlots(replicas), self: 1}
}

// SetMembers follows a change of the outpost's size. What was confirmed stays so.
func (t *Tracker) SetMembers(members network.SlotSet, own network.Slot) {
	self := members.Count() - members.Without(own).Count()
	if members == t.members && self == t.self {
		return
	}
	t.members, t.self = members, self
	t.confirm(t.Latest())
	for slot := range network.Slotted(t.peers) {
		if !members.Has(slot) { // another replica may take the slot
			t.peers[slot] = peer{}
		}
		t.confirm(t.peers[slot].agreed)
	}
}

func (t *Tracker) majority() int { return t.members.Count()/2 + 1 }

func (t *Tracker) count(holds func(*peer) bool) (n int) {
	for i := range network.Slotted(t.peers) {
		if t.members.Has(i) && holds(&t.peers[i]) {
			n++
		}
	}
	return n
}

// Latest is the index of the replica's last digest, or 0.
func (t *Tracker) Latest() uint64 { return t.latest().Index }

func (t *Tracker) latest() Point {
	if len(t.own) == 0 {
		return Point{}
	}
	return t.own[len(t.own)-1]
}

// at gives the replica's own digest at an index, or the zero Point if it has none.
func (t *Tracker) at(index uint64) Point {
	i, found := slices.BinarySearchFunc(t.own, index, func(p Point, index uint64) int { return cmp.Compare(p.Index, index) })
	if !found {
		return Point{}
	}
	return t.own[i]
}

// Confirmed is the highest index at which a majority is known to have had this replica's state.
func (t *Tracker) Confirmed() uint64 { return t.confirmed }

// Disputed reports whether some other replica's state is known to differ from this one's.
func (t *Tracker) Disputed() bool {
	return t.count(func(p *peer) bool { return p.differed > p.agreed }) > 0
}

// Outvoted reports whether this replica must rebuild. Each replica of a majority must itself have
// reported a different confirmed digest. One replica's report that a majority agrees is not
// enough: a replica that restarts may reach a different state than before, and if both sides still
// counted it, both would give up their data.
func (t *Tracker) Outvoted() bool {
	return t.count(func(p *peer) bool { return p.outvoted > p.agreed }) >= t.majority()
}

// Ready reports whether enough peers to make a majority with this replica
// agree with it on a step, and have ended that step's background work.
func (t *Tracker) Ready(step uint64) bool {
	return t.self+t.count(func(p *peer) bool { return min(p.ready, p.agreed) >= step }) >= t.majority()
}

// Applied takes the replica's next digest.
func (t *Tracker) Applied(p Point) {
	if len(t.own) == 2*kept {
		t.own = slices.Delete(t.own, 0, kept)
	}
	t.own = append(t.own, p)
	for i := range t.peers {
		from := &t.peers[i]
		from.ahead = slices.DeleteFunc(from.ahead, func(c claim) bool { return t.compare(from, c) })
	}
	t.confirm(p.Index)
}

// Hear takes another replica's report.
func (t *Tracker) Hear(slot network.Slot, r Report) {
	from := &t.peers[slot]
	from.latest, from.ready = r.Latest.Index, max(from.ready, r.Ready)
	if !slices.Contains(t.order, slot) {
		t.order = append(t.order, slot)
	}
	slices.SortStableFunc(t.order, func(a, b network.Slot) int { return cmp.Compare(t.peers[b].latest, t.peers[a].latest) })
	if r.Asks {
		from.asked = r.Latest.Index
	}
	for _, c := range [...]claim{{r.Confirmed, true}, {r.Latest, false}} {
		if !t.compare(from, c) && !slices.Contains(from.ahead, c) {
			// Keep the oldest claims. A replica that always lags would never reach the index of
			// the newest.
			from.ahead = append(from.ahead[:min(len(from.ahead), maxClaims-2)], c)
		}
	}
}

// Quickest has a bit for each slot of the peers that are furthest ahead, as many as make a majority
// with this replica. It is 0 until so many have reported.
func (t *Tracker) Quickest() (slots uint32) {
	needed := t.majority() - 1
	for _, slot := range t.order {
		if needed > 0 && t.members.Has(slot) {
			slots, needed = slots|1<<slot, needed-1
		}
	}
	if needed > 0 {
		return 0
	}
	return slots
}

// compare checks a claim against this replica's digest. It returns false if the replica has not
// reached that index yet.
func (t *Tracker) compare(from *peer, c claim) (done bool) {
	if c.Index > t.Latest() {
		return false
	}
	switch own := t.at(c.Index); {
	case own.Index == 0:
	case own == c.Point:
		from.agreed = max(from.agreed, c.Index)
		if c.confirmed {
			t.confirmed = max(t.confirmed, c.Index)
		}
		for i := range t.peers {
			t.confirm(t.peers[i].agreed)
		}
	case c.confirmed:
		from.outvoted = max(from.outvoted, c.Index)
		fallthrough
	default:
		from.differed = max(from.differed, c.Index)
	}
	return true
}

func (t *Tracker) confirm(index uint64) {
	if index > t.confirmed && t.self+t.count(func(p *peer) bool { return p.agreed >= index }) >= t.majority() {
		t.confirmed = index
	}
}

// Report describes this replica. The caller sets Ready and Asks.
func (t *Tracker) Report() Report { return Report{Latest: t.latest(), Confirmed: t.at(t.confirmed)} }

// Reply gives the report that a peer has asked for, once it can be given.
func (t *Tracker) Reply(slot network.Slot) (_ Report, due bool) {
	to := &t.peers[slot]
	if to.asked == 0 || to.asked > t.confirmed {
		return Report{}, false
	}
	r := t.Report()
	r.Confirmed, to.asked = cmp.Or(t.at(to.asked), r.Confirmed), 0
	return r, true
}
