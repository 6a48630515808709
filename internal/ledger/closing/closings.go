package closing

import (
	"math"
	"math/bits"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
)

// Uncut is the count that is kept of a stream that no closing cuts.
const Uncut entry.Number = math.MaxInt64

// Cut ends one incarnation of a stream and opens the next.
type Cut struct {
	Stream entry.Outpost
	// Count entries are kept. Later numbers belong to the incarnation Opens.
	Count entry.Number
	Opens entry.Incarnation
	// Floor is at or above every kept stamp and every watermark that anyone used. The new
	// incarnation stamps all above it but the entries that it opens with.
	Floor entry.Stamp
	// Issued is the highest number that the old incarnation is known to have given out. It may have given out more.
	Issued entry.Number

	// The rest is 0 before format 4.

	// Covers is how many covers the new incarnation opens with. They lie above OpensAfter, and not above Floor.
	Covers     entry.Number `json:",omitempty"`
	OpensAfter entry.Stamp  `json:",omitempty"`
	// Remade is how many entries of a last disk's tail it is to make again. InPlace means that it opens with
	// those, above OpensAfter, and with covers that only it can count.
	Remade  entry.Number `json:",omitempty"`
	InPlace bool         `json:",omitempty"`
	// Dated is a time that the old incarnation's clock is known to have reached. Periods before it may be final,
	// so the new one dates nothing earlier. It is left out while some outpost doesn't read format 4.
	Dated entry.Time `json:",omitempty"`
	// Revoked is what the other outposts remember of its revocations. It is left out likewise.
	Revoked []token.Tally `json:",omitempty"`
	// KeptTokens stands for its backup's tokens, if the restore ends none of them. It is left out likewise.
	KeptTokens *token.Tally `json:",omitempty"`
	// Keyless is the first number whose key the new incarnation lacks. It is only reported, so it is left out
	// while some outpost doesn't read format 4.
	Keyless entry.Number `json:",omitempty"`
}

// Prefix names the start of a stream by its length and its chained hash.
type Prefix struct {
	Count entry.Number
	Chain [16]byte
}

// Closing is one decision of the whole network: the cuts of the outposts that were lost together.
type Closing struct {
	// ID is random, and never 0. See KnowsTails.
	ID uint64
	// Proposed is the closer's wall clock, which may be wrong. It dates the restore, and no entry.
	Proposed entry.Time
	Cuts     []Cut
	// Needs is by stream. For a stream that is cut, it is the part that is kept. For any other, it
	// covers all that a lost outpost can have seen, and all that was made before its home promised the ballot.
	Needs []Prefix
	// Shown is at or above every frontier that a lost outpost can have had.
	Shown entry.Stamp
	// Spendable is by outpost: the stamp up to which the credits, with the covers, fund all its kept entries.
	// It is nil unless something has to be covered, or a cut falls below an advice that was relied on.
	Spendable []entry.Stamp `json:",omitempty"`
	// ByDate is that of its rehearsals. It is 0 if Spendable is nil, or some outpost doesn't read format 5.
	ByDate entry.Stamp `json:",omitempty"`
	// OnArrival has a bit for each outpost whose kept entries may have spent credits on arrival.
	OnArrival uint64 `json:",omitempty"`
	// Absent is that of the ballot which first proposed it.
	Absent entry.Outposts `json:",omitempty"`
}

// KnowsTails reports whether the lives that c opens make again no more than their cuts say. It is false if one of them ran an
// earlier release, which told nobody of its tail. Survivors of that release store only the fields that they know, so the ID says it: theirs are odd.
func (c *Closing) KnowsTails() bool { return c.ID&1 == 0 }

// Cut gives the cut of a stream, if the closing has one.
func (c *Closing) Cut(stream entry.Outpost) (Cut, bool) {
	if i := slices.IndexFunc(c.Cuts, func(cut Cut) bool { return cut.Stream == stream }); i >= 0 {
		return c.Cuts[i], true
	}
	return Cut{}, false
}

// Closings is those that have been decided, oldest first. Every outpost
// knows a prefix of the same one. It is never changed in place.
type Closings []Closing

// ID names the list by its last closing. It is 0 if there is none.
func (l Closings) ID() uint64 {
	if len(l) == 0 {
		return 0
	}
	return l[len(l)-1].ID
}

// Extended is when the last closing was proposed. It is 0 if there is none.
func (l Closings) Extended() entry.Time {
	if len(l) == 0 {
		return 0
	}
	return l[len(l)-1].Proposed
}

// Root is the ID of the last closing that cut every stream, or 0. Only such a
// closing, which no survivor took part in, can begin a second branch.
func (l Closings) Root() uint64 {
	for _, c := range slices.Backward(l) {
		if len(c.Cuts)+bits.OnesCount64(uint64(c.Absent)) == len(c.Needs) {
			return c.ID
		}
	}
	return 0
}

// Since gives the closings that follow the one with that ID, if l has it or the ID is 0.
func (l Closings) Since(id uint64) (Closings, bool) {
	i := slices.IndexFunc(l, func(c Closing) bool { return c.ID == id })
	return l[i+1:], i >= 0 || id == 0
}

// Kept is how many of the entries that a stream had before these closings are left after them, or Uncut.
func (l Closings) Kept(stream entry.Outpost) entry.Number {
	kept := Uncut
	for i := range l {
		if cut, ok := l[i].Cut(stream); ok {
			kept = min(kept, cut.Count)
		}
	}
	return kept
}

// Incarnation gives the incarnation that a stream's number n belongs to.
func (l Closings) Incarnation(stream entry.Outpost, n entry.Number) entry.Incarnation {
	return l.opening(stream, n).Opens
}

// opening gives the cut that opened the incarnation of a stream's number n. It is zero for the first.
func (l Closings) opening(stream entry.Outpost, n entry.Number) Cut {
	_, cut := l.Opener(stream, n)
	return cut
}

// Opener gives that cut with the index of its closing, which is -1 for the first incarnation.
func (l Closings) Opener(stream entry.Outpost, n entry.Number) (int, Cut) {
	for i := len(l) - 1; i >= 0; i-- {
		if cut, ok := l[i].Cut(stream); ok && cut.Count < n {
			return i, cut
		}
	}
	return -1, Cut{}
}

// OpenerAt is Opener's index for a stream's entry with that stamp, unless the entry is a cover. It spares reading the stream.
func (l Closings) OpenerAt(stream entry.Outpost, stamp entry.Stamp) int {
	for i := len(l) - 1; i >= 0; i-- {
		if cut, ok := l[i].Cut(stream); ok && (stamp > cut.Floor || cut.InPlace && stamp > cut.OpensAfter) {
			return i
		}
	}
	return -1
}

// Reopened reports whether an account with that opening stamp has the number of a lost one, which a stream's entry n had named.
// A lead or a fast clock can hide that from the stamps, so this also asks whether a closing lies between the entry and the opening.
func (l Closings) Reopened(id entry.Account, opened entry.Stamp, stream entry.Outpost, n entry.Number, named entry.Stamp) bool {
	began, own := l.Opener(stream, n)
	for i := range l {
		if cut, ok := l[i].Cut(id.Home()); !ok || opened <= cut.Floor || stream == id.Home() {
			continue
		}
		kept := began < i && int(stream) < len(l[i].Needs) && n <= l[i].Needs[stream].Count
		remade := began == i && n <= own.Count+own.Covers+own.Remade
		if opened > named || kept || remade {
			return true
		}
	}
	return false
}

// Current gives the incarnation that a stream's next entries belong to.
func (l Closings) Current(stream entry.Outpost) entry.Incarnation {
	return l.Incarnation(stream, math.MaxUint64)
}

// Floor is that of the cut which opened a stream's current incarnation, or 0.
func (l Closings) Floor(stream entry.Outpost) entry.Stamp {
	return l.opening(stream, math.MaxUint64).Floor
}

// BeginsWithTail reports whether a stream's number n belongs to an incarnation that was to make a tail again.
func (l Closings) BeginsWithTail(stream entry.Outpost, n entry.Number) bool {
	return l.opening(stream, n).Remade != 0
}
