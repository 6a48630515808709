package closing

import (
	"cmp"

	"meridian.example/meridian/internal/base/entry"
)

// Ballot is one attempt to decide the next closing. The zero Ballot is below all others.
type Ballot struct {
	Round uint64
	// Life is the closer's. It is random, so a closer that loses its disks never repeats a ballot.
	Life   entry.Incarnation
	Closer entry.Outpost
	// Absent has the outposts that take no part, since they have yet to join or have left.
	Absent entry.Outposts `json:",omitempty"`
}

// Above reports whether b outranks other.
func (b Ballot) Above(other Ballot) bool {
	return cmp.Or(cmp.Compare(b.Round, other.Round), cmp.Compare(b.Life, other.Life)) > 0
}

// Call is a ballot, and the lives that it would open.
type Call struct {
	Ballot
	// Lives is by outpost, and 0 for a survivor. A recovering outpost promises only a ballot that
	// names its life. So every promise that it relies on was made after its previous life was
	// lost.
	Lives []entry.Incarnation
}

// Proposal is the closing that a ballot would decide.
type Proposal struct {
	Ballot Ballot
	Closing
}

// NewLife makes a life from 64 random bits. It keeps 48, since people have to read it in ids.
func NewLife(random uint64) entry.Incarnation { return entry.Incarnation(random>>16 | 1<<47) }

// vacant marks a life that no outpost has, which a cut opens only to hold its stream for the next closing.
const vacant entry.Incarnation = 1 << 48

// Vacant reports whether the cut opens such a life.
func (cut Cut) Vacant() bool { return cut.Opens&vacant != 0 }

// State is one outpost's part in deciding the next closing.
type State struct {
	// Life is drawn at each restore, and names the incarnation that this outpost waits to open, or has opened.
	Life entry.Incarnation `json:",omitempty"`
	// Recovering means that the outpost was restored, and no closing has opened its Life yet.
	Recovering bool `json:",omitempty"`

	// Promised is the highest ballot seen, and AtPromise the outpost's own watermark when it promised that.
	Promised  Call            `json:",omitzero"`
	AtPromise entry.Watermark `json:",omitzero"`
	Accepted  *Proposal       `json:",omitempty"`
}

// Frozen reports whether the outpost must make nothing final.
func (s *State) Frozen() bool { return s.Recovering || s.HasPromised() }

// HasPromised reports whether the outpost has promised any ballot for the next closing.
func (s *State) HasPromised() bool { return s.Promised.Round > 0 }

// Move is a step of the protocol at one outpost. One field is set, besides LastClosing, Covers, Staged, Tail and Shared.
type Move struct {
	// LastClosing is the ID of the closings that the leader knew.
	LastClosing uint64 `json:"Lineage,omitempty"`

	Promise *Call     `json:",omitempty"`
	Accept  *Proposal `json:",omitempty"`
	// Learn is the next closing, which has been decided.
	Learn *Closing `json:",omitempty"`
	// Covers, and the next Tail entries of the tail, are what it opens this outpost's incarnation with. See Cut.Opening.
	Covers []entry.Entry `json:",omitempty"`
	Tail   int           `json:",omitempty"`
	// Staged stands in for Covers from format 6 on. It is the hash of those that were committed ahead of the move.
	Staged uint64 `json:",omitempty"`
	// Uncommitted, from format 8 on, is the number from which the tail is known never to have been committed. It may come with a Promise.
	Uncommitted entry.Number `json:",omitempty"`
	// Superseded means that another copy of this outpost has been restored, so this one must halt.
	Superseded bool `json:",omitempty"`
	// Missed is how many closings a peer knows. Some were decided without this copy of the
	// outpost, so it must halt.
	Missed int `json:",omitempty"`

	// Trust lists streams of the backup that every peer has confirmed.
	Trust []entry.Outpost `json:",omitempty"`
	// These three are found only in logs of format 2. Doubt is evidence against a stream of the
	// backup. Forget is the life under which the outpost began again, with only its first Shared closings.
	Doubt  *Evidence         `json:",omitempty"`
	Forget entry.Incarnation `json:",omitempty"`
	Shared int               `json:",omitempty"`
	// Rank is the outpost's new rank. Later lives take higher ranks, so that peers can tell which
	// report is the newest.
	Rank uint64 `json:",omitempty"`
}

// Evidence is the start of a stream's chained hash at a count, as some outpost holds it.
type Evidence struct {
	Stream entry.Outpost
	Count  entry.Number
	Chain  []byte
}

// Allows reports whether a move is still valid.
func (s *State) Allows(m *Move, closings Closings) bool {
	switch {
	case m.LastClosing != closings.ID():
		return false
	case m.Promise != nil:
		return m.Promise.Above(s.Promised.Ballot)
	case m.Accept != nil:
		return m.Accept.Ballot == s.Promised.Ballot && !s.hasAccepted(m.Accept.Ballot) // a ballot proposes only once
	case m.Forget != 0:
		return s.Recovering && 0 <= m.Shared && m.Shared < len(closings)
	case m.Missed != 0:
		return s.missed(m.Missed, closings)
	}
	return true
}

// missed reports whether so many closings can only have been decided without this copy of the outpost.
func (s *State) missed(count int, closings Closings) bool {
	known := len(closings)
	if s.Accepted != nil {
		known++
	}
	return !s.Recovering && count > known
}

func (s *State) hasAccepted(b Ballot) bool { return s.Accepted != nil && s.Accepted.Ballot == b }

// Opens reports whether c opens the life that the outpost at home is waiting to begin.
func (s *State) Opens(c *Closing, home entry.Outpost) bool {
	cut, ok := c.Cut(home)
	return ok && s.Recovering && cut.Opens == s.Life
}

// Learn resets the state for the next closing, now that c is decided.
func (s *State) Learn(c *Closing, home entry.Outpost) {
	*s = State{Life: s.Life, Recovering: s.Recovering && !s.Opens(c, home)}
}
