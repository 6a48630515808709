package closing

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/base/wire"
)

// Answer is what an outpost tells all others of its committed state. Any copy
// of it is safe to act on, however late it comes.
type Answer struct {
	State
	Roster Roster
	// Closings counts the closings that it knows to be decided, and LastClosing is their ID.
	Closings    int
	LastClosing uint64
	// Root is the Root of those. Outposts with different roots may be on different branches, so
	// their counts of closings can't be compared.
	Root uint64
	// Extended is when the last of them was proposed.
	Extended entry.Time
	// Halted means that its disks can't be trusted, so it takes no part until it is restored.
	Halted bool
	// Checking has a bit for each stream in which a recovering outpost has yet to check its backup.
	Checking uint64
	// Tail is that of the last disk that a recovering outpost was restored from.
	Tail Tail
	// Keyed is the number up to which it has, or will have, its entries' keys.
	Keyed entry.Number
	// Keeps is set if its restore has ended none of its backup's tokens.
	Keeps *Keeping

	// The fields from Final to Revoked are set only while it has promised a ballot. Final is the
	// number of final entries in each stream. Heard is the highest number and watermark that it
	// has heard of in each stream. An advice that a debit has relied on counts as final (R15).
	Final      []entry.Number
	FinalStamp entry.Stamp
	Heard      []entry.Watermark
	// Relied is the watermark that it relies on for each stream. If an entry has broken one of the
	// stream's watermarks, it is the first that was broken.
	Relied []entry.Watermark
	// Earlier releases don't send the rest. Settled is Final without the advice, and Frontier is where finality
	// has stopped. Spendable is the highest stamp of a credit from elsewhere that its entries can have spent.
	Settled             []entry.Number
	Frontier, Spendable entry.Stamp
	// Clocks is by stream: the time before which it holds all that was accepted.
	Clocks []entry.Time
	// Revoked is by outpost: the last tally that it heard of each that the ballot names.
	Revoked []token.Tally
	// These two are set only then too, from format 5 on (R21). OnArrival has a bit for each outpost that it knows to have ever chosen
	// credit on arrival. Arrived is by stream, or nil: the entries that have cleared so at this outpost.
	OnArrival uint64
	Arrived   []entry.Number

	// Teaches is the last of its closings, which some peer still lacks. After is the
	// ID of the closing that they follow.
	Teaches Closings
	After   uint64
	// Ranks is by outpost: the highest rank that it has heard of.
	Ranks []uint64
}

// Keeping is the tallies of a backup's revocations, and of its working tokens.
type Keeping struct{ Revoked, Tokens token.Tally }

// Tail describes entries that an outpost has set aside, since it doesn't know that they were committed.
type Tail struct {
	// Last is the number that they would take its stream to. It is 0 if none can follow what it holds.
	Last entry.Number
	// Leads is the highest number up to which they may be the ones that were committed.
	Leads entry.Number
	// Advised is the stamp of an advice that they may have spent on, or 0.
	Advised entry.Stamp `json:",omitempty"`
}

// Bridges reports whether the tail may fill a gap between a stream's count and its entry next.
func (t Tail) Bridges(count, next entry.Number) bool {
	return count+1 < next && next-1 <= min(t.Last, t.Leads)
}

// Append encodes the answer.
func (a *Answer) Append(dst []byte) []byte {
	dst = wire.Uint(wire.Uint(wire.Uint(wire.Uint(dst, a.Closings), a.LastClosing), a.Root), a.Life)
	dst = a.Promised.append(wire.Bool(wire.Bool(wire.Int(dst, a.Extended), a.Recovering), a.Halted))
	if a.Recovering {
		dst = wire.Uint(dst, a.Checking)
	}
	if a.HasPromised() {
		dst = wire.Int(appendWatermark(dst, a.AtPromise), a.FinalStamp)
		for s := range a.Final {
			dst = appendWatermark(wire.Uint(wire.Uint(dst, a.Promised.Lives[s]), a.Final[s]), a.Heard[s])
			dst = appendWatermark(dst, a.Relied[s])
		}
		if dst = wire.Bool(dst, a.Accepted != nil); a.Accepted != nil {
			dst = a.Accepted.append(a.Accepted.Ballot.append(dst))
		}
	}
	dst = wire.Uint(wire.Uint(dst, a.After), len(a.Teaches))
	for i := range a.Teaches {
		dst = a.Teaches[i].append(dst)
	}
	dst = wire.Uint(dst, len(a.Ranks))
	for _, rank := range a.Ranks {
		dst = wire.Uint(dst, rank)
	}
	return a.appendFormat5(a.appendFormat4(dst))
}

// appendFormat5 appends what format 5 has added. The release before stops reading before it.
func (a *Answer) appendFormat5(dst []byte) []byte {
	for _, c := range a.closings() {
		dst = wire.Int(dst, c.ByDate)
	}
	return a.appendAbsences(a.appendArrivals(dst))
}

// appendFormat4 appends what format 4 has added. Earlier releases stop reading before it.
func (a *Answer) appendFormat4(dst []byte) []byte {
	dst = wire.Uint(wire.Int(wire.Uint(wire.Uint(dst, a.Tail.Last), a.Tail.Leads), a.Tail.Advised), a.Keyed)
	if dst = wire.Bool(dst, a.Keeps != nil); a.Keeps != nil {
		dst = a.Keeps.Tokens.Append(a.Keeps.Revoked.Append(dst))
	}
	dst = wire.Uint(wire.Int(wire.Int(dst, a.Frontier), a.Spendable), len(a.Settled))
	for s, count := range a.Settled {
		dst = a.Revoked[s].Append(wire.Int(wire.Uint(dst, count), a.Clocks[s]))
	}
	for _, c := range a.closings() {
		for _, cut := range c.Cuts {
			dst = wire.Uint(wire.Int(wire.Uint(wire.Uint(dst, cut.Remade), cut.Covers), cut.OpensAfter), cut.Keyless)
			if dst = wire.Bool(wire.Bool(dst, cut.InPlace), cut.KeptTokens != nil); cut.KeptTokens != nil {
				dst = cut.KeptTokens.Append(dst)
			}
			dst = wire.Uint(wire.Int(dst, cut.Dated), len(cut.Revoked))
			for _, t := range cut.Revoked {
				dst = t.Append(dst)
			}
		}
		dst = wire.Bool(dst, c.Spendable != nil)
		for _, stamp := range c.Spendable {
			dst = wire.Int(dst, stamp)
		}
	}
	return dst
}

func (a *Answer) readFormat4(r *wire.Reader, outposts int) {
	a.Tail, a.Keyed = Tail{Last: readCount(r), Leads: readCount(r), Advised: entry.Stamp(r.Int())}, readCount(r)
	if r.Bool() {
		a.Keeps = &Keeping{token.ReadTally(r), token.ReadTally(r)}
	}
	a.Frontier, a.Spendable = entry.Stamp(r.Int()), entry.Stamp(r.Int())
	for range r.Below(uint64(outposts) + 1) {
		a.Settled, a.Clocks = append(a.Settled, readCount(r)), append(a.Clocks, entry.Time(r.Int()))
		a.Revoked = append(a.Revoked, token.ReadTally(r))
	}
	for _, c := range a.closings() {
		for i := range c.Cuts {
			cut := &c.Cuts[i]
			cut.Remade, cut.Covers, cut.OpensAfter, cut.Keyless = readCount(r), readCount(r), entry.Stamp(r.Int()), readCount(r)
			if cut.InPlace = r.Bool(); r.Bool() {
				cut.KeptTokens = new(token.ReadTally(r))
			}
			cut.Dated = entry.Time(r.Int())
			for range r.Below(uint64(outposts) + 1) {
				cut.Revoked = append(cut.Revoked, token.ReadTally(r))
			}
		}
		for present := r.Bool(); present && len(c.Spendable) < outposts; {
			c.Spendable = append(c.Spendable, entry.Stamp(r.Int()))
		}
	}
}

// closings lists those that the answer carries, in the order of its encoding.
func (a *Answer) closings() (all []*Closing) {
	if a.HasPromised() && a.Accepted != nil {
		all = append(all, &a.Accepted.Closing)
	}
	for i := range a.Teaches {
		all = append(all, &a.Teaches[i])
	}
	return all
}

// ReadAnswer decodes an answer. The caller checks r for errors.
func ReadAnswer(r *wire.Reader, outposts int) (a Answer) {
	a.Closings, a.LastClosing, a.Root, a.Life = int(r.Below(1<<31)), r.Uint(), r.Uint(), entry.Incarnation(r.Uint())
	a.Extended, a.Recovering, a.Halted, a.Promised.Ballot = entry.Time(r.Int()), r.Bool(), r.Bool(), readBallot(r, outposts)
	if a.Recovering {
		a.Checking = r.Uint()
	}
	if a.HasPromised() {
		a.AtPromise, a.FinalStamp = readWatermark(r), entry.Stamp(r.Int())
		for range outposts {
			a.Promised.Lives = append(a.Promised.Lives, entry.Incarnation(r.Uint()))
			a.Final, a.Heard = append(a.Final, readCount(r)), append(a.Heard, readWatermark(r))
			a.Relied = append(a.Relied, readWatermark(r))
		}
		if r.Bool() {
			a.Accepted = &Proposal{readBallot(r, outposts), readClosing(r, outposts)}
		}
	}
	a.After = r.Uint()
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		a.Teaches = append(a.Teaches, readClosing(r, outposts))
	}
	for range r.Below(uint64(outposts) + 1) {
		a.Ranks = append(a.Ranks, r.Uint())
	}
	if len(r.Rest) > 0 {
		a.readFormat4(r, outposts)
	}
	for _, c := range a.closings() {
		if len(r.Rest) > 0 {
			c.ByDate = entry.Stamp(r.Int())
		}
	}
	if len(r.Rest) > 0 {
		a.readArrivals(r, outposts)
	}
	if len(r.Rest) > 0 {
		a.readAbsences(r)
	}
	return a
}

func (b Ballot) append(dst []byte) []byte {
	return wire.Uint(wire.Uint(wire.Uint(dst, b.Round), b.Life), b.Closer)
}

func readBallot(r *wire.Reader, outposts int) Ballot {
	return Ballot{Round: r.Uint(), Life: entry.Incarnation(r.Uint()), Closer: entry.Outpost(r.Below(uint64(outposts)))}
}

func (c *Closing) append(dst []byte) []byte {
	dst = wire.Uint(wire.Int(wire.Int(wire.Uint(dst, c.ID), c.Proposed), c.Shown), len(c.Cuts))
	for _, cut := range c.Cuts {
		dst = wire.Uint(wire.Uint(wire.Uint(dst, cut.Stream), cut.Count), cut.Opens)
		dst = wire.Uint(wire.Int(dst, cut.Floor), cut.Issued)
	}
	for _, need := range c.Needs {
		dst = append(wire.Uint(dst, need.Count), need.Chain[:]...)
	}
	return dst
}

func readClosing(r *wire.Reader, outposts int) Closing {
	c := Closing{ID: r.Uint(), Proposed: entry.Time(r.Int()), Shown: entry.Stamp(r.Int()), Needs: make([]Prefix, outposts)}
	for range r.Below(uint64(outposts) + 1) {
		c.Cuts = append(c.Cuts, Cut{
			Stream: entry.Outpost(r.Below(uint64(outposts))), Count: readCount(r), Opens: entry.Incarnation(r.Uint()),
			Floor: entry.Stamp(r.Int()), Issued: readCount(r),
		})
	}
	for s := range c.Needs {
		c.Needs[s].Count = readCount(r)
		copy(c.Needs[s].Chain[:], r.Fixed(len(c.Needs[s].Chain)))
	}
	return c
}

func readCount(r *wire.Reader) entry.Number { return entry.Number(r.Below(uint64(Uncut))) }

func appendWatermark(dst []byte, w entry.Watermark) []byte {
	return wire.Int(wire.Uint(dst, w.Count), w.Time)
}

func readWatermark(r *wire.Reader) entry.Watermark {
	return entry.Watermark{Count: readCount(r), Time: entry.Stamp(r.Int())}
}

// Involved reports whether the outpost has had any part in a restore, past or present.
// If not, there is nothing in its answer to tell.
func (a *Answer) Involved() bool {
	return a.Frozen() || a.Closings > 0 || a.Ranks != nil
}
