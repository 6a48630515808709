package copies

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
)

// Copy is all that a choice needs to know of one copy of an outpost's data.
type Copy struct {
	// Name is the one by which the operator can discard it.
	Name string
	ledger.Descent
	// Log begins with the last entry that the copy's snapshot covers, whose index is Base.
	Base uint64
	Log  []Mark
	// Commit is the last index that the copy knows to be committed. Its tail is the entries after that.
	Commit uint64
	// Terms outlines the log up to Commit.
	Terms raftgroup.Terms
	// Shipped lists the entries after Base that marked the log for the vault. Of earlier marks, the snapshot knows
	// Confirmed, up to which the vault had the log, and every later one, in Unconfirmed.
	Shipped, Unconfirmed []uint64
	Confirmed            uint64
	// Origin is the committed part of the copy that a waiting restore began with. It is nil once a snapshot has covered that.
	Origin *Copy
	// Held counts the entries of each stream. That takes a replay, so it is nil until Choose has asked for it.
	Held []entry.Number
}

// Mark stands for one entry of a log.
type Mark struct {
	Term uint64
	// Sum is a checksum of its command, or 0 if only the snapshot has that.
	Sum uint64
	// Reading is the outpost's clock after it. Like the term, it never falls along a log.
	Reading entry.Time
	// Requested means that a client or an operator asked for the command.
	Requested bool
}

// Last is the end of the copy's log.
func (c *Copy) Last() raftlog.Point {
	return raftlog.Point{Term: c.Log[len(c.Log)-1].Term, Index: c.Base + uint64(len(c.Log)) - 1}
}

// Reading is the outpost's clock at the copy's last command.
func (c *Copy) Reading() entry.Time { return c.Log[len(c.Log)-1].Reading }

// standing is what counts against copies of other lives. It is nil if that is not known.
func (c *Copy) standing() *ledger.Standing {
	if c.Waiting {
		return c.From
	}
	s, last := c.Own, c.Last()
	s.Term, s.Index = last.Term, last.Index
	for _, span := range c.Terms {
		s.Outline = append(s.Outline, [3]uint64{span.Term, span.Last, span.Sum})
	}
	return &s
}

// beforeRestore is the log that standing speaks of, or nil if that is not known. If a snapshot has covered it, it has only Terms, and no Log.
func (c *Copy) beforeRestore() *Copy {
	if !c.Waiting {
		return c
	} else if c.Origin != nil || c.From.Outline == nil {
		return c.Origin
	}
	var origin Copy
	for _, span := range c.From.Outline {
		origin.Terms = append(origin.Terms, raftgroup.Span{Term: span[0], Last: span[1], Sum: span[2]})
		origin.Base, origin.Commit = span[1], span[1]
	}
	return &origin
}

// requestedFrom reports whether the copy may have a request at or after an index.
func (c *Copy) requestedFrom(index uint64) bool {
	return index <= c.Base || slices.ContainsFunc(c.Log[index-c.Base:], func(m Mark) bool { return m.Requested })
}

// parting gives the first index at which the logs of two copies of one life are seen to differ.
func parting(a, b *Copy) (index uint64, differ bool) {
	if a.Log != nil && b.Log != nil {
		index, differ = partingOfEntries(a, b)
	}
	if at, outlined := a.Terms.Parting(b.Terms); outlined && (!differ || at < index) {
		return at, true
	}
	return index, differ
}

func partingOfEntries(a, b *Copy) (index uint64, differ bool) {
	if a.Base > b.Base {
		a, b = b, a
	}
	// Old disks that go on while their vault is away can leave it far behind, but they never learn of its last marks.
	if slices.ContainsFunc(a.Shipped, func(mark uint64) bool {
		return b.Confirmed < mark && mark <= min(a.Commit, b.Base) && !slices.Contains(b.Unconfirmed, mark)
	}) {
		return max(a.Base, b.Confirmed+1), true
	}
	for index = a.Base; index <= min(a.Last().Index, b.Last().Index); index++ {
		m := a.Log[index-a.Base]
		if index < b.Base { // all that is known of b's entry is that it came before b's snapshot
			differ = m.Term > b.Log[0].Term || m.Reading > b.Log[0].Reading
		} else {
			other := b.Log[index-b.Base]
			differ = m.Term != other.Term || m.Sum != 0 && other.Sum != 0 && m.Sum != other.Sum
		}
		if differ {
			return index, true
		}
	}
	return 0, false
}

// extends reports whether c's log has all that other knows to be committed.
func (c *Copy) extends(other *Copy) bool {
	at, differ := parting(c, other)
	return c.Last().Index >= other.Commit && (!differ || at > other.Commit)
}
